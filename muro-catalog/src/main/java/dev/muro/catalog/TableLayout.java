package dev.muro.catalog;

import dev.muro.common.AddedField;
import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.types.KeyCodec;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How a table's rows are cut into column groups and slices. Each column group of each slice is a
 * <em>part</em>: a key space of the table's family, keyed by row suffix.
 *
 * <p>A part's value is a whole row in the format of {@code RowCodec}, with every column at its own
 * index. Only the columns of the part's group are valid in it, and columns that the stored row
 * lacks are NULL. Group 0 has the key columns and the slice column, and an entry for every row of
 * its slice. In another group, a row without an entry has only NULLs, and an entry without a row in
 * group 0 is to be ignored.
 *
 * @param columnGroups disjoint, sorted lists of column indexes that cover all columns
 * @param sliceColumn the column whose value selects a row's slice, or {@link #UNSLICED}
 * @param slices in ascending order; an unsliced table has one
 * @param mayHaveStaleKeys whether the key directory can have entries of rows in dropped slices
 * @param partitioning null unless the table was created with PARTITION BY
 */
public record TableLayout(
    List<List<Integer>> columnGroups,
    int sliceColumn,
    List<Slice> slices,
    @AddedField boolean mayHaveStaleKeys,
    @AddedField @Nullable Partitioning partitioning) {
  public static final int UNSLICED = -1;

  /** Each part costs every replica group of the table a span, and a scan a request per round. */
  public static final int MAX_PART_COUNT = 1024;

  /** The key space of an index in a slice that {@link SliceState#omitsOrderIndexes}. */
  public static final int NOT_STORED = 0;

  /**
   * The rows whose slice column is at least {@code lowerBound} and below that of the next slice.
   * NULL is above all values.
   *
   * @param lowerBound a value in the format of {@link KeyCodec}; empty for the first slice
   * @param keySpaceIds the key space of each column group
   * @param indexKeySpaceIds the key space of each sliced index, by {@link
   *     IndexDescriptor#keySpaceId}
   * @param state null unless the layout {@link #hasWholeSlices}
   */
  public record Slice(
      Bytes lowerBound,
      List<Integer> keySpaceIds,
      @AddedField Map<Integer, Integer> indexKeySpaceIds,
      @AddedField @Nullable SliceState state) {
    public boolean isClosed() {
      return state != null && state.isClosed();
    }

    /** Returns the key spaces of its parts and of its stored indexes. */
    public List<Integer> listKeySpaces() {
      return indexKeySpaceIds.isEmpty()
          ? keySpaceIds
          : Stream.concat(keySpaceIds.stream(), indexKeySpaceIds.values().stream())
              .filter(id -> id != NOT_STORED)
              .toList();
    }

    Slice withIndexKeySpaces(Map<Integer, Integer> newIds) {
      return new Slice(lowerBound, keySpaceIds, newIds, state);
    }
  }

  /** Returns the layout that stores whole rows of {@code columnCount} columns in one key space. */
  static TableLayout createUnfragmented(int columnCount, int keySpaceId) {
    return new TableLayout(
        List.of(IntStream.range(0, columnCount).boxed().toList()),
        UNSLICED,
        List.of(new Slice(Bytes.EMPTY, List.of(keySpaceId), Map.of(), null)),
        false,
        null);
  }

  public boolean isSliced() {
    return sliceColumn != UNSLICED;
  }

  /**
   * Returns whether the slices have their own indexes, and a {@link SliceLocator} finds a row.
   * Otherwise a sliced table has every key in its directory, as protocol 9 requires.
   */
  public boolean hasWholeSlices() {
    return slices.getFirst().state() != null;
  }

  public boolean isIndexSliced(IndexDescriptor index) {
    Map<Integer, Integer> keySpaceIds = slices.getFirst().indexKeySpaceIds();
    return !keySpaceIds.isEmpty() && keySpaceIds.containsKey(index.keySpaceId());
  }

  /** Returns where the secondary {@code index} has the rows of a slice, or {@link #NOT_STORED}. */
  public int getIndexKeySpaceId(int sliceIndex, IndexDescriptor index) {
    return slices
        .get(sliceIndex)
        .indexKeySpaceIds()
        .getOrDefault(index.keySpaceId(), index.keySpaceId());
  }

  /** Returns the key spaces of the closed slices. They can still be written. */
  public List<Integer> listClosedKeySpaces() {
    return slices.stream()
        .filter(Slice::isClosed)
        .flatMap(slice -> slice.listKeySpaces().stream())
        .toList();
  }

  /**
   * Returns the key spaces that nodes store as column segments. The rows of a past slice are sealed
   * before it closes, which reads them and may drop its indexes. A wrong {@code now} only makes a
   * node seal early or late, since sealed rows can still be written.
   */
  public List<Integer> listSealedKeySpaces(Instant now) {
    List<Integer> keySpaceIds = new ArrayList<>();
    for (int index = 1; index < slices.size(); index++) {
      Instant end =
          switch (KeyCodec.decode(slices.get(index).lowerBound()).getFirst()) {
            case Instant instant -> instant;
            case LocalDateTime time -> time.toInstant(ZoneOffset.UTC);
            case LocalDate date -> date.atStartOfDay().toInstant(ZoneOffset.UTC);
            case null, default -> Instant.MAX;
          };
      Slice slice = slices.get(index - 1);
      if (slice.isClosed()) {
        keySpaceIds.addAll(slice.listKeySpaces());
      } else if (end.isBefore(now)) {
        keySpaceIds.addAll(slice.keySpaceIds());
      }
    }
    return keySpaceIds;
  }

  TableLayout withSlices(List<Slice> newSlices) {
    return new TableLayout(
        columnGroups, sliceColumn, List.copyOf(newSlices), mayHaveStaleKeys, partitioning);
  }

  /** Returns this layout without the key spaces of other indexes than {@code indexes}. */
  TableLayout retainIndexes(List<IndexDescriptor> indexes) {
    List<Integer> ids = indexes.stream().map(IndexDescriptor::keySpaceId).toList();
    if (ids.containsAll(slices.getFirst().indexKeySpaceIds().keySet())) {
      return this;
    }
    List<Slice> newSlices = new ArrayList<>();
    for (Slice slice : slices) {
      Map<Integer, Integer> retained = new LinkedHashMap<>(slice.indexKeySpaceIds());
      retained.keySet().retainAll(ids);
      newSlices.add(slice.withIndexKeySpaces(Collections.unmodifiableMap(retained)));
    }
    return withSlices(newSlices);
  }

  /**
   * Returns whether, during a rewrite from or to {@code other}, a key space of a slice can have
   * entries of another slice. It cannot if only the slices' states change.
   */
  public boolean mixesSlicesWith(TableLayout other) {
    return sliceColumn != other.sliceColumn
        || !hasWholeSlices()
        || !other.hasWholeSlices()
        || !listBounds().equals(other.listBounds());
  }

  private List<Bytes> listBounds() {
    return slices.stream().map(Slice::lowerBound).toList();
  }

  /** Returns whether the rows lie in more than one key space. */
  public boolean isFragmented() {
    return isSliced() || columnGroups.size() > 1;
  }

  public int getKeySpaceId(int sliceIndex, int groupIndex) {
    return slices.get(sliceIndex).keySpaceIds().get(groupIndex);
  }

  /** Returns the indexes of the column groups that a read of {@code columns} needs, 0 first. */
  public List<Integer> listGroups(BitSet columns) {
    List<Integer> groupIndexes = new ArrayList<>(columnGroups.size());
    groupIndexes.add(0);
    for (int groupIndex = 1; groupIndex < columnGroups.size(); groupIndex++) {
      for (int column : columnGroups.get(groupIndex)) {
        if (columns.get(column)) {
          groupIndexes.add(groupIndex);
          break;
        }
      }
    }
    return groupIndexes;
  }

  /** Returns the key spaces that a scan of {@code columns} in {@code range} reads. */
  public List<Integer> listKeySpaces(BitSet columns, SliceRange range) {
    List<Integer> groupIndexes = listGroups(columns);
    List<Integer> keySpaceIds = new ArrayList<>();
    for (int slice = range.start(); slice < Math.min(range.end(), slices.size()); slice++) {
      for (int groupIndex : groupIndexes) {
        keySpaceIds.add(getKeySpaceId(slice, groupIndex));
      }
    }
    return keySpaceIds;
  }

  /** Returns the key spaces of all parts. */
  public List<Integer> listKeySpaces() {
    return slices.stream().flatMap(slice -> slice.keySpaceIds().stream()).toList();
  }

  /** Returns the index of the slice that holds {@code row}. */
  public int findSlice(@Nullable Object[] row) {
    return slices.size() == 1 ? 0 : findSlice(KeyCodec.encode(new Object[] {row[sliceColumn]}));
  }

  /** Returns the index of the slice of {@code encodedValue}, which is in the key format. */
  public int findSlice(Bytes encodedValue) {
    int low = 0;
    int high = slices.size() - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (slices.get(middle).lowerBound().compareTo(encodedValue) > 0) {
        high = middle - 1;
      } else {
        low = middle;
      }
    }
    return low;
  }

  /** Returns the values of the slice at {@code sliceIndex}, in the key format. */
  public Span getSliceValues(int sliceIndex) {
    return new Span(
        slices.get(sliceIndex).lowerBound(),
        sliceIndex + 1 < slices.size()
            ? slices.get(sliceIndex + 1).lowerBound()
            : StorageKeys.ALL_SUFFIXES.end());
  }

  /** Returns false if the table is partitioned, and no partition accepts {@code row}. */
  public boolean hasPartitionFor(@Nullable Object[] row) {
    return partitioning == null
        || partitioning.findOwner(slices.get(findSlice(row)).lowerBound()) != null;
  }
}
