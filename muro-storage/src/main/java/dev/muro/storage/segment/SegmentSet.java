package dev.muro.storage.segment;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The extents of a store at one time. Its files exist until its last user has released it. */
final class SegmentSet {
  /**
   * The difference between two sets. A load makes one per commit, so its cost must not grow with
   * the number of extents, apart from copying their references.
   *
   * @param removed ascending
   * @param added ascending
   */
  record Change(List<Extent> removed, List<Extent> added) {}

  /** Disjoint and ascending. */
  private final List<Extent> extents;

  /** Those of {@link #extents} that are not inline. */
  private final List<Extent> fileExtents;

  /** Those that are no runs. They are all files. */
  private final List<Extent> sealedExtents;

  private final long runHeapBytes;
  private final boolean isTransient;
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  /** Creates an empty set that the caller holds. */
  SegmentSet() {
    this(List.of(), List.of(), List.of(), 0, false);
  }

  private SegmentSet(
      List<Extent> extents,
      List<Extent> fileExtents,
      List<Extent> sealedExtents,
      long runHeapBytes,
      boolean isTransient) {
    this.extents = extents;
    this.fileExtents = fileExtents;
    this.sealedExtents = sealedExtents;
    this.runHeapBytes = runHeapBytes;
    this.isTransient = isTransient;
    fileExtents.forEach(extent -> extent.segment().acquire());
  }

  /**
   * Returns the change that cuts {@code ranges} out of the extents, and adds {@code inserted},
   * which lie in these ranges or outside all extents.
   */
  Change planChange(List<Span> ranges, List<Extent> inserted) {
    List<Span> normalized = SpanSets.normalize(ranges);
    Set<Extent> removed = new LinkedHashSet<>();
    normalized.forEach(range -> removed.addAll(listExtents(range)));
    List<Extent> added = new ArrayList<>(inserted);
    for (Extent extent : removed) {
      for (Span part : SpanSets.subtract(List.of(extent.range()), normalized)) {
        added.add(new Extent(part, extent.segment()));
      }
    }
    added.sort(Comparator.comparing(extent -> extent.range().start()));
    return new Change(List.copyOf(removed), added);
  }

  /** Returns a {@link #isTransient transient} set that the caller holds. */
  SegmentSet applyChange(Change change) {
    return new SegmentSet(
        mergeExtents(extents, change, _ -> true),
        mergeExtents(fileExtents, change, extent -> !extent.isInline()),
        mergeExtents(sealedExtents, change, extent -> !extent.isRun()),
        runHeapBytes + sumRunHeapBytes(change.added()) - sumRunHeapBytes(change.removed()),
        true);
  }

  /** Returns the same extents as a set that is not transient, and that the caller holds. */
  SegmentSet copyAsSettled() {
    return new SegmentSet(extents, fileExtents, sealedExtents, runHeapBytes, false);
  }

  static long sumRunHeapBytes(List<Extent> extents) {
    return extents.stream().mapToLong(extent -> extent.segment().getRunHeapBytes()).sum();
  }

  private static List<Extent> mergeExtents(
      List<Extent> extents, Change change, Predicate<Extent> isMember) {
    List<Extent> removed = change.removed().stream().filter(isMember).toList();
    List<Extent> added = change.added().stream().filter(isMember).toList();
    return spliceExtents(spliceExtents(extents, removed, false), added, true);
  }

  /** Returns {@code extents} with the ascending {@code changed} inserted, or else removed. */
  private static List<Extent> spliceExtents(
      List<Extent> extents, List<Extent> changed, boolean inserts) {
    if (changed.isEmpty()) {
      return extents;
    }
    List<Extent> result = new ArrayList<>(extents.size() + (inserts ? changed.size() : 0));
    int copiedCount = 0;
    for (Extent extent : changed) {
      int index = findFirstEndingAbove(extents, extent.range().start());
      result.addAll(extents.subList(copiedCount, index));
      if (inserts) {
        result.add(extent);
      }
      copiedCount = inserts ? index : index + 1;
    }
    result.addAll(extents.subList(copiedCount, extents.size()));
    return result;
  }

  /** Returns false if the last user has released the set. */
  boolean tryAcquire() {
    return referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
  }

  void release() {
    if (referenceCount.decrementAndGet() == 0) {
      fileExtents.forEach(extent -> extent.segment().release());
    }
  }

  boolean isInUse() {
    return referenceCount.get() > 0;
  }

  /** Returns whether RocksDB may still have the deletion markers of removed extents. */
  boolean isTransient() {
    return isTransient;
  }

  List<Extent> getExtents() {
    return extents;
  }

  List<Extent> getFileExtents() {
    return fileExtents;
  }

  long getRunHeapBytes() {
    return runHeapBytes;
  }

  @Nullable Extent findExtent(Bytes key) {
    int index = findFirstEndingAbove(extents, key);
    return index < extents.size() && extents.get(index).range().start().compareTo(key) <= 0
        ? extents.get(index)
        : null;
  }

  /** Returns the extents that overlap {@code range}, in order. */
  List<Extent> listExtents(Span range) {
    return selectOverlapping(extents, range);
  }

  /** Like {@link #listExtents}, without the runs. */
  List<Extent> listSealedExtents(Span range) {
    return selectOverlapping(sealedExtents, range);
  }

  /** Returns the parts of {@code range} outside all extents but those of runs. */
  List<Span> listGaps(Span range) {
    return SpanSets.subtract(
        List.of(range), listSealedExtents(range).stream().map(Extent::range).toList());
  }

  private static List<Extent> selectOverlapping(List<Extent> extents, Span range) {
    int start = range.isEmpty() ? extents.size() : findFirstEndingAbove(extents, range.start());
    if (start == extents.size() || !extents.get(start).range().overlaps(range)) {
      return List.of();
    }
    int end =
        extents.get(start).range().end().compareTo(range.end()) >= 0
            ? start
            : findFirstEndingAbove(extents, range.end());
    boolean includesEnd = end < extents.size() && extents.get(end).range().overlaps(range);
    return extents.subList(start, includesEnd ? end + 1 : end);
  }

  private static int findFirstEndingAbove(List<Extent> extents, Bytes key) {
    return SpanSets.findFirstEndingAbove(extents, Extent::range, key);
  }
}
