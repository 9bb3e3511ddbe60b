package dev.muro.planner.statistics;

import dev.muro.catalog.ColumnDescriptor;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.types.RowCodec;
import dev.muro.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The statistics of one table as they cross the network.
 *
 * @param version differs between any two collections
 * @param tableId the table's identifier at the collection; TRUNCATE and a rewrite change it
 */
record PublishedTable(
    long version,
    int tableId,
    List<SqlType> columnTypes,
    double rowCount,
    double storedBytes,
    List<Bytes> sampleRows,
    List<ColumnStatistics> columns,
    List<Bytes> suffixQuantiles) {

  static PublishedTable of(long version, TableDescriptor table, TableStatistics statistics) {
    return new PublishedTable(
        version,
        table.id(),
        listColumnTypes(table),
        statistics.rowCount(),
        statistics.storedBytes(),
        statistics.sampleRows().stream().map(RowCodec::encode).toList(),
        statistics.columns(),
        statistics.suffixQuantiles());
  }

  /** Returns whether the sample has the columns of {@code table}. */
  boolean matchesColumns(TableDescriptor table) {
    return columnTypes.size() == table.columns().size()
        && (tableId == table.id() || columnTypes.equals(listColumnTypes(table)));
  }

  TableStatistics decode() {
    List<@Nullable Object[]> rows = new ArrayList<>();
    sampleRows.forEach(row -> rows.add(RowCodec.decode(row)));
    return new TableStatistics(rowCount, storedBytes, rows, columns, suffixQuantiles);
  }

  private static List<SqlType> listColumnTypes(TableDescriptor table) {
    return table.columns().stream().map(ColumnDescriptor::type).toList();
  }
}
