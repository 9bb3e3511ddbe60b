package dev.muro.storage.segment;

import dev.muro.common.Span;
import java.util.ArrayList;
import java.util.List;

/**
 * A range of consecutive runs that a load has passed, and that one file can replace.
 *
 * @param heapBytes the memory that a seal of the range frees
 */
record RunChain(Span range, long heapBytes) {
  /**
   * Parallel connections commit out of key order, so runs may still arrive between the newest
   * segments of a range: this many, or a {@link #RECENT_DIVISOR}th of all.
   */
  private static final int MIN_RECENT_COUNT = 16;

  private static final int RECENT_DIVISOR = 8;

  /** Returns the chains of {@code gap}, whose ascending {@code extents} are all runs. */
  static List<RunChain> findChains(Span gap, List<Extent> extents) {
    int recentCount = Math.max(MIN_RECENT_COUNT, extents.size() / RECENT_DIVISOR);
    List<RunChain> chains = new ArrayList<>();
    if (extents.size() <= recentCount) {
      return chains;
    }
    long[] ids = extents.stream().mapToLong(extent -> extent.segment().getId()).sorted().toArray();
    long minRecentId = ids[ids.length - recentCount];
    for (int start = 0, end = 0; end <= extents.size(); end++) {
      if (end == extents.size() || extents.get(end).segment().getId() >= minRecentId) {
        List<Extent> members = extents.subList(start, end);
        if (!members.isEmpty()) {
          Span range =
              new Span(
                  start == 0 ? gap.start() : members.getFirst().range().start(),
                  end == extents.size() ? gap.end() : extents.get(end).range().start());
          chains.add(new RunChain(range, SegmentSet.sumRunHeapBytes(members)));
        }
        start = end + 1;
      }
    }
    return chains;
  }
}
