package dev.muro.txn.state;

/**
 * What a restarted replica needs to serve stale reads before it has reached its leader.
 *
 * @param closedTimestamp every write at or below it precedes this checkpoint in the log
 * @param completeTimestamp every commit that was acknowledged before {@code physicalNanos} has a
 *     timestamp up to this one
 * @param physicalNanos the cluster's physical time, since the epoch
 */
public record StaleReadCheckpoint(
    long closedTimestamp, long completeTimestamp, long physicalNanos) {
  /** Proves nothing. */
  public static final StaleReadCheckpoint NONE = new StaleReadCheckpoint(0, 0, 0);

  StaleReadCheckpoint chooseNewer(StaleReadCheckpoint other) {
    // The other may have been created before a merge that precedes it in the log.
    return other.closedTimestamp > closedTimestamp
        ? other.raiseCompleteTimestamp(completeTimestamp)
        : this;
  }

  StaleReadCheckpoint raiseCompleteTimestamp(long timestamp) {
    return new StaleReadCheckpoint(
        closedTimestamp, Math.max(completeTimestamp, timestamp), physicalNanos);
  }
}
