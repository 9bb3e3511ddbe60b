package dev.muro.txn.api;

/**
 * When a node keeps a leased cache, a mirror, of a group whose lease another node of its site
 * holds.
 *
 * @param minReadsPerSecond a mirror starts at this rate of the node's reads of the group
 * @param minSavingRatio a mirror ends if the CPU time of the calls that it saves is less than this
 *     multiple of its own
 */
public record MirrorPolicy(int minReadsPerSecond, double minSavingRatio) {

  /** Below this rate, the messages of a busy group's mirror would outnumber the calls. */
  public static final MirrorPolicy DEFAULT = new MirrorPolicy(100, 0.5);
}
