package dev.muro.storage.segment;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * A segment of a store, and which of its blocks are <em>overlaid</em>: RocksDB may have an entry in
 * their key range. A read of the other blocks skips RocksDB. Thread-safe.
 */
final class LiveSegment {
  /** The objects of a run's segment, its index and its extent. */
  private static final int RUN_OVERHEAD_BYTES = 768;

  private final long id;
  private final SegmentFile file;

  /** Only ever set, and before RocksDB gets the entry. So they also hold for older snapshots. */
  private final AtomicLongArray overlaidBlocks;

  private final AtomicLong overlayWriteCount = new AtomicLong();

  /** The number of {@link SegmentSet}s in use that have this segment. */
  private final AtomicInteger referenceCount = new AtomicInteger();

  /** Whether it holds one {@link RunInliner run} of a load, until a seal merges it. */
  private final boolean isRun;

  /** Those of a run whose blocks a seal may copy. A restart loses them. */
  private final int @Nullable [] keyHashes;

  LiveSegment(long id, SegmentFile file, boolean isRun, int @Nullable [] keyHashes) {
    this.isRun = isRun;
    this.keyHashes = keyHashes;
    this.id = id;
    this.file = file;
    overlaidBlocks = new AtomicLongArray(Math.ceilDiv(file.getIndex().getBlockCount(), Long.SIZE));
  }

  long getId() {
    return id;
  }

  SegmentFile getFile() {
    return file;
  }

  boolean isRun() {
    return isRun;
  }

  int @Nullable [] getKeyHashes() {
    return keyHashes;
  }

  /** Returns 0 unless it is a run. */
  long getRunHeapBytes() {
    long contentBytes = file.isInline() ? file.getSizeBytes() : 0;
    return isRun
        ? RUN_OVERHEAD_BYTES + contentBytes + (long) Integer.BYTES * file.getRowCount()
        : 0;
  }

  /** Records that RocksDB has or will have an entry of {@code key}. */
  void markOverlaid(Bytes key) {
    int blockIndex = file.getIndex().findBlock(key);
    overlaidBlocks.accumulateAndGet(blockIndex / Long.SIZE, 1L << blockIndex, (a, b) -> a | b);
    overlayWriteCount.incrementAndGet();
  }

  void markAllOverlaid() {
    for (int index = 0; index < overlaidBlocks.length(); index++) {
      overlaidBlocks.set(index, -1);
    }
    overlayWriteCount.incrementAndGet();
  }

  long getOverlayWriteCount() {
    return overlayWriteCount.get();
  }

  boolean isOverlaid(int blockIndex) {
    return (overlaidBlocks.get(blockIndex / Long.SIZE) & 1L << blockIndex) != 0;
  }

  boolean isOverlaid(Bytes key) {
    return overlayWriteCount.get() > 0 && isOverlaid(file.getIndex().findBlock(key));
  }

  boolean isOverlaid(Span range) {
    if (overlayWriteCount.get() == 0) {
      return false;
    }
    int lastBlock = file.getIndex().findLastBlock(range.end());
    for (int index = file.getIndex().findBlock(range.start()); index <= lastBlock; index++) {
      if (isOverlaid(index)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the longest prefix of {@code range} whose blocks are all overlaid, or all not. */
  SealedRange findUniformPrefix(Span range) {
    SegmentIndex index = file.getIndex();
    int blockIndex = index.findBlock(range.start());
    int lastBlock = index.findLastBlock(range.end());
    boolean isOverlaid = isOverlaid(blockIndex);
    while (blockIndex < lastBlock && isOverlaid(blockIndex + 1) == isOverlaid) {
      blockIndex++;
    }
    Bytes end = blockIndex < lastBlock ? index.getFirstKey(blockIndex + 1) : range.end();
    return new SealedRange(new Span(range.start(), end), file, !isOverlaid);
  }

  void acquire() {
    referenceCount.incrementAndGet();
  }

  void release() {
    if (referenceCount.decrementAndGet() == 0) {
      file.close();
    }
  }

  boolean isInUse() {
    return referenceCount.get() > 0;
  }
}
