package dev.muro.catalog;

import dev.muro.common.AddedField;
import dev.muro.common.Bytes;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A change of how one table is stored. Columns are indexes into the table's columns. */
public sealed interface LayoutChange {
  String tableName();

  /**
   * Returns whether its names and column indexes denote the same tables and columns in {@code
   * planned}, for which it was chosen, and in {@code current}.
   */
  default boolean hasSameMeaning(Catalog planned, Catalog current) {
    if (this instanceof ReclusterTables(var changes)) {
      return changes.stream().allMatch(change -> change.hasSameMeaning(planned, current));
    }
    String parentName = this instanceof Recluster path ? path.parentTableName() : null;
    return Stream.concat(Stream.of(tableName()), Stream.ofNullable(parentName))
        .allMatch(name -> describeTable(planned, name).equals(describeTable(current, name)));
  }

  private static Optional<List<?>> describeTable(Catalog catalog, String name) {
    return catalog
        .findTable(name)
        .map(table -> List.of(table.id(), table.columns(), Fragment.of(table)));
  }

  /**
   * Sets the column groups and the slices. Suffixes stay.
   *
   * <p>A part that only loses columns, or only gains or loses rows, keeps its key space. Of the
   * groups that are cut from one, the last keeps it, so list the widest group last.
   *
   * @param columnGroups the groups after group 0, which has all other columns. Key columns and the
   *     slice column stay in group 0, and columns that share a CHECK go to the first of their
   *     groups
   * @param sliceColumn a column, or {@link TableLayout#UNSLICED}
   * @param sliceBounds the lower bounds of the slices after the first, in the key format
   * @param sliceStates by lower bound. Unless it is empty, the slices are whole, and one without a
   *     state is {@link SliceState#LISTED}
   */
  record Fragment(
      String tableName,
      List<List<Integer>> columnGroups,
      int sliceColumn,
      List<Bytes> sliceBounds,
      @AddedField Map<Bytes, SliceState> sliceStates,
      @AddedField @Nullable Partitioning partitioning)
      implements LayoutChange {
    /** Creates a change whose slices are not whole. */
    public Fragment(
        String tableName,
        List<List<Integer>> columnGroups,
        int sliceColumn,
        List<Bytes> sliceBounds) {
      this(tableName, columnGroups, sliceColumn, sliceBounds, Map.of(), null);
    }

    /** Returns the change that leaves {@code table} as it is. */
    public static Fragment of(TableDescriptor table) {
      TableLayout layout = table.layout();
      Map<Bytes, SliceState> states = new TreeMap<>();
      for (TableLayout.Slice slice : layout.slices()) {
        if (slice.state() != null) {
          states.put(slice.lowerBound(), slice.state());
        }
      }
      return new Fragment(
          table.name(),
          layout.columnGroups().stream().skip(1).toList(),
          layout.sliceColumn(),
          layout.slices().stream().skip(1).map(TableLayout.Slice::lowerBound).toList(),
          states,
          layout.partitioning());
    }

    public Fragment withColumnGroups(List<List<Integer>> groups) {
      return new Fragment(tableName, groups, sliceColumn, sliceBounds, sliceStates, partitioning);
    }

    Fragment withPartitioning(Partitioning partitions) {
      return new Fragment(
          tableName, columnGroups, sliceColumn, sliceBounds, sliceStates, partitions);
    }

    public Fragment withSlices(int column, List<Bytes> bounds) {
      Map<Bytes, SliceState> states = sliceStates;
      if (column != sliceColumn && !sliceStates.isEmpty()) {
        states = column == TableLayout.UNSLICED ? Map.of() : Map.of(Bytes.EMPTY, SliceState.LISTED);
      }
      return new Fragment(tableName, columnGroups, column, bounds, states, partitioning);
    }

    /**
     * Sets the state of the slice that begins at {@code lowerBound}, and makes all slices whole.
     */
    public Fragment withSliceState(Bytes lowerBound, SliceState state) {
      Map<Bytes, SliceState> states = new TreeMap<>(sliceStates);
      states.put(lowerBound, state);
      return new Fragment(tableName, columnGroups, sliceColumn, sliceBounds, states, partitioning);
    }

    /**
     * Makes the slices whole if this changes those of {@code table}. With {@code hasHistory}, the
     * first slice of an unsliced table gets no directory entries, so its rows are not rewritten.
     */
    public Fragment withWholeSlices(TableDescriptor table, boolean hasHistory) {
      if (sliceColumn == TableLayout.UNSLICED || !sliceStates.isEmpty() || equals(of(table))) {
        return this;
      }
      return withSliceState(
          Bytes.EMPTY,
          hasHistory && !table.layout().isSliced() ? SliceState.PROBED : SliceState.LISTED);
    }
  }

  /**
   * Sets the clustering path, which copies the table, its descendants and all their indexes.
   *
   * @param parentKeyName the NOT NULL foreign key to a primary key that derives the path, or null
   * @param leadingColumns without {@code parentKeyName}, the columns that precede the primary key
   * @param parentTableName the table whose primary key {@code leadingColumns} reference without a
   *     constraint, or null
   */
  record Recluster(
      String tableName,
      @Nullable String parentKeyName,
      List<Integer> leadingColumns,
      @AddedField @Nullable String parentTableName)
      implements LayoutChange {
    /** Creates a change without an inferred parent key. */
    public Recluster(
        String tableName, @Nullable String parentKeyName, List<Integer> leadingColumns) {
      this(tableName, parentKeyName, leadingColumns, null);
    }
  }

  /** Applies {@code changes} in order, in one rewrite that copies each table once. */
  record ReclusterTables(List<Recluster> changes) implements LayoutChange {
    @Override
    public String tableName() {
      return changes.getFirst().tableName();
    }
  }
}
