package dev.muro.catalog;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How the rows of one slice are found. No state restricts the rows that the slice accepts.
 *
 * @param keyRanges bounds the last values of the suffixes that the slice <em>covers</em>: a reader
 *     looks for such a key in the slice itself. Any other row of the slice has an entry in the
 *     table's key directory. An empty list covers all keys, and null covers none
 * @param isClosed whether further writes are expected to be rare
 * @param omitsOrderIndexes whether the slice stores no entries of an index that only orders the
 *     rows of each parent by the slice column. A reader sorts those rows instead
 */
public record SliceState(
    boolean isClosed, boolean omitsOrderIndexes, @Nullable List<Span> keyRanges) {
  /** Each row has a directory entry, so no insertion into another slice probes this one. */
  public static final SliceState LISTED = new SliceState(false, false, null);

  /** No row has a directory entry, so every insertion into the table probes this slice. */
  public static final SliceState PROBED = new SliceState(false, false, List.of());

  public boolean coversAllKeys() {
    return keyRanges != null && keyRanges.isEmpty();
  }

  /** Returns whether it covers some keys, but none above some value of a key column. */
  public boolean hasBoundedKeys() {
    return keyRanges != null
        && keyRanges.stream()
            .anyMatch(range -> !range.end().equals(StorageKeys.ALL_SUFFIXES.end()));
  }

  /** Returns a state for the rows of both slices, in which few more of them need an entry. */
  public SliceState mergeWith(SliceState other) {
    List<Span> own = keyRanges;
    List<Span> others = other.keyRanges;
    List<Span> merged = own == null || others == null ? null : new ArrayList<>();
    if (merged != null && own != null && others != null && own.size() == others.size()) {
      for (int index = 0; index < own.size(); index++) {
        merged.add(
            new Span(
                Bytes.min(own.get(index).start(), others.get(index).start()),
                Bytes.max(own.get(index).end(), others.get(index).end())));
      }
    }
    // Closing it again decides whether its parents have too many rows to be sorted.
    return new SliceState(false, omitsOrderIndexes && other.omitsOrderIndexes, merged);
  }

  /** Returns whether some key is covered by both states. */
  public boolean sharesKeysWith(SliceState other) {
    List<Span> own = keyRanges;
    List<Span> others = other.keyRanges;
    if (own == null || others == null) {
      return false;
    }
    for (int distance = 1; distance <= Math.min(own.size(), others.size()); distance++) {
      if (!own.get(own.size() - distance).overlaps(others.get(others.size() - distance))) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether this state covers every key that {@code other} covers. */
  public boolean coversKeysOf(SliceState other) {
    List<Span> own = keyRanges;
    List<Span> others = other.keyRanges;
    return others == null
        || (own != null
            && own.size() <= others.size()
            && IntStream.range(0, own.size())
                .allMatch(
                    index -> own.reversed().get(index).contains(others.reversed().get(index))));
  }
}
