package dev.muro.catalog;

import dev.muro.common.Span;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table.
 *
 * @param id the key space of its clustered index. That is column group 0, or in a sliced table a
 *     key-only fragment whose rows have just the key columns and the slice column
 * @param parentKey the foreign key that derives its clustering path; null for a root table
 * @param suffixDepth the number of values in a row's suffix
 * @param indexes the complete indexes; the first is the clustered one
 * @param pendingIndexes indexes that are being filled: writers maintain them, readers ignore them
 */
public record TableDescriptor(
    int id,
    String name,
    List<ColumnDescriptor> columns,
    List<Integer> primaryKey,
    @Nullable ForeignKey parentKey,
    int suffixDepth,
    List<IndexDescriptor> indexes,
    List<IndexDescriptor> pendingIndexes,
    List<ForeignKey> foreignKeys,
    List<CheckConstraint> checks,
    TableLayout layout) {
  public IndexDescriptor getClusteredIndex() {
    return indexes.getFirst();
  }

  /** Returns a unique index of exactly {@code keyColumns}, in any order. */
  public Optional<IndexDescriptor> findUniqueIndex(List<Integer> keyColumns) {
    return indexes.stream()
        .filter(index -> index.unique() && index.columns().size() == keyColumns.size())
        .filter(index -> index.columns().containsAll(keyColumns))
        .findFirst();
  }

  /** Returns the indexes that a writer must maintain. */
  public List<IndexDescriptor> listStoredIndexes() {
    return pendingIndexes.isEmpty()
        ? indexes
        : Stream.concat(indexes.stream(), pendingIndexes.stream()).toList();
  }

  /** Returns the key spaces of all parts and stored indexes. */
  public List<Integer> listKeySpaces() {
    return Stream.concat(
            listStoredIndexes().stream().map(IndexDescriptor::keySpaceId),
            layout.listKeySpaces().stream())
        .distinct()
        .toList();
  }

  /** Returns the keys of all parts and stored indexes. */
  public List<Span> listSpans() {
    return listKeySpaces().stream().map(StorageKeys::createSpan).toList();
  }

  /**
   * Returns whether an online rewrite is in progress. A slice may then hold rows of another slice,
   * which a reader must skip.
   */
  public boolean isBeingRewritten() {
    return !pendingIndexes.isEmpty();
  }

  /** Returns whether a row's suffix is just its primary key. */
  public boolean isKeyedByPrimaryKey() {
    return parentKey == null && getClusteredIndex().columns().equals(primaryKey);
  }

  TableDescriptor withLayout(TableLayout newLayout) {
    return new TableDescriptor(
        id,
        name,
        columns,
        primaryKey,
        parentKey,
        suffixDepth,
        indexes,
        pendingIndexes,
        foreignKeys,
        checks,
        newLayout);
  }

  TableDescriptor withIndexes(List<IndexDescriptor> complete, List<IndexDescriptor> pending) {
    return new TableDescriptor(
        complete.getFirst().keySpaceId(),
        name,
        columns,
        primaryKey,
        parentKey,
        suffixDepth,
        complete,
        pending,
        foreignKeys,
        checks,
        layout);
  }

  TableDescriptor redirectForeignKeys(int oldTableId, int newTableId) {
    UnaryOperator<ForeignKey> redirect =
        key ->
            key.referencedTableId() == oldTableId
                ? new ForeignKey(key.name(), key.columns(), newTableId, key.referencedColumns())
                : key;
    return new TableDescriptor(
        id,
        name,
        columns,
        primaryKey,
        parentKey == null ? null : redirect.apply(parentKey),
        suffixDepth,
        indexes,
        pendingIndexes,
        foreignKeys.stream().map(redirect).toList(),
        checks,
        layout);
  }

  TableDescriptor withConstraints(List<ForeignKey> keys, List<CheckConstraint> newChecks) {
    return new TableDescriptor(
        id,
        name,
        columns,
        primaryKey,
        parentKey,
        suffixDepth,
        indexes,
        pendingIndexes,
        keys,
        // PostgreSQL evaluates checks in the order of their names.
        newChecks.stream().sorted(Comparator.comparing(CheckConstraint::name)).toList(),
        layout);
  }
}
