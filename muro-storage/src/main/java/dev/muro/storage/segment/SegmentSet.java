package dev.muro.storage.segment;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** The extents of a store at one time. Its files exist until its last user has released it. */
final class SegmentSet {
  /** Disjoint and ascending. */
  private final List<Extent> extents;

  private final boolean isTransient;
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  /**
   * Creates a set that the caller holds.
   *
   * @param isTransient whether RocksDB may still have the deletion markers of removed extents
   */
  SegmentSet(List<Extent> extents, boolean isTransient) {
    this.extents = List.copyOf(extents);
    this.isTransient = isTransient;
    extents.forEach(extent -> extent.segment().acquire());
  }

  /** Returns false if the last user has released the set. */
  boolean tryAcquire() {
    return referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
  }

  void release() {
    if (referenceCount.decrementAndGet() == 0) {
      extents.forEach(extent -> extent.segment().release());
    }
  }

  boolean isTransient() {
    return isTransient;
  }

  List<Extent> getExtents() {
    return extents;
  }

  @Nullable Extent findExtent(Bytes key) {
    int index = findFirstEndingAbove(key);
    return index < extents.size() && extents.get(index).range().start().compareTo(key) <= 0
        ? extents.get(index)
        : null;
  }

  /** Returns the extents that overlap {@code range}, in order. */
  List<Extent> listExtents(Span range) {
    int start = range.isEmpty() ? extents.size() : findFirstEndingAbove(range.start());
    int end = start;
    while (end < extents.size() && extents.get(end).range().start().compareTo(range.end()) < 0) {
      end++;
    }
    return start == end ? List.of() : extents.subList(start, end);
  }

  /** Returns the parts of {@code range} outside all extents. */
  List<Span> listGaps(Span range) {
    return SpanSets.subtract(
        List.of(range), listExtents(range).stream().map(Extent::range).toList());
  }

  /** Returns the extents without {@code ranges}. */
  List<Extent> subtractRanges(List<Span> ranges) {
    List<Extent> remaining = new ArrayList<>();
    List<Span> normalized = SpanSets.normalize(ranges);
    for (Extent extent : extents) {
      for (Span part : SpanSets.subtract(List.of(extent.range()), normalized)) {
        remaining.add(new Extent(part, extent.segment()));
      }
    }
    return remaining;
  }

  private int findFirstEndingAbove(Bytes key) {
    return SpanSets.findFirstEndingAbove(extents, Extent::range, key);
  }
}
