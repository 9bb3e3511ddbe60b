package dev.muro.storage.segment;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;

/**
 * The ranges whose runs become segments, and the parts of them in which RocksDB has no entry. A
 * seek opens every file of level 0, so one for each run would cost more than encoding it. Not
 * thread-safe.
 */
final class LoadedRanges {
  private final Function<Span, Bytes> vacantEndFinder;

  /** The ranges in which a seek has found no vacancy since {@link #setRanges}. */
  private final BitSet crowdedIndexes = new BitSet();

  private List<Span> ranges = List.of();

  /** Normalized, and within {@link #ranges}. Each stream of a load continues in one of them. */
  private List<Span> vacantSpans = List.of();

  /** {@code vacantEndFinder} returns a key of a span, or its end, below which it has no entry. */
  LoadedRanges(Function<Span, Bytes> vacantEndFinder) {
    this.vacantEndFinder = vacantEndFinder;
  }

  List<Span> getRanges() {
    return ranges;
  }

  /** {@code newRanges} are disjoint and ascending. */
  void setRanges(List<Span> newRanges) {
    ranges = newRanges;
    vacantSpans = SpanSets.intersect(vacantSpans, SpanSets.normalize(newRanges));
    crowdedIndexes.clear();
  }

  int findFirstEndingAbove(Bytes key) {
    return SpanSets.findFirstEndingAbove(ranges, range -> range, key);
  }

  /**
   * Returns true only if RocksDB has no entry in {@code part}, which overlaps range {@code index}.
   */
  boolean isVacant(int index, Span part) {
    Span known = SpanSets.findContaining(vacantSpans, part.start());
    if (known != null && known.contains(part)) {
      return true;
    }
    Span range = ranges.get(index);
    if (range.contains(part) && !crowdedIndexes.get(index)) {
      Span vacant =
          new Span(part.start(), vacantEndFinder.apply(new Span(part.start(), range.end())));
      if (vacant.contains(part)) {
        vacantSpans = SpanSets.union(vacantSpans, List.of(vacant));
        return true;
      }
      crowdedIndexes.set(index);
    }
    return vacantEndFinder.apply(part).equals(part.end());
  }

  /** Call it when RocksDB gets or has got entries in {@code written}. */
  void recordWrites(Span written) {
    int index = SpanSets.findFirstEndingAbove(vacantSpans, span -> span, written.start());
    if (index < vacantSpans.size() && vacantSpans.get(index).overlaps(written)) {
      vacantSpans = SpanSets.subtract(vacantSpans, List.of(written));
    }
  }
}
