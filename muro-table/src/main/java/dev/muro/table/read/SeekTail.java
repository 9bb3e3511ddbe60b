package dev.muro.table.read;

import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.TableDescriptor;
import dev.muro.storage.cache.TailShape;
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
    if (scan.readsParts() || table.layout().isSliced() || !hasRowsUnderParent(scan, keyLength)) {
      return null;
    }
    List<TailShape.SortColumn> sortColumns = listSortColumns(table, index, keyLength);
    BitSet columns = (BitSet) scan.projection().clone();
    sortColumns.forEach(sortColumn -> columns.set(sortColumn.column()));
    TailShape.Source rows =
        new TailShape.Source(
            table.id(), sortColumns.isEmpty() ? TailShape.NO_INDEX : index.keySpaceId());
    return columns.length() >= Long.SIZE
        ? null
        : new SeekTail(
            new TailShape(
                List.of(rows),
                parentDepth,
                sortColumns,
                scan.reverse(),
                1,
                columns.isEmpty() ? 0 : columns.toLongArray()[0]));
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
