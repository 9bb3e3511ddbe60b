package dev.muro.planner.statistics;

import dev.muro.catalog.ColumnDescriptor;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.types.SqlType;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Estimates for one table. They affect only the speed of plans.
 *
 * @param storedBytes the size of one copy of the rows, without other indexes
 * @param sampleRows rows from all over the table, with all columns; may be empty
 * @param columns one entry per column, or none if only sizes are known
 * @param suffixQuantiles ascending suffixes that cut the rows into parts of about equal size
 */
public record TableStatistics(
    double rowCount,
    double storedBytes,
    List<@Nullable Object[]> sampleRows,
    List<ColumnStatistics> columns,
    List<Bytes> suffixQuantiles) {
  public static final TableStatistics EMPTY = new TableStatistics(0, 0, List.of());

  /** Creates statistics without those of columns. */
  public TableStatistics(double rowCount, double storedBytes, List<@Nullable Object[]> sampleRows) {
    this(rowCount, storedBytes, sampleRows, List.of(), List.of());
  }

  /** The bytes of a stored row besides its values: key, version and framing. */
  public static final double ROW_OVERHEAD_BYTES = 30;

  /** Returns the statistics of {@code table} with a row width guessed from its column types. */
  public static TableStatistics ofStoredBytes(TableDescriptor table, double storedBytes) {
    double rowBytes = ROW_OVERHEAD_BYTES;
    for (ColumnDescriptor column : table.columns()) {
      rowBytes += estimateEncodedBytes(column.type());
    }
    return new TableStatistics(storedBytes / rowBytes, storedBytes, List.of());
  }

  /** Returns these statistics for a table that now has {@code newStoredBytes} of similar rows. */
  TableStatistics resize(double newStoredBytes) {
    return new TableStatistics(
        rowCount * newStoredBytes / Math.max(1, storedBytes),
        newStoredBytes,
        sampleRows,
        columns,
        suffixQuantiles);
  }

  /** Returns the typical size of an encoded value of {@code type}. */
  public static double estimateEncodedBytes(SqlType type) {
    return switch (type.kind()) {
      case BOOLEAN, INT2, INT4, DATE -> 3;
      case INT8, NUMERIC -> 6;
      case FLOAT8, TIMESTAMP, TIMESTAMPTZ -> 9;
      case INTERVAL, UUID -> 17;
      default -> 32;
    };
  }
}
