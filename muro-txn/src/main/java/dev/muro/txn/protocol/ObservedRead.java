package dev.muro.txn.protocol;

/**
 * A range that a transaction has read under lock.
 *
 * @param needsOriginalHolder whether the read is invalid once the lock holder of {@code stamp} has
 *     ended, even if the range is unchanged
 */
public record ObservedRead(KeyRange range, ReadStamp stamp, boolean needsOriginalHolder) {
  /** Creates a read that is valid for as long as {@code range} is unchanged. */
  public ObservedRead(KeyRange range, ReadStamp stamp) {
    this(range, stamp, false);
  }
}
