package dev.muro.cost;

import dev.muro.common.SiteId;

/**
 * What the clients of one site ask of one fragment or replica group.
 *
 * @param origin the site of the clients' gateway
 * @param snapshotReadsPerSecond rounds of lock-free reads; a read lease can serve them
 * @param lockingReadsPerSecond rounds of reads under locks; only the leader serves them
 * @param commitsPerSecond commits that write here
 * @param readBytesPerSecond bytes returned by both kinds of read
 * @param writeBytesPerSecond bytes written by the commits
 */
public record Demand(
    SiteId origin,
    double snapshotReadsPerSecond,
    double lockingReadsPerSecond,
    double commitsPerSecond,
    double readBytesPerSecond,
    double writeBytesPerSecond) {

  /** Returns {@code factor} times this demand, from {@code newOrigin}. */
  public Demand scaleTo(SiteId newOrigin, double factor) {
    return new Demand(
        newOrigin,
        factor * snapshotReadsPerSecond,
        factor * lockingReadsPerSecond,
        factor * commitsPerSecond,
        factor * readBytesPerSecond,
        factor * writeBytesPerSecond);
  }

  /** Returns the rate of read rounds and commits together. */
  public double getRequestsPerSecond() {
    return snapshotReadsPerSecond + lockingReadsPerSecond + commitsPerSecond;
  }
}
