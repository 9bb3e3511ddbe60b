package dev.muro.storage.segment;

import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import java.util.List;

/**
 * A range of store keys that {@code file} covers in one view, which keeps the file while it is
 * open.
 *
 * @param isExact whether the view has exactly the entries of the file in that range
 */
public record SealedRange(Span range, SegmentFile file, boolean isExact) {
  /** A caller asks again after each change, so more of them count as one. */
  private static final int MAX_SEPARATE_CHANGE_COUNT = 32;

  /** Returns whether the view has exactly the entries of the whole file in this range. */
  public boolean isWholeFile() {
    return isExact && range.contains(file.getKeyRange());
  }

  /** Returns the first part of this range, given that {@code changes} may differ from the file. */
  public SealedRange excludeChanges(List<Span> changes) {
    List<Span> changed = SpanSets.intersect(List.of(range), changes);
    if (changed.isEmpty() || !isExact) {
      return this;
    }
    Span first =
        changed.size() <= MAX_SEPARATE_CHANGE_COUNT
            ? changed.getFirst()
            : new Span(changed.getFirst().start(), changed.getLast().end());
    return first.start().equals(range.start())
        ? new SealedRange(first, file, false)
        : new SealedRange(new Span(range.start(), first.start()), file, true);
  }
}
