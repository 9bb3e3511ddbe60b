package dev.muro.engine.slice;

import dev.muro.catalog.TableDescriptor;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/** Chooses the columns that a new table stores in a column group of their own. */
public final class DocumentColumns {
  /**
   * The mean size from which a column's values outweigh the key and the lookup of their own entry.
   */
  private static final long MIN_DOCUMENT_BYTES = 1024;

  private DocumentColumns() {}

  public static List<Integer> listColumns(
      TableDescriptor table, IntToDoubleFunction meanBytesByColumn) {
    return IntStream.range(0, table.columns().size())
        .filter(column -> meanBytesByColumn.applyAsDouble(column) >= MIN_DOCUMENT_BYTES)
        .filter(column -> !table.getClusteredIndex().columns().contains(column))
        .boxed()
        .toList();
  }
}
