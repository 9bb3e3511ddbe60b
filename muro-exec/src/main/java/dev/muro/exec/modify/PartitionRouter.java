package dev.muro.exec.modify;

import dev.muro.catalog.Partitioning;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TablePartition;
import dev.muro.types.KeyCodec;
import dev.muro.types.SqlArray;
import org.jspecify.annotations.Nullable;

/**
 * Names the partition whose triggers fire for a row.
 *
 * @param target the partition that the statement names, or null
 * @param keyField the position of the partition key in NEW and OLD
 */
record PartitionRouter(
    Partitioning partitioning,
    Partitioning.@Nullable Partition target,
    int keyColumn,
    int keyField) {
  /** Returns null unless {@code table} is partitioned. */
  static @Nullable PartitionRouter create(TableDescriptor table) {
    Partitioning partitioning = table.layout().partitioning();
    if (partitioning == null) {
      return null;
    }
    int column = table.layout().sliceColumn();
    long field = table.columns().stream().limit(column).filter(each -> !each.hidden()).count();
    return new PartitionRouter(
        partitioning, TablePartition.findRestriction(table), column, (int) field);
  }

  /** Returns the name of the partition that accepts {@code key}, or null. */
  @Nullable String findOwner(@Nullable Object key) {
    Partitioning.Partition owner = partitioning.findOwner(KeyCodec.encode(new Object[] {key}));
    return owner == null ? null : owner.name();
  }

  /** Returns the partition for the value of NEW or OLD, or null if the row will be refused. */
  @Nullable String routeRecord(SqlArray record) {
    return target == null ? findOwner(record.get(keyField)) : target.name();
  }
}
