package dev.muro.catalog;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.types.KeyCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Tells where the row with one suffix can lie in a table with {@linkplain
 * TableLayout#hasWholeSlices whole slices}.
 *
 * <p>If the suffix contains the slice column, it names the slice. Otherwise the row is in a slice
 * that {@linkplain SliceState#keyRanges covers} the suffix, or else the <em>key directory</em>, the
 * key space {@link TableDescriptor#id}, has an entry with its slice column. An entry does not prove
 * that its row exists; see {@link TableLayout#mayHaveStaleKeys}.
 */
public final class SliceLocator {
  private static final int NOT_IN_KEY = -1;

  private final TableLayout layout;
  private final Bytes suffix;

  /** The offset of each value of the suffix, and its length. */
  private final int[] offsets;

  /** The slice that the suffix names, or {@link #NOT_IN_KEY}. */
  private final int namedSlice;

  public SliceLocator(TableDescriptor table, Bytes suffix) {
    this.layout = table.layout();
    this.suffix = suffix;
    offsets = new int[table.suffixDepth() + 1];
    for (int depth = 1; depth < offsets.length; depth++) {
      int end = KeyCodec.skipValue(suffix, offsets[depth - 1]);
      offsets[depth] = end < 0 ? suffix.length() : end;
    }
    int depth = findSliceColumnDepth(table);
    namedSlice =
        depth == NOT_IN_KEY
            ? NOT_IN_KEY
            : layout.findSlice(suffix.slice(offsets[depth], offsets[depth + 1]));
  }

  /** Returns whether the suffixes of {@code table} lack the slice column. */
  public static boolean usesDirectory(TableDescriptor table) {
    return findSliceColumnDepth(table) == NOT_IN_KEY;
  }

  private static int findSliceColumnDepth(TableDescriptor table) {
    IndexDescriptor clustered = table.getClusteredIndex();
    int position = clustered.columns().indexOf(table.layout().sliceColumn());
    return position < clustered.requiredEqualityColumns()
        ? NOT_IN_KEY
        : table.suffixDepth() - clustered.columns().size() + position;
  }

  /** Returns the key that stands for the stored {@code key} in its index, of any table. */
  public static Bytes toLogicalKey(Catalog catalog, Bytes key) {
    int keySpaceId = StorageKeys.getKeySpaceId(key);
    for (TableDescriptor table : catalog.tables().values()) {
      for (IndexDescriptor index : table.indexes()) {
        if (table.listKeySpaces(index).contains(keySpaceId)) {
          return StorageKeys.createKey(index.keySpaceId(), StorageKeys.getSuffix(key));
        }
      }
    }
    return key;
  }

  public boolean usesDirectory() {
    return namedSlice == NOT_IN_KEY;
  }

  /** Returns whether the row needs a directory entry while it is in {@code slice}. */
  public boolean needsEntry(int slice) {
    return usesDirectory() && !isCoveredBy(slice);
  }

  /** Returns the slices in which the row can be without a directory entry. */
  public List<Integer> listProbedSlices() {
    if (!usesDirectory()) {
      return List.of(namedSlice);
    }
    List<Integer> slices = new ArrayList<>(2);
    for (int slice = 0; slice < layout.slices().size(); slice++) {
      if (isCoveredBy(slice)) {
        slices.add(slice);
      }
    }
    return slices;
  }

  /** Returns whether a reader looks for the suffix in {@code slice} itself. */
  public boolean isCoveredBy(int slice) {
    List<Span> ranges = requireNonNull(layout.slices().get(slice).state()).keyRanges();
    if (ranges == null) {
      return false;
    }
    int depth = offsets.length - 1;
    for (int index = ranges.size() - 1; index >= 0 && depth > 0; index--) {
      depth--;
      Span range = ranges.get(index);
      if (compareValue(depth, range.end()) >= 0 || compareValue(depth, range.start()) < 0) {
        return false;
      }
    }
    return true;
  }

  private int compareValue(int depth, Bytes bound) {
    return Arrays.compareUnsigned(
        suffix.unwrap(), offsets[depth], offsets[depth + 1], bound.unwrap(), 0, bound.length());
  }
}
