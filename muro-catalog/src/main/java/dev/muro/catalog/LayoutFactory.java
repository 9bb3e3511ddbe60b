package dev.muro.catalog;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Bytes;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntSupplier;

/** Turns a {@link LayoutChange.Fragment} into column groups, slices and their key spaces. */
final class LayoutFactory {
  private final TableDescriptor table;
  private final boolean reusesKeySpaces;
  private final IntSupplier keySpaceAllocator;

  /** The key spaces of {@code table} that no part of the new layout has taken yet. */
  private final Set<Integer> reusableKeySpaces;

  /** Creates a factory whose parts keep key spaces of {@code table} if {@code reusesKeySpaces}. */
  LayoutFactory(TableDescriptor table, boolean reusesKeySpaces, IntSupplier keySpaceAllocator) {
    this.table = table;
    this.reusesKeySpaces = reusesKeySpaces;
    this.keySpaceAllocator = keySpaceAllocator;
    this.reusableKeySpaces = new HashSet<>(reusesKeySpaces ? table.listKeySpaces() : List.of());
  }

  TableDescriptor fragmentTable(LayoutChange.Fragment change) {
    List<List<Integer>> groups = completeGroups(change);
    List<Bytes> bounds = new ArrayList<>(List.of(Bytes.EMPTY));
    for (Bytes bound : change.sliceBounds()) {
      checkArgument(bound.compareTo(bounds.getLast()) > 0, "slice bounds must be ascending");
      bounds.add(bound);
    }
    boolean isSliced = change.sliceColumn() != TableLayout.UNSLICED;
    checkArgument(isSliced || bounds.size() == 1, "slice bounds need a slice column");
    if (bounds.size() * groups.size() > TableLayout.MAX_PART_COUNT) {
      throw new MuroException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "%d slices of %d column groups exceed the maximum of %d parts"
              .formatted(bounds.size(), groups.size(), TableLayout.MAX_PART_COUNT));
    }
    bounds.add(StorageKeys.ALL_SUFFIXES.end());
    List<TableLayout.Slice> slices = new ArrayList<>();
    for (int slice = 0; slice + 1 < bounds.size(); slice++) {
      Span values = new Span(bounds.get(slice), bounds.get(slice + 1));
      Integer[] keySpaceIds = new Integer[groups.size()];
      for (int group = groups.size() - 1; group >= 0; group--) {
        keySpaceIds[group] =
            chooseKeySpace(groups.get(group), group == 0, change.sliceColumn(), values);
      }
      SliceState state =
          isSliced && !change.sliceStates().isEmpty()
              ? change.sliceStates().getOrDefault(values.start(), SliceState.LISTED)
              : null;
      if (state != null && table.hasGeneratedKey()) {
        // No insertion checks a generated key, so its directory would only cost.
        state = new SliceState(state.isClosed(), state.omitsOrderIndexes(), List.of());
      }
      slices.add(new TableLayout.Slice(values.start(), List.of(keySpaceIds), Map.of(), state));
    }
    boolean keepsDirectory =
        isSliced
            && table.layout().sliceColumn() == change.sliceColumn()
            && reusableKeySpaces.contains(table.id())
            && !needsNewDirectory(slices);
    TableLayout layout =
        new TableLayout(
            groups,
            change.sliceColumn(),
            List.copyOf(slices),
            keepsDirectory && table.layout().mayHaveStaleKeys(),
            change.partitioning() == null ? table.layout().partitioning() : change.partitioning());
    int id = layout.getKeySpaceId(0, 0);
    if (isSliced) {
      id = keepsDirectory ? table.id() : keySpaceAllocator.getAsInt();
    }
    List<IndexDescriptor> indexes = new ArrayList<>(table.indexes());
    indexes.set(0, table.getClusteredIndex().withKeySpace(id));
    TableDescriptor result = table.withStorage(indexes, layout);
    Partitions.checkLayout(
        result, table.layout().isSliced() ? table.layout().sliceColumn() : change.sliceColumn());
    return new SlicedIndexFactory(table, reusesKeySpaces, keySpaceAllocator).sliceIndexes(result);
  }

  /**
   * A new directory drops the entries of closing slices at once. It is filled by a scan of each
   * slice that does not cover all keys, which would not pay once any are closed.
   */
  private boolean needsNewDirectory(List<TableLayout.Slice> slices) {
    TableLayout old = table.layout();
    return slices.getFirst().state() == null
        ? old.hasWholeSlices()
        : old.slices().stream().noneMatch(TableLayout.Slice::isClosed)
            && slices.stream().anyMatch(slice -> slice.isClosed() && coversMoreKeys(slice));
  }

  private boolean coversMoreKeys(TableLayout.Slice slice) {
    TableLayout old = table.layout();
    SliceState before = old.slices().get(old.findSlice(slice.lowerBound())).state();
    return before == null || !before.coversKeysOf(requireNonNull(slice.state()));
  }

  /**
   * Returns a key space that already has the part's columns and all its rows, or exactly its
   * columns and some of its rows. Otherwise returns a new one.
   */
  private int chooseKeySpace(
      List<Integer> columns, boolean isGroupZero, int sliceColumn, Span values) {
    TableLayout old = table.layout();
    for (int slice = 0; slice < old.slices().size(); slice++) {
      boolean hasSameColumn = old.sliceColumn() == sliceColumn;
      boolean hasAllRows =
          old.slices().size() == 1 || (hasSameColumn && old.getSliceValues(slice).contains(values));
      boolean hasSomeRows =
          sliceColumn == TableLayout.UNSLICED
              || (hasSameColumn && old.getSliceValues(slice).overlaps(values));
      for (int group = 0; group < (isGroupZero ? 1 : old.columnGroups().size()); group++) {
        List<Integer> oldColumns = old.columnGroups().get(group);
        boolean fits =
            hasAllRows
                ? oldColumns.containsAll(columns)
                : hasSomeRows && oldColumns.equals(columns);
        if (fits && reusableKeySpaces.remove(old.getKeySpaceId(slice, group))) {
          return old.getKeySpaceId(slice, group);
        }
      }
    }
    return keySpaceAllocator.getAsInt();
  }

  private List<List<Integer>> completeGroups(LayoutChange.Fragment change) {
    int[] groupByColumn = new int[table.columns().size()];
    for (int group = 0; group < change.columnGroups().size(); group++) {
      for (int column : change.columnGroups().get(group)) {
        checkColumn(column);
        checkArgument(
            groupByColumn[column] == 0,
            "column \"" + table.columns().get(column).name() + "\" is listed twice");
        groupByColumn[column] = group + 1;
      }
    }
    table.getClusteredIndex().columns().forEach(column -> groupByColumn[column] = 0);
    if (change.sliceColumn() != TableLayout.UNSLICED) {
      checkColumn(change.sliceColumn());
      groupByColumn[change.sliceColumn()] = 0;
    }
    // Checks can form a chain, of which each pass unites at least one link.
    for (int pass = 0; pass < table.checks().size(); pass++) {
      for (CheckConstraint check : table.checks()) {
        int first =
            check.listColumns().stream().mapToInt(column -> groupByColumn[column]).min().orElse(0);
        check.listColumns().forEach(column -> groupByColumn[column] = first);
      }
    }
    Map<Integer, List<Integer>> groups = new TreeMap<>();
    for (int column = 0; column < groupByColumn.length; column++) {
      groups.computeIfAbsent(groupByColumn[column], _ -> new ArrayList<>()).add(column);
    }
    return groups.values().stream().map(List::copyOf).toList();
  }

  /** A dropped column is erased in place, which would leave its rows in the wrong slices. */
  static void checkSliceColumn(TableDescriptor table, int column) {
    if (column >= 0 && column < table.columns().size() && table.columns().get(column).hidden()) {
      throw createInvalidLayoutError(table, "there is no column " + column);
    }
  }

  private void checkColumn(int column) {
    checkArgument(column >= 0 && column < table.columns().size(), "there is no column " + column);
  }

  private void checkArgument(boolean condition, String problem) {
    if (!condition) {
      throw createInvalidLayoutError(table, problem);
    }
  }

  static MuroException createInvalidLayoutError(TableDescriptor table, String problem) {
    return new MuroException(
        SqlState.INVALID_PARAMETER_VALUE,
        "invalid layout for table \"" + table.name() + "\": " + problem);
  }
}
