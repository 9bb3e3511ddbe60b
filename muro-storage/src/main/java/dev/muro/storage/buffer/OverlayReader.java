package dev.muro.storage.buffer;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.storage.Direction;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.StoreReader;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads {@code base} as if {@code segments} had been written to it, as they were when this reader
 * was created. The base may already have the oldest of them, since writing one twice changes
 * nothing.
 */
final class OverlayReader implements StoreReader {
  private final List<Segment> segments;
  private final int lastSegmentLimit;
  private final StoreReader base;

  /** {@code segments} are oldest first, and only the last may still grow. */
  OverlayReader(List<Segment> segments, StoreReader base) {
    this.segments = segments;
    this.lastSegmentLimit = segments.isEmpty() ? 0 : segments.getLast().getEntryCount();
    this.base = base;
  }

  @Override
  public @Nullable Bytes get(Bytes key) {
    return findValue(key, null, 0);
  }

  @Override
  public List<@Nullable Bytes> getAll(List<Bytes> keys) {
    List<@Nullable Bytes> baseValues = base.getAll(keys);
    List<@Nullable Bytes> values = new ArrayList<>(keys.size());
    keys.forEach(key -> values.add(findValue(key, baseValues, values.size())));
    return values;
  }

  /**
   * Takes the base's value from {@code baseValues} at {@code keyIndex}, unless that list is null.
   */
  private @Nullable Bytes findValue(
      Bytes key, @Nullable List<@Nullable Bytes> baseValues, int keyIndex) {
    int hashCode = segments.isEmpty() ? 0 : key.hashCode();
    for (int segmentIndex = segments.size() - 1; segmentIndex >= 0; segmentIndex--) {
      Segment segment = segments.get(segmentIndex);
      int index = segment.findEntry(key, hashCode, getLimit(segmentIndex));
      if (index != Segment.NO_ENTRY) {
        return segment.getValue(index);
      }
      for (Span range : segment.getDeletedRanges()) {
        if (range.contains(key)) {
          return null;
        }
      }
    }
    return baseValues == null ? base.get(key) : baseValues.get(keyIndex);
  }

  @Override
  public StoreIterator openIterator(Span range, Direction direction) {
    List<OverlayIterator.Entry> entries = new ArrayList<>();
    List<Span> baseRanges = collectEntries(range, entries);
    return entries.isEmpty() && baseRanges.equals(List.of(range))
        ? base.openIterator(range, direction)
        : new OverlayIterator(entries, base, baseRanges, direction);
  }

  /** Returns the size of the buffered keys and values in {@code range}. */
  long measureBufferedBytes(Span range) {
    List<OverlayIterator.Entry> entries = new ArrayList<>();
    collectEntries(range, entries);
    return entries.stream().mapToLong(entry -> entry.segment().getStoredBytes(entry.index())).sum();
  }

  /** Returns the parts of {@code range} that the segments write or delete. */
  List<Span> listChanges(Span range) {
    List<OverlayIterator.Entry> entries = new ArrayList<>();
    List<Span> changes =
        new ArrayList<>(SpanSets.subtract(List.of(range), collectEntries(range, entries)));
    entries.forEach(entry -> changes.add(Span.ofKey(entry.key())));
    return changes;
  }

  /** Returns the parts of {@code range} that no segment has deleted, in order. */
  private List<Span> collectEntries(Span range, List<OverlayIterator.Entry> entries) {
    List<Span> remaining = List.of(range);
    for (int segmentIndex = segments.size() - 1; segmentIndex >= 0; segmentIndex--) {
      Segment segment = segments.get(segmentIndex);
      int sequence = segmentIndex;
      for (Span part : remaining) {
        segment.visitRange(
            part,
            getLimit(segmentIndex),
            index ->
                entries.add(
                    new OverlayIterator.Entry(segment.getKey(index), segment, index, sequence)));
      }
      if (!segment.getDeletedRanges().isEmpty()) {
        remaining = SpanSets.subtract(remaining, segment.getDeletedRanges());
      }
    }
    return remaining;
  }

  private int getLimit(int segmentIndex) {
    return segmentIndex == segments.size() - 1
        ? lastSegmentLimit
        : segments.get(segmentIndex).getEntryCount();
  }
}
