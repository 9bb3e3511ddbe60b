package dev.muro.table.rewrite;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.Shadow;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TableLayout;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.table.read.TableCursor;
import dev.muro.table.read.TableReader;
import dev.muro.table.read.TableScan;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A rewrite that changes only the slices of a table with column groups. A row that keeps its key
 * spaces is then copied and compared by column group 0 alone, so its documents are never read.
 */
record SliceChange(TableLayout before, TableLayout after) {
  /** Returns the change of {@code table} to its shadow, or null if anything else changes too. */
  static @Nullable SliceChange findChange(TableDescriptor table) {
    Shadow shadow = requireNonNull(table.shadow());
    TableDescriptor form = shadow.table();
    boolean changesOnlySlices =
        !shadow.changesPath()
            && !form.layout().equals(table.layout())
            && table.layout().columnGroups().size() > 1
            && form.layout().columnGroups().equals(table.layout().columnGroups())
            && form.columns().equals(table.columns())
            && form.checks().equals(table.checks())
            && form.listForeignKeysNotIn(table).isEmpty()
            && table.listUnfilledColumns().isEmpty()
            && form.indexes().stream()
                .skip(1)
                .allMatch(index -> needsOnlyGroupZero(table, form, index));
    return changesOnlySlices ? new SliceChange(table.layout(), form.layout()) : null;
  }

  private static boolean needsOnlyGroupZero(
      TableDescriptor table, TableDescriptor form, IndexDescriptor index) {
    return form.layout().isIndexSliced(index)
        ? table.layout().columnGroups().getFirst().containsAll(index.listReadColumns())
        : table.indexes().contains(index);
  }

  /** Returns {@code wholeScan} with only the columns of group 0, which has both slice columns. */
  TableScan narrowScan(TableScan wholeScan) {
    BitSet projection = new BitSet();
    before.columnGroups().getFirst().forEach(projection::set);
    return new TableScan(
        wholeScan.table(),
        wholeScan.index(),
        projection,
        false,
        wholeScan.forUpdate(),
        wholeScan.slices());
  }

  /**
   * Returns the rows of a {@code page} of the {@link #narrowScan}. One that changes its key spaces
   * is read whole, when the iteration nears it; the others are NULL outside group 0.
   */
  Iterator<@Nullable Object[]> completeRows(
      List<TableCursor.Match> page, TableReader reader, TableScan wholeScan) {
    Deque<@Nullable Object[]> unreadRows = new ArrayDeque<>();
    page.stream().map(TableCursor.Match::getRow).filter(this::movesRow).forEach(unreadRows::add);
    Deque<@Nullable Object[]> wholeRows = new ArrayDeque<>();
    return page.stream()
        .map(TableCursor.Match::getRow)
        .map(
            row -> {
              if (!movesRow(row)) {
                before.columnGroups().stream()
                    .skip(1)
                    .forEach(columns -> columns.forEach(column -> row[column] = null));
                return row;
              }
              if (wholeRows.isEmpty()) {
                readWholeRows(reader, wholeScan, unreadRows, wholeRows);
              }
              return wholeRows.removeFirst();
            })
        .iterator();
  }

  /** Moves the first of {@code unreadRows}, as many as one read returns, to {@code wholeRows}. */
  private static void readWholeRows(
      TableReader reader,
      TableScan wholeScan,
      Deque<@Nullable Object[]> unreadRows,
      Deque<@Nullable Object[]> wholeRows) {
    for (@Nullable Object[] row : wholeScan.rereadRows(reader, List.copyOf(unreadRows))) {
      if (row == null) {
        // Only a transaction that has lost its locks can miss a row that it has scanned.
        throw new MuroException(
            SqlState.SERIALIZATION_FAILURE,
            "a row of table " + wholeScan.table().name() + " changed concurrently");
      }
      unreadRows.removeFirst();
      wholeRows.add(row);
    }
  }

  private boolean movesRow(@Nullable Object[] row) {
    return !listKeySpaces(before, row).equals(listKeySpaces(after, row));
  }

  private static List<Integer> listKeySpaces(TableLayout layout, @Nullable Object[] row) {
    return layout.slices().get(layout.findSlice(row)).keySpaceIds();
  }
}
