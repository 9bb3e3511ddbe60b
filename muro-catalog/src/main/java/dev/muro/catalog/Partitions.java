package dev.muro.catalog;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.Partitioning.Partition;
import dev.muro.common.Bytes;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.types.SearchPath;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Adds, empties and removes the partitions of a catalog's tables. None of it reads a row. */
public final class Partitions {
  /** The types whose values a bound in the key format gives back. */
  private static final Set<TypeKind> KEY_KINDS =
      Set.of(
          TypeKind.INT2,
          TypeKind.INT4,
          TypeKind.INT8,
          TypeKind.NUMERIC,
          TypeKind.TEXT,
          TypeKind.VARCHAR,
          TypeKind.DATE,
          TypeKind.TIMESTAMP,
          TypeKind.TIMESTAMPTZ,
          TypeKind.UUID);

  private Partitions() {}

  /** Makes the new table {@code tableName} one that is partitioned by {@code columnName}. */
  public static Catalog partitionTable(Catalog catalog, String tableName, String columnName) {
    TableDescriptor table = catalog.getTable(tableName);
    int column = table.getColumnIndex(columnName);
    SqlType type = table.columns().get(column).type();
    if (!KEY_KINDS.contains(type.kind())) {
      throw createUnsupportedError("a partition key of type " + type);
    }
    if (Schemas.isTemporary(catalog, tableName)) {
      throw createUnsupportedError("a temporary partitioned table");
    }
    return catalog.applyFragmentation(
        table,
        new LayoutChange.Fragment(
            tableName,
            List.of(),
            column,
            List.of(),
            Map.of(Bytes.EMPTY, SliceState.LISTED),
            new Partitioning(List.of())));
  }

  /** Returns the partitioned table {@code name}, or fails with 42P17. */
  public static TableDescriptor getParent(Catalog catalog, String name) {
    TableDescriptor table = catalog.views().containsKey(name) ? null : catalog.getIdleTable(name);
    if (table == null || table.layout().partitioning() == null) {
      throw new MuroException(
          SqlState.INVALID_OBJECT_DEFINITION, "table \"%s\" is not partitioned".formatted(name));
    }
    return table;
  }

  /** Returns the change that gives {@code parent} the slice bounds of {@code partition}. */
  public static LayoutChange.Fragment addBounds(TableDescriptor parent, Partition partition) {
    LayoutChange.Fragment change = LayoutChange.Fragment.of(parent);
    Set<Bytes> bounds = new TreeSet<>(change.sliceBounds());
    partition.streamBounds().forEach(bounds::add);
    if (partition.values() == null) {
      // The default partition thus has a slice even if the ranges leave no gap.
      bounds.add(Partitioning.MAX_VALUE);
    }
    return change.withSlices(change.sliceColumn(), List.copyOf(bounds));
  }

  /**
   * Adds {@code partition} to {@code parentName}. If that has a default partition, the caller must
   * have checked its rows, and have rewritten them for {@link #addBounds}.
   *
   * @param replacesTable whether it takes the name of a table, whose rows the caller then copies
   */
  public static Catalog addPartition(
      Catalog catalog, String parentName, Partition partition, boolean replacesTable) {
    TableDescriptor parent = getParent(catalog, parentName);
    String name = partition.name();
    if (!Schemas.getSchema(catalog, name).equals(Schemas.getSchema(catalog, parentName))) {
      throw createUnsupportedError("a partition in another schema than its table");
    }
    Catalog result = replacesTable ? AttachedTables.removeTable(catalog, parent, name) : catalog;
    result = Views.createView(result, createPlaceholder(name), /* replace= */ false);
    Partitioning partitioning = requireNonNull(parent.layout().partitioning());
    checkRange(partitioning, partition);
    return result.applyFragmentation(
        parent,
        addBounds(parent, partition).withPartitioning(partitioning.addPartition(partition)));
  }

  private static ViewDescriptor createPlaceholder(String name) {
    return new ViewDescriptor(
        name,
        "SELECT 1",
        List.of("partition"),
        List.of(SqlType.INT4),
        List.of(),
        SearchPath.DEFAULT);
  }

  private static void checkRange(Partitioning partitioning, Partition partition) {
    Span values = partition.values();
    for (Partition other : partitioning.partitions()) {
      Span otherValues = other.values();
      if (values == null
          ? otherValues == null
          : (otherValues != null && values.overlaps(otherValues))) {
        throw new MuroException(
            SqlState.INVALID_OBJECT_DEFINITION,
            (values == null
                    ? "partition \"%s\" conflicts with existing default partition \"%s\""
                    : "partition \"%s\" would overlap partition \"%s\"")
                .formatted(partition.name(), other.name()));
      }
    }
  }

