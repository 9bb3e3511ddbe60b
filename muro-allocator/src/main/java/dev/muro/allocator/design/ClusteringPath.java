package dev.muro.allocator.design;

import dev.muro.catalog.ForeignKey;
import dev.muro.catalog.LayoutChange;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The order of {@code column}, or if that is null of the keys, of the last of {@code tables}. Each
 * of {@code keys} leads from one table to the next.
 */
record ClusteringPath(
    List<TableDescriptor> tables, List<ForeignKey> keys, @Nullable Integer column) {
  /** Returns the present order of {@code table}. */
  static ClusteringPath of(TableDescriptor table) {
    return new ClusteringPath(List.of(table), List.of(), null);
  }

  ClusteringPath withColumn(int leadingColumn) {
    return new ClusteringPath(tables, keys, leadingColumn);
  }

  ClusteringPath withParent(ForeignKey key, TableDescriptor parent) {
    return new ClusteringPath(
        Stream.concat(tables.stream(), Stream.of(parent)).toList(),
        Stream.concat(keys.stream(), Stream.of(key)).toList(),
        null);
  }

  /** Returns the row of the last table that {@code row} leads to. */
  @Nullable SampledRow findAncestor(SampledRow row) {
    SampledRow ancestor = row;
    for (ForeignKey key : keys) {
      ancestor = ancestor == null ? null : ancestor.parents().get(key);
    }
    return ancestor;
  }

  /** Returns the position of {@code row} in this order. */
  Bytes encodePosition(SampledRow row) {
    SampledRow ancestor = findAncestor(row);
    if (ancestor == null) {
      return row.key();
    }
    Bytes prefix = column == null ? Bytes.EMPTY : ancestor.encodeColumn(tables.getLast(), column);
    return prefix.concat(ancestor.key()).concat(row.key());
  }

  /** Returns the change that the table at {@code index} needs, if any. */
  Optional<LayoutChange.Recluster> findChange(int index) {
    String name = tables.get(index).name();
    if (index == keys.size()) {
      return Optional.ofNullable(column)
          .map(leading -> new LayoutChange.Recluster(name, null, List.of(leading)));
    }
    return Optional.of(keys.get(index))
        .filter(key -> !key.equals(tables.get(index).parentKey()))
        .map(
            key ->
                key.isInferred()
                    ? new LayoutChange.Recluster(
                        name, null, key.columns(), tables.get(index + 1).name())
                    : new LayoutChange.Recluster(name, key.name(), List.of()));
  }

  boolean needsRewrite() {
    return IntStream.range(0, tables.size()).anyMatch(index -> findChange(index).isPresent());
  }

  /** Returns the columns of the first table with which its suffix would begin. */
  List<Integer> listLeadingColumns() {
    return keys.isEmpty() ? Stream.ofNullable(column).toList() : keys.getFirst().columns();
  }

  long countInferredKeys() {
    return keys.stream().filter(ForeignKey::isInferred).count();
  }

  /** Returns the number of indexes that begin with a key of this path, and so would be local. */
  long countLocalIndexes() {
    return IntStream.range(0, keys.size())
        .mapToLong(i -> countLocalIndexes(tables.get(i), keys.get(i)))
        .sum();
  }

  /** Omits an index in which {@code key} is unique, since hints replace that. */
  static long countLocalIndexes(TableDescriptor table, ForeignKey key) {
    return table.indexes().stream()
        .filter(
            index ->
                key.columns().contains(index.columns().getFirst())
                    && !key.columns().containsAll(index.columns()))
        .count();
  }

  String describeTarget() {
    return tables.getLast().name()
        + (column == null ? "" : "." + tables.getLast().columns().get(column).name());
  }
}
