package dev.muro.txn.gateway;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.protocol.Write;
import org.jspecify.annotations.Nullable;

/** The sizes of the contents of a {@link WriteBuffer}, with the overhead of each write's key. */
final class BufferSizes {
  /** A replica applies an entry in one task of its loop. A commit with more writes is staged. */
  private static final int MAX_ENTRY_WRITE_COUNT = 32_768;

  /** The same for writes that supersede a stored value, which take four times as long. */
  private static final int MAX_ENTRY_SUPERSEDING_COUNT = MAX_ENTRY_WRITE_COUNT / 4;

  private long conditionBytes;

  /** The writes other than deltas, which no spill takes. */
  private long plainBytes;

  private long deltaBytes;
  private int deltaCount;

  /** The estimated size of the stored values that the writes supersede. */
  private long supersededBytes;

  private int supersedingCount;

  long getConditionBytes() {
    return conditionBytes;
  }

  long getPlainBytes() {
    return plainBytes;
  }

  long getDeltaBytes() {
    return deltaBytes;
  }

  int getDeltaCount() {
    return deltaCount;
  }

  long getSupersededBytes() {
    return supersededBytes;
  }

  /** Fails with 54000 unless {@code addedBytes} fit beside the plain writes and the conditions. */
  void checkRoom(int addedBytes) {
    if (conditionBytes + plainBytes + addedBytes > KvTransaction.MAX_WRITE_BYTES) {
      throw new MuroException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "one write and the transaction's deferred checks exceed the limit of "
              + KvTransaction.MAX_WRITE_BYTES
              + " bytes");
    }
  }

  void addCondition(int sizeBytes) {
    checkRoom(sizeBytes);
    conditionBytes += sizeBytes;
  }

  /** Records that {@code added} takes the place of {@code removed}. */
  void replaceWrite(@Nullable Write removed, @Nullable Write added) {
    countWrite(removed, -1);
    countWrite(added, 1);
  }

  private void countWrite(@Nullable Write write, int sign) {
    if (write != null && write.isDelta()) {
      deltaBytes += (long) sign * (write.getSizeBytes() + WriteBuffer.KEY_OVERHEAD_BYTES);
      deltaCount += sign;
    } else if (write != null) {
      plainBytes += (long) sign * (write.getSizeBytes() + WriteBuffer.KEY_OVERHEAD_BYTES);
    }
  }

  /** Records the first {@code write} of a key, whose stored value has about {@code valueBytes}. */
  void recordSupersession(Write write, int valueBytes) {
    supersededBytes += valueBytes;
    supersedingCount += valueBytes > 0 || write.value() == null ? 1 : 0;
  }

  /** Returns whether {@code writeCount} writes are too much work for one log entry. */
  boolean exceedsEntry(int writeCount, int maxSupersededBytes) {
    return writeCount > MAX_ENTRY_WRITE_COUNT
        || supersedingCount > MAX_ENTRY_SUPERSEDING_COUNT
        || supersededBytes > maxSupersededBytes;
  }
}
