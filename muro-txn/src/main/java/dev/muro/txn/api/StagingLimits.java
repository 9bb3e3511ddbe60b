package dev.muro.txn.api;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;

/**
 * The sizes at which a gateway treats a transaction as large.
 *
 * @param bufferBytes beyond this, writes move from the heap to the gateway's store, and the commit
 *     stages them
 * @param chunkWriteCount the writes that a replica applies in one step of its node loop
 * @param keyLockCount the reads, and the conditions, that a prepare carries. Further ones of single
 *     keys are staged, and beyond {@link #getMaxStagedKeyCount} a transaction locks spans
 * @param totalBytes beyond this, a write fails with 54000
 */
public record StagingLimits(
    int bufferBytes, int chunkWriteCount, int keyLockCount, long totalBytes) {
  /** A full buffer of narrow rows takes about 30 MiB of heap, and a chunk 1 to 2 ms. */
  public static final StagingLimits DEFAULT = new StagingLimits(8 << 20, 512, 16_384, 4L << 30);

  /** Bounds the reads of single keys, and the conditions, of a staged commit. */
  public int getMaxStagedKeyCount() {
    return 16 * keyLockCount;
  }

  /** Bounds the size of those keys, and of the staged writes' keys if each gets a lock. */
  public long getMaxStagedKeyBytes() {
    return 64L * getMaxStagedKeyCount();
  }

  /** Returns whether that many deltas, or reads or conditions, must be staged. */
  public boolean exceedsEntry(int deltaCount, int checkCount) {
    return deltaCount > keyLockCount / 4 || checkCount > keyLockCount;
  }

  /** Returns the error 54000 for writes that exceed {@code totalBytes}. */
  public static MuroException createSizeError(long totalBytes) {
    return new MuroException(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        "the transaction's writes exceed the limit of "
            + totalBytes
            + " bytes; divide them into several transactions, as muro.run_batch does");
  }
}
