package dev.muro.txn.protocol;

import dev.muro.common.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * A range that a transaction has read under lock.
 *
 * @param needsOriginalHolder whether the read is invalid once the lock holder of {@code stamp} has
 *     ended, even if the range is unchanged
 * @param filter an encoded {@link ReadFilter}
 */
public record ObservedRead(
    KeyRange range, ReadStamp stamp, boolean needsOriginalHolder, @Nullable Bytes filter) {
  /** Creates a read that is valid for as long as {@code range} is unchanged. */
  public ObservedRead(KeyRange range, ReadStamp stamp) {
    this(range, stamp, false, null);
  }
}
