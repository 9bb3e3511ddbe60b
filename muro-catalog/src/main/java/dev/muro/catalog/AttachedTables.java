package dev.muro.catalog;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import java.util.List;
import java.util.stream.IntStream;

/** Checks a table that becomes a partition, after which it has only its parent's definition. */
public final class AttachedTables {
  private AttachedTables() {}

  /** Removes the table {@code name}, unless it has something that {@code parent} cannot keep. */
  static Catalog removeTable(Catalog catalog, TableDescriptor parent, String name) {
    if (catalog.views().containsKey(name)) {
      throw new MuroException(
          SqlState.WRONG_OBJECT_TYPE, "\"" + name + "\" is a view, or already a partition");
    }
    TableDescriptor table = catalog.getIdleTable(name);
    if (table.layout().partitioning() != null) {
      throw Partitions.createUnsupportedError("a partition that is itself partitioned");
    }
    List<Integer> sources = mapColumns(parent, table);
    // Statements without a column list would otherwise swap values.
    List<Integer> order = sources.stream().filter(source -> source >= 0).toList();
    if (!order.equals(order.stream().sorted().toList())) {
      throw Partitions.createUnsupportedError(
          "a partition with another column order than its table");
    }
    boolean hasOwnUniqueKey =
        table.indexes().stream()
            .filter(index -> index.unique() && index.kind() != IndexDescriptor.Kind.CLUSTERED)
            .anyMatch(index -> !index.isPlain() || !hasKey(parent, sources, index.columns()));
    boolean hasOwnForeignKey =
        table.foreignKeys().stream()
            .anyMatch(
                key ->
                    parent.foreignKeys().stream()
                        .noneMatch(
                            own ->
                                own.referencedTableId() == key.referencedTableId()
                                    && own.columns().stream()
                                        .map(sources::get)
                                        .toList()
                                        .equals(key.columns())));
    if (hasOwnUniqueKey
        || hasOwnForeignKey
        || (!table.hasGeneratedKey() && !hasKey(parent, sources, table.primaryKey()))
        || !Triggers.listTriggers(catalog, name).isEmpty()
        || !catalog.listChildren(table).isEmpty()
        || IntStream.range(0, table.columns().size())
            .anyMatch(column -> catalog.findOwnedSequence(name, column).isPresent())
        || TablePlacement.findOwn(catalog, name).isPresent()
        || catalog.listObjects(Publication.class).stream()
            .anyMatch(publication -> publication.findColumnList(name) != null)) {
      throw Partitions.createUnsupportedError(
          "a partition with a key, trigger, sequence, child table, placement constraint or published column list of its own");
    }
    return Views.dropDefinitions(
            RowTypes.dropRoutines(catalog, List.of(table), false), List.of(name), false)
        .dropTables(List.of(table), false);
  }

  private static boolean hasKey(
      TableDescriptor parent, List<Integer> sources, List<Integer> columns) {
    return parent.findUniqueIndex(columns.stream().map(sources::indexOf).toList()).isPresent();
  }

  /**
   * Returns for each column of {@code parent} its index in {@code table}, or -1 for a hidden one.
   * Fails with 42804 unless both have the same columns.
   */
  public static List<Integer> mapColumns(TableDescriptor parent, TableDescriptor table) {
    List<String> names = table.listColumnNames();
    List<String> parentNames = parent.listColumnNames();
    for (String name : names) {
      if (!name.isEmpty() && !parentNames.contains(name)) {
        throw createMismatch(table, name, "is not found in the parent");
      }
    }
    return IntStream.range(0, parentNames.size())
        .mapToObj(
            index -> {
              ColumnDescriptor column = parent.columns().get(index);
              int source = column.hidden() ? -1 : names.indexOf(column.name());
              if (!column.hidden()) {
                checkColumn(table, source, column);
              }
              return source;
            })
        .toList();
  }

  private static void checkColumn(TableDescriptor table, int source, ColumnDescriptor expected) {
    if (source < 0) {
      throw createMismatch(table, expected.name(), "is missing");
    }
    if (!table.columns().get(source).type().equals(expected.type())) {
      throw createMismatch(table, expected.name(), "has another type than in the parent");
    }
    if (expected.isGenerated() || table.columns().get(source).isGenerated()) {
      throw Partitions.createUnsupportedError("attaching a table with a generated column");
    }
    if (expected.notNull() && !table.columns().get(source).notNull()) {
      throw createMismatch(table, expected.name(), "must be marked NOT NULL");
    }
  }

  private static MuroException createMismatch(TableDescriptor table, String name, String problem) {
    return new MuroException(
        SqlState.DATATYPE_MISMATCH,
        "column \"%s\" of table \"%s\" %s".formatted(name, table.name(), problem));
  }
}
