package dev.muro.txn.gateway;

import dev.muro.txn.api.StagingLimits;
import dev.muro.txn.protocol.Write;
import dev.muro.txn.state.SortedWrites;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The {@link SpilledWrites} of a transaction, which exist only while there is a write among them.
 */
final class TransactionSpill {
  private final SpillArea area;
  private final ValueSizes valueSizes;
  private volatile @Nullable SpilledWrites writes;
  private long sizeBytes;

  /** Whether a savepoint has followed the first write. An earlier one needs no journal. */
  private boolean needsJournal;

  TransactionSpill(SpillArea area, ValueSizes valueSizes) {
    this.area = area;
    this.valueSizes = valueSizes;
  }

  @Nullable SpilledWrites getWrites() {
    return writes;
  }

  /** A commit that stages only deltas and checks has an instance without a write. */
  SpilledWrites getOrCreateWrites() {
    SpilledWrites current = writes;
    if (current == null) {
      current = area.createSpill(valueSizes);
      writes = current;
    }
    return current;
  }

  boolean isEmpty() {
    return writes == null;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns once the store can take {@code added}, or fails with 54000 or 53100. */
  void reserveSpace(List<Write> added) {
    long addedBytes = computeSizeBytes(added);
    if (sizeBytes + addedBytes > area.getLimits().totalBytes()) {
      throw StagingLimits.createSizeError(area.getLimits().totalBytes());
    }
    area.checkDiskSpace();
    area.awaitCapacity();
  }

  private static long computeSizeBytes(List<Write> added) {
    return SortedWrites.computeSizeBytes(added)
        + (long) added.size() * WriteBuffer.KEY_OVERHEAD_BYTES;
  }

  /** Adds {@code added}, which are sorted by key. */
  void addWrites(List<Write> added, boolean isUndoable) {
    if (added.isEmpty()) {
      return;
    }
    SpilledWrites current = getOrCreateWrites();
    try {
      current.addWrites(added, isUndoable && needsJournal);
      sizeBytes += computeSizeBytes(added);
    } finally {
      if (sizeBytes == 0) {
        clear();
      }
    }
  }

  /** Returns the action that undoes the later writes, which must all be added as undoable. */
  Runnable createUndoAction() {
    SpilledWrites current = writes;
    if (current == null) {
      return this::clear;
    }
    needsJournal = true;
    long journalLength = current.getJournalLength();
    long earlierBytes = sizeBytes;
    return () -> {
      current.undoWrites(journalLength, area::awaitCapacity);
      sizeBytes = earlierBytes;
    };
  }

  private void clear() {
    discard();
    writes = null;
    sizeBytes = 0;
    needsJournal = false;
  }

  /** Thread-safe. */
  void discard() {
    SpilledWrites current = writes;
    if (current != null) {
      current.discard();
    }
  }
}
