package dev.muro.table.read;

import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TableLayout;
import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.storage.cache.TailShape;
import dev.muro.txn.api.ReadRequest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The {@link TailShape} of a seek that has a limit and names one parent, such as an account's
 * newest postings. Thread-safe. See journal/resident-tails.md.
 */
final class SeekTail {
  /** That of the last execution. A lost update only costs another copy. */
  private TailShape shape;

  private SeekTail(TailShape shape) {
    this.shape = shape;
  }

  /**
   * Returns null unless the ranges of {@code keyLength} values have tails.
   *
   * @param isCovering whether the seek reads only the entries of a secondary index, which the tail
   *     then holds in place of the rows
   */
  static @Nullable SeekTail compile(TableScan scan, int keyLength, boolean isCovering) {
    TableDescriptor table = scan.table();
    IndexDescriptor index = scan.index();
    int requiredCount = index.requiredEqualityColumns();
    if (keyLength == 0 || keyLength < requiredCount || keyLength >= index.columns().size()) {
      return null;
    }
    int parentDepth = (requiredCount > 0 ? table.getParentDepth() : 0) + keyLength - requiredCount;
    if (isCovering) {
      TailShape.Source entries = new TailShape.Source(index.keySpaceId(), TailShape.NO_INDEX);
      return new SeekTail(
          new TailShape(
              List.of(entries), parentDepth, List.of(), scan.reverse(), 1, TailShape.WHOLE_VALUES));
    }
    if (!hasRowsUnderParent(scan, keyLength)) {
      return null;
    }
    List<TailShape.SortColumn> sortColumns = listSortColumns(table, index, keyLength);
    BitSet columns = (BitSet) scan.projection().clone();
    sortColumns.forEach(sortColumn -> columns.set(sortColumn.column()));
    List<TailShape.Source> sources = listSources(scan, keyLength, !sortColumns.isEmpty());
    // Only the entries of column group 0 reach a tail.
    return sources.isEmpty()
            || table.layout().listGroups(columns).size() > 1
            || columns.length() >= Long.SIZE
        ? null
        : new SeekTail(
            new TailShape(
                sources,
                parentDepth,
                sortColumns,
                scan.reverse(),
                1,
                columns.isEmpty() ? 0 : columns.toLongArray()[0]));
  }

  /** Returns none unless the slices, if any, follow one another in the order of the scan. */
  private static List<TailShape.Source> listSources(
      TableScan scan, int keyLength, boolean usesIndex) {
    TableLayout layout = scan.table().layout();
    IndexDescriptor index = scan.index();
    if (!layout.isSliced()) {
      return List.of(
          new TailShape.Source(
              scan.table().id(), usesIndex ? index.keySpaceId() : TailShape.NO_INDEX));
    }
    if (index.columns().get(keyLength) != layout.sliceColumn()) {
      return List.of();
    }
    boolean isDescending = index.descending().get(keyLength);
    List<TailShape.Source> sources = new ArrayList<>();
    for (int slice = 0; slice < layout.slices().size(); slice++) {
      boolean hasIndex =
          usesIndex
              && layout.isIndexSliced(index)
              && layout.getIndexKeySpaceId(slice, index) != TableLayout.NOT_STORED;
      sources.add(
          new TailShape.Source(
              layout.getKeySpaceId(slice, 0),
              hasIndex ? layout.getIndexKeySpaceId(slice, index) : TailShape.NO_INDEX,
              SlicedIndexReader.encodeSliceValues(layout, slice, isDescending).start()));
    }
    return scan.reverse() == isDescending ? sources : sources.reversed();
  }

  /** Returns whether the keys of the rows and of their index entries start with the same values. */
  private static boolean hasRowsUnderParent(TableScan scan, int keyLength) {
    IndexDescriptor index = scan.index();
    IndexDescriptor clustered = scan.table().getClusteredIndex();
    return index.isPlain()
        && !index.isInverted()
        && index.requiredEqualityColumns() == clustered.requiredEqualityColumns()
        && keyLength < clustered.columns().size()
        && listColumns(index)
            .subList(0, keyLength)
            .equals(listColumns(clustered).subList(0, keyLength))
        // The entry of a NULL in a unique index ends with columns that its others lack.
        && (index.kind() == IndexDescriptor.Kind.CLUSTERED
            || !index.unique()
            || index.columns().stream()
                .allMatch(column -> scan.table().columns().get(column).notNull()));
  }

  /** Omits the last columns of {@code index} if they are the rest of the row's key. */
  private static List<TailShape.SortColumn> listSortColumns(
      TableDescriptor table, IndexDescriptor index, int keyLength) {
    List<TailShape.SortColumn> columns = listColumns(index);
    List<TailShape.SortColumn> clustered = listColumns(table.getClusteredIndex());
    List<TailShape.SortColumn> childKey = clustered.subList(keyLength, clustered.size());
    int end = columns.size() - childKey.size();
    boolean endsWithChildKey =
        end >= keyLength && columns.subList(end, columns.size()).equals(childKey);
    return columns.subList(keyLength, endsWithChildKey ? end : columns.size());
  }

  private static List<TailShape.SortColumn> listColumns(IndexDescriptor index) {
    List<TailShape.SortColumn> columns = new ArrayList<>();
    for (int column : index.columns()) {
      columns.add(new TailShape.SortColumn(column, index.descending().get(columns.size())));
    }
    return columns;
  }

  /**
   * Returns a scan that only asks for the tail {@code shape} of the parent of {@code indexKeys}.
   */
  static ReadRequest createRequest(TailShape shape, Span indexKeys) {
    Bytes prefix =
        StorageKeys.createKey(
            shape.sources().getFirst().keySpaceId(), StorageKeys.getSuffix(indexKeys.start()));
    return new ReadRequest.Scan(Span.ofPrefix(prefix), false, 1, 1).withTail(shape);
  }

  /**
   * Returns the shape of the first {@code rowLimit} rows of {@code range}, or null if it has none.
   */
  @Nullable TailShape findShape(IndexRange range, long rowLimit) {
    if (rowLimit < 1
        || rowLimit > CompiledSeek.MAX_ROW_COUNT
        || range.lowerBound() != null
        || range.upperBound() != null) {
      return null;
    }
    TailShape last = shape;
    if (last.rowCount() != rowLimit) {
      last = last.withRowCount((int) rowLimit);
      shape = last;
    }
    return last;
  }
}
