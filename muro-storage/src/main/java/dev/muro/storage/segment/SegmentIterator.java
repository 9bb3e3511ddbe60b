package dev.muro.storage.segment;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.storage.Direction;
import dev.muro.storage.StoreIterator;
import org.jspecify.annotations.Nullable;

/** Iterates over a range of one segment. A failed step can be repeated, and skips nothing. */
final class SegmentIterator implements StoreIterator {
  private final SegmentFile file;
  private final SegmentIndex index;
  private final Span range;
  private final boolean isForward;
  private final boolean mayBlock;
  private @Nullable SegmentBlock block;
  private @Nullable Bytes key;
  private int blockIndex;
  private int row;
  private boolean isExhausted;

  /** Whether {@link #block} holds the block {@link #blockIndex}. */
  private boolean isLoaded;

  private boolean hasStarted;

  SegmentIterator(SegmentFile file, Span range, Direction direction, boolean mayBlock) {
    this.file = file;
    this.range = range;
    this.mayBlock = mayBlock;
    index = file.getIndex();
    isForward = direction == Direction.FORWARD;
    blockIndex = isForward ? index.findBlock(range.start()) : index.findLastBlock(range.end());
  }

  @Override
  public boolean next() {
    key = null;
    while (!isExhausted && (isLoaded || loadBlock())) {
      SegmentBlock current = requireNonNull(block);
      row += isForward ? 1 : -1;
      if (row >= 0 && row < current.getRowCount()) {
        Bytes candidate = current.readKey(row);
        if (isForward
            ? candidate.compareTo(range.end()) >= 0
            : candidate.compareTo(range.start()) < 0) {
          break;
        }
        key = candidate;
        return true;
      }
      blockIndex += isForward ? 1 : -1;
      isLoaded = false;
    }
    isExhausted = true;
    return false;
  }

  /** Moves before the first row of block {@link #blockIndex}, unless that is outside the range. */
  private boolean loadBlock() {
    if (blockIndex < 0
        || blockIndex >= index.getBlockCount()
        || index.compareFirstKey(blockIndex, range.end()) >= 0
        || index.compareFirstKey(blockIndex + 1, range.start()) <= 0) {
      return false;
    }
    block = block == null ? SegmentBlock.acquire() : block;
    block.load(file, blockIndex, mayBlock);
    if (isForward) {
      row = hasStarted ? -1 : block.findRow(range.start()) - 1;
    } else {
      row = hasStarted ? block.getRowCount() : block.findRow(range.end());
    }
    hasStarted = true;
    isLoaded = true;
    return true;
  }

  @Override
  public Bytes getKey() {
    if (key == null) {
      throw new IllegalStateException("the iterator is not positioned on an entry");
    }
    return key;
  }

  @Override
  public Bytes getValue() {
    var _ = getKey();
    return requireNonNull(block).readValue(row);
  }

  @Override
  public void close() {
    isExhausted = true;
    key = null;
    if (block != null) {
      block.close();
      block = null;
    }
  }
}