  /** Gives the slices of {@code target} new, empty key spaces. */
  static Catalog truncatePartition(Catalog catalog, TablePartition target) {
    return SliceRemoval.clearEachSlice(catalog, target.parent().name(), target.listSlices());
  }

  /** Removes {@code target} with its rows. */
  private static Catalog dropPartition(Catalog catalog, TablePartition target, boolean cascade) {
    Catalog emptied = truncatePartition(catalog, target);
    Partitioning remaining = target.getPartitioning().removePartition(target.partition());
    TableDescriptor parent = emptied.getTable(target.parent().name());
    LayoutChange.Fragment change = LayoutChange.Fragment.of(parent).withPartitioning(remaining);
    // Without a default partition, the slices outside all partitions are empty.
    List<Bytes> bounds =
        change.sliceBounds().stream()
            .filter(
                bound ->
                    remaining.findOwner(bound) != null
                        || remaining.partitions().stream()
                            .flatMap(Partition::streamBounds)
                            .anyMatch(bound::equals))
            .toList();
    return Views.dropDefinitions(
        emptied.applyFragmentation(parent, change.withSlices(change.sliceColumn(), bounds)),
        List.of(target.getName()),
        cascade);
  }

  /** Makes {@code name}, a partition of {@code parentName}, a table with the same key spaces. */
  public static Catalog detachPartition(Catalog catalog, String parentName, String name) {
    TableDescriptor parent = getParent(catalog, parentName);
    TablePartition target =
        TablePartition.find(catalog, name)
            .filter(found -> found.parent().id() == parent.id())
            .orElseThrow(
                () ->
                    new MuroException(
                        SqlState.UNDEFINED_TABLE,
                        "relation \"%s\" is not a partition of relation \"%s\""
                            .formatted(name, parentName)));
    Catalog dropped = dropPartition(catalog, target, /* cascade= */ false);
    Catalog result = dropped.putTable(target.describeAsTable(dropped));
    return TablePlacement.findOwn(catalog, parentName)
        .map(placement -> placement.withTableName(name).addTo(result))
        .orElse(result);
  }

  /** Drops the partitions among {@code names}, and the names of those of the tables among them. */
  public static Catalog dropPartitions(Catalog catalog, List<String> names, boolean cascade) {
    Catalog result = catalog;
    for (String name : names) {
      TablePartition partition = TablePartition.find(result, name).orElse(null);
      if (partition != null && !names.contains(partition.parent().name())) {
        result = dropPartition(result, partition, cascade);
      }
    }
    List<String> placeholders =
        names.stream()
            .flatMap(name -> catalog.findTable(name).stream())
            .flatMap(table -> TablePartition.listAll(table).stream())
            .map(TablePartition::getName)
            .toList();
    return placeholders.isEmpty() ? result : Views.dropDefinitions(result, placeholders, cascade);
  }

  /** Fails unless each partition of {@code table} consists of whole slices with unique keys. */
  static void checkLayout(TableDescriptor table, int partitionColumn) {
    TableLayout layout = table.layout();
    Partitioning partitioning = layout.partitioning();
    if (partitioning == null) {
      return;
    }
    if (layout.sliceColumn() != partitionColumn) {
      throw new MuroException(
          SqlState.INVALID_TABLE_DEFINITION,
          "cannot drop or alter column \"%s\" because it is the partition key of table \"%s\""
              .formatted(table.columns().get(partitionColumn).name(), table.name()));
    }
    Set<Bytes> bounds = Set.copyOf(LayoutChange.Fragment.of(table).sliceBounds());
    for (Partition partition : partitioning.partitions()) {
      if (!partition.streamBounds().allMatch(bounds::contains)
          || (partition.values() == null && !bounds.contains(Partitioning.MAX_VALUE))) {
        throw LayoutFactory.createInvalidLayoutError(
            table, "its slices lack a bound of partition \"" + partition.name() + "\"");
      }
    }
    boolean hasOtherKey =
        (!table.hasGeneratedKey() && !table.primaryKey().contains(partitionColumn))
            || table.indexes().stream()
                .skip(1)
                .filter(index -> index.unique() && !index.columns().equals(table.primaryKey()))
                .anyMatch(index -> !index.columns().contains(partitionColumn));
    if (hasOtherKey) {
      throw new MuroException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "unique constraint on partitioned table must include all partitioning columns");
    }
  }

  static MuroException createUnsupportedError(String feature) {
    return new MuroException(SqlState.FEATURE_NOT_SUPPORTED, feature + " is not supported");
  }

  /** Returns the table or partition {@code name} as a table, or fails with 42P01. */
  public static TableDescriptor describeRelation(Catalog catalog, String name) {
    return TablePartition.find(catalog, name)
        .map(partition -> partition.describeAsTable(catalog))
        .orElseGet(() -> catalog.getTable(name));
  }
}
