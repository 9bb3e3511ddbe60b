package dev.muro.storage.cache;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Key ranges whose entries below a position of the ring are invalid. Immutable. */
final class ClearedRanges {

  static final ClearedRanges NONE = new ClearedRanges(new Clearing[0], 0);

  private record Clearing(Span range, long position) {}

  /** Sorted and disjoint. */
  private final Clearing[] clearings;

  private final long lastPosition;

  private ClearedRanges(Clearing[] clearings, long lastPosition) {
    this.clearings = clearings;
    this.lastPosition = lastPosition;
  }

  int getRangeCount() {
    return clearings.length;
  }

  /** Adds {@code range} at {@code head}, and drops the ranges that {@code tail} has passed. */
  ClearedRanges addRange(Span range, long head, long tail) {
    List<Clearing> retained = new ArrayList<>();
    Span merged = range;
    for (Clearing clearing : clearings) {
      Span other = clearing.range();
      if (clearing.position() > tail && other.overlaps(range)) {
        merged =
            new Span(
                Bytes.min(merged.start(), other.start()), Bytes.max(merged.end(), other.end()));
      } else if (clearing.position() > tail) {
        retained.add(clearing);
      }
    }
    retained.add(new Clearing(merged, head));
    retained.sort(Comparator.comparing(clearing -> clearing.range().start()));
    return new ClearedRanges(retained.toArray(Clearing[]::new), head);
  }

  /** Returns whether a key that starts with {@code key} was cleared after {@code position}. */
  boolean isCleared(CacheKey key, long position) {
    if (position >= lastPosition) {
      return false;
    }
    Bytes prefix =
        key.length() == key.bytes().length() ? key.bytes() : key.bytes().slice(0, key.length());
    int low = 0;
    int high = clearings.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (clearings[middle].range().end().compareTo(prefix) <= 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    for (int index = low; index < clearings.length; index++) {
      Bytes start = clearings[index].range().start();
      if (start.compareTo(prefix) > 0 && !start.startsWith(prefix)) {
        return false;
      }
      if (position < clearings[index].position()) {
        return true;
      }
    }
    return false;
  }
}
