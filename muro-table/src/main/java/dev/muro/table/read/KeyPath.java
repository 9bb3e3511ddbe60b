package dev.muro.table.read;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.LostParents;
import dev.muro.catalog.TableDescriptor;
import dev.muro.table.OrphanPaths;
import dev.muro.types.KeyCodec;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Tells how to read a range of a child table's index that gives only a part of the parent key.
 *
 * <p>The <em>anchor</em> is the nearest ancestor whose suffix has other columns than its primary
 * key. That key is a prefix of the child's index, and the anchor has a global index on it. An entry
 * of the child is stored under its anchor's suffix, followed by its remaining index columns. So the
 * global index lists the suffixes of a range, in order.
 *
 * @param keyPositions for each value of the anchor's suffix, its position in the primary key, or
 *     {@link #OTHER_COLUMN}
 * @param anchor null if the stored keys begin with the index's columns
 * @param isInferred whether the anchor's children may have {@link OrphanPaths}
 */
public record KeyPath(
    List<Integer> keyPositions, @Nullable TableDescriptor anchor, boolean isInferred) {
  /** The path of an index whose stored keys begin with its columns. */
  public static final KeyPath DIRECT = new KeyPath(List.of(), null, false);

  static final int OTHER_COLUMN = -1;

  /** Returns null if {@code index} has no parent key, or if no index has its order. */
  public static @Nullable KeyPath find(
      Catalog catalog, TableDescriptor table, IndexDescriptor index) {
    // A parent's suffix ascends, whatever the directions of the index's columns.
    if (index.requiredEqualityColumns() == 0
        || index.descending().subList(0, index.requiredEqualityColumns()).contains(true)) {
      return null;
    }
    for (var ancestor = table; ancestor != null; ancestor = catalog.findParent(ancestor)) {
      if (LostParents.hasUnknownSuffixes(ancestor)) {
        return null;
      }
    }
    TableDescriptor child = table;
    TableDescriptor parent = catalog.findParent(child);
    while (parent != null && parent.getClusteredIndex().columns().equals(parent.primaryKey())) {
      child = parent;
      parent = catalog.findParent(child);
    }
    return parent == null ? DIRECT : findThroughAnchor(catalog, parent, child.hasInferredParent());
  }

  private static @Nullable KeyPath findThroughAnchor(
      Catalog catalog, TableDescriptor anchor, boolean isInferred) {
    IndexDescriptor index = anchor.findUniqueIndex(anchor.primaryKey()).orElseThrow();
    if (index.kind() != IndexDescriptor.Kind.GLOBAL
        || !index.isValid()
        || !index.columns().equals(anchor.primaryKey())
        || index.descending().contains(true)) {
      return null;
    }
    int keySize = anchor.primaryKey().size();
    List<Integer> positions =
        KeyCodec.decode(
                OrphanPaths.encodeSuffix(
                    catalog, anchor, LongStream.range(0, keySize).boxed().toList()))
            .stream()
            .map(value -> value instanceof Long position ? position.intValue() : OTHER_COLUMN)
            .toList();
    // Otherwise the orphans of a range are not adjacent.
    boolean isInKeyOrder =
        positions.stream()
            .filter(position -> position != OTHER_COLUMN)
            .toList()
            .equals(IntStream.range(0, keySize).boxed().toList());
    return isInKeyOrder ? new KeyPath(positions, anchor, isInferred) : null;
  }

  /** Returns whether the stored keys begin with the first {@code columnCount} index columns. */
  public boolean beginsWithColumns(int columnCount) {
    return anchor == null || keyPositions.indexOf(OTHER_COLUMN) >= columnCount;
  }

  /** Returns the index of the anchor's primary key. There must be an anchor. */
  public IndexDescriptor getAnchorIndex() {
    TableDescriptor table = Objects.requireNonNull(anchor, "anchor");
    return table.findUniqueIndex(table.primaryKey()).orElseThrow();
  }
}
