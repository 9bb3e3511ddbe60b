package dev.muro.catalog;

import dev.muro.types.Identifiers;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * A schema change that has removed a table's rows or a column's values. A migration may have copied
 * them first. If a recovery keeps the change and loses the copying, data of any age is missing.
 *
 * @param description names the table or column
 * @param timestamp at or above all commits that could read the data
 */
public record DataRemoval(String description, long timestamp) implements SchemaObject {
  /** The newest one alone decides whether a recovery is affected. The others add their names. */
  private static final int MAX_RETAINED_COUNT = 16;

  /** Returns the permanent tables of {@code before} that {@code after} has dropped or truncated. */
  public static List<TableDescriptor> listRemovedTables(Catalog before, Catalog after) {
    return before.tables().values().stream()
        .filter(table -> !after.tables().containsKey(table.id()))
        .filter(table -> !Schemas.isTemporary(before, table.name()))
        .filter(
            table ->
                after
                    .findTable(table.name())
                    .flatMap(newForm -> RowRewrite.findFor(after, newForm))
                    .filter(rewrite -> rewrite.timestamp() == RowRewrite.UNCOMMITTED)
                    .isEmpty())
        .toList();
  }

  public static List<String> describeTables(List<TableDescriptor> tables) {
    return tables.stream()
        .map(table -> "table " + Identifiers.quoteIfNeeded(table.name()))
        .toList();
  }

  /** Describes the columns of permanent tables that are visible only in {@code before}. */
  public static List<String> describeDroppedColumns(Catalog before, Catalog after) {
    List<String> descriptions = new ArrayList<>();
    for (TableDescriptor table : before.tables().values()) {
      List<ColumnDescriptor> newColumns = after.tables().getOrDefault(table.id(), table).columns();
      for (int index = 0; index < Math.min(table.columns().size(), newColumns.size()); index++) {
        ColumnDescriptor column = table.columns().get(index);
        if (!column.hidden()
            && newColumns.get(index).hidden()
            && !Schemas.isTemporary(before, table.name())) {
          descriptions.add(
              "column %s of table %s"
                  .formatted(
                      Identifiers.quoteIfNeeded(column.name()),
                      Identifiers.quoteIfNeeded(table.name())));
        }
      }
    }
    return descriptions;
  }

  /** Adds a removal for each of {@code descriptions}. Calls {@code timestamp} at most once. */
  public static Catalog recordRemovals(
      Catalog catalog, List<String> descriptions, LongSupplier timestamp) {
    if (descriptions.isEmpty()) {
      return catalog;
    }
    long removalTimestamp = timestamp.getAsLong();
    List<DataRemoval> removals =
        Stream.concat(
                catalog.listObjects(DataRemoval.class).stream()
                    .filter(earlier -> !descriptions.contains(earlier.description)),
                descriptions.stream().map(text -> new DataRemoval(text, removalTimestamp)))
            .toList();
    return SchemaObjects.replaceObjects(
        catalog,
        DataRemoval.class::isInstance,
        removals.subList(Math.max(0, removals.size() - MAX_RETAINED_COUNT), removals.size()));
  }
}
