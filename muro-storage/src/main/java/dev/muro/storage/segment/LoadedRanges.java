package dev.muro.storage.segment;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The ranges whose runs become segments, and from where on RocksDB has no entry in each. A seek
 * opens every file of level 0, so one for each run would cost half as much as encoding it. Not
 * thread-safe.
 */
final class LoadedRanges {
  private final List<Span> ranges;
  private final Predicate<Span> isEmptyInDatabase;

  /**
   * For each range, an end of it that RocksDB lacks, possibly empty; null before the first seek.
   */
  private final @Nullable Span[] vacantEnds;

  /** {@code ranges} are disjoint and ascending. */
  LoadedRanges(List<Span> ranges, Predicate<Span> isEmptyInDatabase) {
    this.ranges = ranges;
    this.isEmptyInDatabase = isEmptyInDatabase;
    vacantEnds = new Span[ranges.size()];
  }

  List<Span> getRanges() {
    return ranges;
  }

  int findFirstEndingAbove(Bytes key) {
    return SpanSets.findFirstEndingAbove(ranges, range -> range, key);
  }

  /**
   * Returns true only if RocksDB has no entry in {@code part}, which overlaps range {@code index}.
   */
  boolean isVacant(int index, Span part) {
    Span vacantEnd = vacantEnds[index];
    if (vacantEnd == null) {
      Span range = ranges.get(index);
      Span rest = new Span(Bytes.max(range.start(), part.start()), range.end());
      vacantEnd = isEmptyInDatabase.test(rest) ? rest : createEmptyEnd(index);
      vacantEnds[index] = vacantEnd;
    }
    return (!vacantEnd.isEmpty() && vacantEnd.contains(part)) || isEmptyInDatabase.test(part);
  }

  /** Call it when RocksDB gets or has got entries in {@code written}. */
  void recordWrites(Span written) {
    for (int index = findFirstEndingAbove(written.start());
        index < ranges.size() && ranges.get(index).overlaps(written);
        index++) {
      vacantEnds[index] = createEmptyEnd(index);
    }
  }

  private Span createEmptyEnd(int index) {
    return new Span(ranges.get(index).end(), ranges.get(index).end());
  }
}
