package dev.muro.storage.segment;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.storage.Direction;
import dev.muro.storage.StoreIterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Iterates over the segments' entries in a range, and releases their set when it is closed. */
final class ExtentIterator implements StoreIterator {
  private final SegmentSet set;
  private final List<Extent> extents;
  private final Span range;
  private final Direction direction;
  private final boolean mayBlock;
  private @Nullable StoreIterator current;
  private int openedCount;
  private boolean isClosed;

  /** {@code extents} are those of {@code set} that overlap {@code range}. */
  ExtentIterator(
      SegmentSet set, List<Extent> extents, Span range, Direction direction, boolean mayBlock) {
    this.set = set;
    this.extents = direction == Direction.FORWARD ? extents : extents.reversed();
    this.range = range;
    this.direction = direction;
    this.mayBlock = mayBlock;
  }

  @Override
  public boolean next() {
    while (current == null || !current.next()) {
      if (isClosed || openedCount == extents.size()) {
        return false;
      }
      closeCurrent();
      Extent extent = extents.get(openedCount++);
      current =
          extent
              .segment()
              .getFile()
              .openIterator(requireNonNull(extent.range().intersect(range)), direction, mayBlock);
    }
    return true;
  }

  @Override
  public Bytes getKey() {
    return getCurrent().getKey();
  }

  @Override
  public Bytes getValue() {
    return getCurrent().getValue();
  }

  private StoreIterator getCurrent() {
    if (current == null) {
      throw new IllegalStateException("the iterator is not positioned on an entry");
    }
    return current;
  }

  private void closeCurrent() {
    if (current != null) {
      current.close();
    }
  }

  @Override
  public void close() {
    if (!isClosed) {
      isClosed = true;
      closeCurrent();
      set.release();
    }
  }
}
