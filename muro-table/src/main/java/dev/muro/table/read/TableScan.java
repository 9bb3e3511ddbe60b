package dev.muro.table.read;

import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.SliceRange;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TableLayout;
import dev.muro.common.Bytes;
import dev.muro.table.IndexExpressions;
import dev.muro.table.IndexKeys;
import dev.muro.txn.api.KeyValue;
import dev.muro.types.IndexValues;
import dev.muro.types.KeyCodec;
import dev.muro.types.RowCodec;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a table is read.
 *
 * @param projection the columns to decode; the storage key is always present
 * @param forUpdate whether to take exclusive locks, which needs a transaction
 * @param slices the slices outside of which the caller needs no row; it may still get some
 */
public record TableScan(
    TableDescriptor table,
    IndexDescriptor index,
    BitSet projection,
    boolean reverse,
    boolean forUpdate,
    SliceRange slices) {

  /** Creates a scan of all slices. */
  public TableScan(
      TableDescriptor table,
      IndexDescriptor index,
      BitSet projection,
      boolean reverse,
      boolean forUpdate) {
    this(table, index, projection, reverse, forUpdate, SliceRange.ALL);
  }

  /** Returns a scan of all columns, in the order of the clustered index. */
  public static TableScan ofWholeRows(TableDescriptor table, boolean forUpdate) {
    BitSet allColumns = new BitSet();
    allColumns.set(0, table.columns().size());
    return new TableScan(table, table.getClusteredIndex(), allColumns, false, forUpdate);
  }

  /** Returns the row that now has the storage key of {@code row}, or null. */
  public @Nullable Object @Nullable [] rereadRow(TableReader reader, @Nullable Object[] row) {
    return rereadRows(reader, Collections.singletonList(row)).getFirst();
  }

  /**
   * As {@link #rereadRow} for the first of {@code rows}: at least one, and all unless they are
   * wide.
   */
  public List<@Nullable Object @Nullable []> rereadRows(
      TableReader reader, List<@Nullable Object[]> rows) {
    return reader.readRows(
        this,
        rows.stream().map(row -> new KeyValue(Bytes.EMPTY, IndexKeys.getSuffix(row))).toList(),
        false);
  }

  public TableScan withSlices(SliceRange range) {
    return new TableScan(table, index, projection, reverse, forUpdate, range);
  }

  /** Returns a scan of all slices that also decodes what {@link #hasGlobalKey} needs. */
  TableScan withKeyColumns() {
    BitSet columns = (BitSet) projection.clone();
    index.listReadColumns().forEach(columns::set);
    table.primaryKey().forEach(columns::set);
    return new TableScan(table, index, columns, false, forUpdate);
  }

  /** Returns whether the keys of the index have hints. */
  boolean usesHints() {
    return index.kind() == IndexDescriptor.Kind.GLOBAL
        && index.unique()
        && !table.layout().isIndexSliced(index);
  }

  /** Verifies a hint: returns whether {@code row} has {@code indexKey} in the global index. */
  boolean hasGlobalKey(@Nullable Object[] row, Bytes indexKey) {
    return IndexExpressions.hasEntry(index, row)
        && IndexKeys.encodeEntry(table, index, Bytes.EMPTY, row).equals(indexKey);
  }

  /** Returns whether the entries of the clustered index do not suffice, or are the longer way. */
  boolean readsParts() {
    TableLayout layout = table.layout();
    if (!layout.isSliced()) {
      return layout.isFragmented() && layout.listGroups(projection).size() > 1;
    }
    // A row's lock is its entry in column group 0.
    return forUpdate
        || layout.hasWholeSlices()
        || !slices.equals(SliceRange.ALL)
        || !projection.stream().allMatch(table.listStoredColumns(table.id())::contains);
  }

  public @Nullable Object[] decodeRow(KeyValue entry) {
    @Nullable Object[] row = new Object[table.columns().size() + 1];
    RowCodec.decodeInto(entry.value(), projection, row);
    row[row.length - 1] = entry.key();
    return row;
  }

  /** Returns the row of {@code entry}, from an index that covers the projection. */
  @Nullable Object[] decodeIndexEntry(KeyValue entry) {
    @Nullable Object[] row = new Object[table.columns().size() + 1];
    List<@Nullable Object> values = KeyCodec.decode(StorageKeys.getSuffix(entry.key()));
    int requiredCount = index.requiredEqualityColumns();
    int offset = (requiredCount > 0 ? table.getParentDepth() : 0) - requiredCount;
    List<Integer> storedColumns = index.listStoredColumns();
    if (!storedColumns.isEmpty()) {
      RowCodec.decodeInto(IndexValues.getIncludedRow(entry.value()), projection, row);
    }
    for (int column = projection.nextSetBit(0);
        column >= 0;
        column = projection.nextSetBit(column + 1)) {
      if (!storedColumns.contains(column)) {
        row[column] = values.get(offset + index.columns().indexOf(column));
      }
    }
    row[row.length - 1] = createRowKey(entry);

    return row;
  }

  /** Returns the storage key of the row that {@code indexEntry} names. */
  Bytes createRowKey(KeyValue indexEntry) {
    return StorageKeys.createKey(table.id(), IndexValues.getSuffix(indexEntry.value()));
  }
}
