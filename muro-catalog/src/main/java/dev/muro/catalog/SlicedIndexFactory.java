package dev.muro.catalog;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Span;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntSupplier;

/**
 * Gives the secondary indexes of a table their key spaces in each slice. The {@link
 * IndexDescriptor#keySpaceId} of a sliced index only identifies it, and holds no entry.
 */
final class SlicedIndexFactory {
  private final TableDescriptor old;
  private final boolean reusesKeySpaces;
  private final IntSupplier keySpaceAllocator;
  private final Set<Integer> takenKeySpaces = new HashSet<>();

  /** Creates a factory that keeps key spaces of {@code old} if {@code reusesKeySpaces}. */
  SlicedIndexFactory(TableDescriptor old, boolean reusesKeySpaces, IntSupplier keySpaceAllocator) {
    this.old = old;
    this.reusesKeySpaces = reusesKeySpaces;
    this.keySpaceAllocator = keySpaceAllocator;
  }

  /** Returns {@code table}, which has the secondary indexes of the old form, with them sliced. */
  TableDescriptor sliceIndexes(TableDescriptor table) {
    TableLayout layout = table.layout();
    List<Map<Integer, Integer>> keySpacesBySlice = new ArrayList<>();
    layout.slices().forEach(_ -> keySpacesBySlice.add(new LinkedHashMap<>()));
    List<IndexDescriptor> indexes = new ArrayList<>(List.of(table.getClusteredIndex()));
    for (IndexDescriptor index : table.indexes().subList(1, table.indexes().size())) {
      boolean wasSliced = old.layout().isIndexSliced(index);
      // A copy must not need more key spaces than the original, whose number was reserved.
      boolean isSliced = canSlice(layout, index) && (reusesKeySpaces || wasSliced);
      boolean keepsId = wasSliced ? (isSliced && reusesKeySpaces) || !index.isValid() : !isSliced;
      IndexDescriptor result = keepsId ? index : index.withKeySpace(keySpaceAllocator.getAsInt());
      indexes.add(result);
      for (int slice = 0; isSliced && slice < keySpacesBySlice.size(); slice++) {
        boolean isOmitted =
            requireNonNull(layout.slices().get(slice).state()).omitsOrderIndexes()
                && isOrderIndex(layout, table.primaryKey(), index);
        keySpacesBySlice
            .get(slice)
            .put(
                result.keySpaceId(),
                isOmitted ? TableLayout.NOT_STORED : chooseKeySpace(layout, slice, index));
      }
    }
    List<TableLayout.Slice> slices = new ArrayList<>();
    for (TableLayout.Slice slice : layout.slices()) {
      slices.add(
          slice.withIndexKeySpaces(
              Collections.unmodifiableMap(keySpacesBySlice.get(slices.size()))));
    }
    return table.withStorage(indexes, layout.withSlices(slices));
  }

  /** Only an index that has the slice column keeps equal keys in one slice. */
  private static boolean canSlice(TableLayout layout, IndexDescriptor index) {
    return layout.hasWholeSlices()
        && index.isValid()
        && !index.hasOutdatedMatches()
        && (!index.unique() || index.columns().contains(layout.sliceColumn()));
  }

  /** Returns whether {@code index} only orders the rows of each parent by the slice column. */
  private static boolean isOrderIndex(
      TableLayout layout, List<Integer> primaryKey, IndexDescriptor index) {
    List<Integer> ownColumns =
        index.columns().subList(index.requiredEqualityColumns(), index.columns().size());
    return index.kind() == IndexDescriptor.Kind.LOCAL
        && !index.unique()
        && index.isPlain()
        && !index.isInverted()
        && ownColumns.indexOf(layout.sliceColumn()) == 0
        && primaryKey.containsAll(ownColumns.subList(1, ownColumns.size()));
  }

  /** Returns a key space that has entries of the slice's rows, or else a new one. */
  private int chooseKeySpace(TableLayout layout, int slice, IndexDescriptor index) {
    TableLayout before = old.layout();
    Span values = layout.getSliceValues(slice);
    boolean isOneSlice = before.slices().size() == 1;
    boolean hasSameSlicing =
        before.isIndexSliced(index) && before.sliceColumn() == layout.sliceColumn();
    for (int oldSlice = 0; reusesKeySpaces && oldSlice < before.slices().size(); oldSlice++) {
      int keySpaceId = before.getIndexKeySpaceId(oldSlice, index);
      if ((isOneSlice || (hasSameSlicing && before.getSliceValues(oldSlice).overlaps(values)))
          && keySpaceId != TableLayout.NOT_STORED
          && takenKeySpaces.add(keySpaceId)) {
        return keySpaceId;
      }
    }
    return keySpaceAllocator.getAsInt();
  }
}
