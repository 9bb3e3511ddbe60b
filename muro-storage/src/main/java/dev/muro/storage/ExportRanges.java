package dev.muro.storage;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Bytes;
import dev.muro.common.Invariants;
import dev.muro.common.Span;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The key ranges that an export has yet to read. */
public final class ExportRanges {
  private final NavigableMap<Bytes, Span> rangesByStart = new TreeMap<>();

  public ExportRanges(List<Span> ranges) {
    ranges.forEach(this::addRange);
  }

  public void addRange(Span range) {
    if (!range.isEmpty()) {
      rangesByStart.put(range.start(), range);
    }
  }

  public boolean containsRange(Span range) {
    Map.Entry<Bytes, Span> outer = rangesByStart.floorEntry(range.start());
    return outer != null && range.end().compareTo(outer.getValue().end()) <= 0;
  }

  /** Removes {@code range}, which must lie within one of the ranges. */
  public void excludeRange(Span range) {
    Span outer = requireNonNull(rangesByStart.remove(rangesByStart.floorKey(range.start())));
    Invariants.check(range.end().compareTo(outer.end()) <= 0, "range %s exceeds %s", range, outer);
    addRange(new Span(outer.start(), range.start()));
    addRange(new Span(range.end(), outer.end()));
  }

  /** Removes and returns the lowest range, or returns null if none is left. */
  public @Nullable Span pollRange() {
    return rangesByStart.isEmpty() ? null : rangesByStart.pollFirstEntry().getValue();
  }
}
