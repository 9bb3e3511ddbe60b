package dev.muro.txn.api;

/**
 * When a node keeps a leased cache, a mirror, of a group whose lease another node of its site
 * holds, and when it loads its caches.
 *
 * @param minReadsPerSecond a mirror starts at this rate of the node's reads of the group
 * @param minSavingRatio a mirror ends if the CPU time of the calls that it saves is less than this
 *     multiple of its own
 * @param readsPerSample spans become resident after a few samples of their reads. A prime samples
 *     every read of a periodic workload
 */
public record CachePolicy(int minReadsPerSecond, double minSavingRatio, int readsPerSample) {

  /** Below this rate, the messages of a busy group's mirror would outnumber the calls. */
  public static final CachePolicy DEFAULT = new CachePolicy(100, 0.5, 61);
}
