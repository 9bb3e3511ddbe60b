package dev.muro.txn.server.read;

import dev.muro.txn.protocol.KeyRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Permitted spans in a sorted array, which the node loop replaces and any thread may search. */
final class SpanIndex {

  private static final Comparator<DirectReads.PermittedSpan> BY_START =
      Comparator.comparing(permitted -> permitted.span().start());

  private volatile List<DirectReads.PermittedSpan> spans = List.of();

  /** Of two spans with one start, the later one is found. */
  void addSpans(List<DirectReads.PermittedSpan> added) {
    List<DirectReads.PermittedSpan> merged = new ArrayList<>(spans);
    merged.addAll(added);
    merged.sort(BY_START);
    spans = merged;
  }

  void removeSpans(DirectReadPermit permit) {
    List<DirectReads.PermittedSpan> remaining = new ArrayList<>(spans);
    remaining.removeIf(permitted -> permitted.permit().equals(permit));
    spans = remaining;
  }

  DirectReads.@Nullable PermittedSpan findSpan(KeyRange range) {
    List<DirectReads.PermittedSpan> sorted = spans;
    int low = 0;
    int high = sorted.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (sorted.get(middle).span().start().compareTo(range.start()) <= 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low > 0 && sorted.get(low - 1).containsRange(range) ? sorted.get(low - 1) : null;
  }
}
