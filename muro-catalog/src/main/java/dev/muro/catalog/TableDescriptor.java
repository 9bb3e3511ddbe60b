package dev.muro.catalog;

import dev.muro.common.CachedEncoding;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.types.SqlType;
import dev.muro.types.expr.Expression;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table.
 *
 * @param id the key space of its clustered index. That is column group 0, or in a sliced table the
 *     key directory, whose entries have just the key columns and the slice column
 * @param parentKey the foreign key that derives its clustering path; null for a root table. An
 *     inferred one is not among {@code foreignKeys}
 * @param suffixDepth the number of values in a row's suffix
 * @param indexes the first is the clustered one
 * @param shadow its other form during an online rewrite, which readers ignore
 */
@CachedEncoding
public record TableDescriptor(
    int id,
    String name,
    List<ColumnDescriptor> columns,
    List<Integer> primaryKey,
    @Nullable ForeignKey parentKey,
    int suffixDepth,
    List<IndexDescriptor> indexes,
    List<ForeignKey> foreignKeys,
    List<CheckConstraint> checks,
    TableLayout layout,
    @Nullable Shadow shadow) {

  /** Copies the lists that every statement reads, since a decoded list has more indirections. */
  public TableDescriptor {
    columns = List.copyOf(columns);
    primaryKey = List.copyOf(primaryKey);
    indexes = List.copyOf(indexes);
    checks = List.copyOf(checks);
  }

  public IndexDescriptor getClusteredIndex() {
    return indexes.getFirst();
  }

  /** Returns the index of the visible column {@code columnName}, or fails with 42703. */
  public int getColumnIndex(String columnName) {
    for (int index = 0; index < columns.size(); index++) {
      if (columns.get(index).name().equals(columnName) && !columns.get(index).hidden()) {
        return index;
      }
    }
    throw new MuroException(
        SqlState.UNDEFINED_COLUMN,
        "column \"" + columnName + "\" of relation \"" + name + "\" does not exist");
  }

  /** Returns the highest {@code attnum} among the columns up to {@code columnIndex}, inclusive. */
  public int computeColumnNumber(int columnIndex) {
    return (int)
        columns.stream().limit(columnIndex + 1L).filter(ColumnDescriptor::hasColumnNumber).count();
  }

  /** Returns the name of each column, which is empty for a hidden one. */
  public List<String> listColumnNames() {
    return columns.stream().map(column -> column.hidden() ? "" : column.name()).toList();
  }

  public List<String> listConstraintNames() {
    return Stream.of(
            foreignKeys.stream().map(ForeignKey::name),
            checks.stream().map(CheckConstraint::name),
            indexes.stream().filter(IndexDescriptor::constraint).map(IndexDescriptor::name))
        .flatMap(names -> names)
        .toList();
  }

  boolean containsName(String relationName) {
    return name.equals(relationName)
        || indexes.stream().anyMatch(index -> index.name().equals(relationName));
  }

  boolean hasSameNames(TableDescriptor other) {
    return name.equals(other.name) && listColumnNames().equals(other.listColumnNames());
  }

  /** Returns a unique index of exactly {@code keyColumns}, in any order. */
  public Optional<IndexDescriptor> findUniqueIndex(List<Integer> keyColumns) {
    return findUniqueIndex(indexes, keyColumns);
  }

  private static Optional<IndexDescriptor> findUniqueIndex(
      List<IndexDescriptor> candidates, List<Integer> keyColumns) {
    for (IndexDescriptor index : candidates) {
      if (index.unique()
          && index.isPlain()
          && index.columns().size() == keyColumns.size()
          && index.columns().containsAll(keyColumns)) {
        return Optional.of(index);
      }
    }
    return Optional.empty();
  }

  /**
   * As {@link #findUniqueIndex}, without an index that only the present clustering path provides.
   */
  Optional<IndexDescriptor> findDeclaredKey(List<Integer> keyColumns) {
    return getClusteredIndex().columns().size() == primaryKey.size()
        ? findUniqueIndex(keyColumns)
        : findUniqueIndex(indexes.subList(1, indexes.size()), keyColumns);
  }

  /** Returns the indexes of the table and of its shadow. */
  public List<IndexDescriptor> listStoredIndexes() {
    return shadow == null
        ? indexes
        : Stream.concat(indexes.stream(), shadow.table().indexes.stream()).distinct().toList();
  }

  /**
   * Returns whether this table lacks the declared key that {@code key} references in {@code
   * earlier}.
   */
  boolean hasLostKey(TableDescriptor earlier, ForeignKey key) {
    return findDeclaredKey(key.referencedColumns()).isEmpty()
        && (earlier.findDeclaredKey(key.referencedColumns()).isPresent()
            || key.referencedColumns().stream().anyMatch(column -> columns.get(column).hidden()));
  }

  /** Returns the key spaces of all indexes and parts, without those of the shadow. */
  public List<Integer> listKeySpaces() {
    return Stream.concat(
            indexes.stream().map(IndexDescriptor::keySpaceId),
            layout.slices().stream().flatMap(slice -> slice.listKeySpaces().stream()))
        .distinct()
        .toList();
  }

  /** Returns the key space of {@code index}, and those that hold its keys in whole slices. */
  public List<Integer> listKeySpaces(IndexDescriptor index) {
    Set<Integer> keySpaceIds = new LinkedHashSet<>(List.of(index.keySpaceId()));
    for (int slice = 0; layout.hasWholeSlices() && slice < layout.slices().size(); slice++) {
      keySpaceIds.add(
          index.kind() == IndexDescriptor.Kind.CLUSTERED
              ? layout.getKeySpaceId(slice, 0)
              : layout.getIndexKeySpaceId(slice, index));
    }
    keySpaceIds.remove(TableLayout.NOT_STORED);
    return List.copyOf(keySpaceIds);
  }

  /** Returns whether {@link #listKeySpaces()} contains {@code keySpaceId}. */
  public boolean usesKeySpace(int keySpaceId) {
    return withShadow(null).usesAnyKeySpace(Set.of(keySpaceId));
  }

  /** Returns whether the table or its shadow has one of {@code keySpaceIds}. */
  boolean usesAnyKeySpace(Set<Integer> keySpaceIds) {
    for (IndexDescriptor index : indexes) {
      if (keySpaceIds.contains(index.keySpaceId())) {
        return true;
      }
    }
    for (TableLayout.Slice slice : layout.slices()) {
      if (!Collections.disjoint(keySpaceIds, slice.listKeySpaces())) {
        return true;
      }
    }
    return shadow != null && shadow.table().usesAnyKeySpace(keySpaceIds);
  }

  /** Returns all keys of the table and of its shadow. */
  public List<Span> listSpans() {
    return Stream.concat(
            listKeySpaces().stream().map(StorageKeys::createSpan),
            shadow == null ? Stream.empty() : shadow.table().listSpans().stream())
        .distinct()
        .toList();
  }

  /**
   * Returns whether an online rewrite is in progress. A slice may then hold rows of another slice,
   * which a reader must skip.
   */
  public boolean isBeingRewritten() {
    return shadow != null;
  }

  /** Returns whether its path derives from a key that no constraint enforces. */
  public boolean hasInferredParent() {
    return parentKey != null && parentKey.isInferred();
  }

  /** Returns whether a row's suffix is just its primary key. */
  public boolean isKeyedByPrimaryKey() {
    return parentKey == null && getClusteredIndex().columns().equals(primaryKey);
  }

  /** Returns the number of values that its parent's suffix contributes to a row's suffix. */
  public int getParentDepth() {
    IndexDescriptor clustered = getClusteredIndex();
    return suffixDepth - clustered.columns().size() + clustered.requiredEqualityColumns();
  }

  /** Returns the columns that are being added with a default, which older rows still lack. */
  public List<Integer> listUnfilledColumns() {
    if (shadow == null || shadow.mode() != Shadow.Mode.FILLED) {
      return List.of();
    }
    TableDescriptor form = shadow.table();
    return IntStream.range(0, columns.size())
        .filter(
            column -> columns.get(column).hidden() && columns.get(column).defaultValue() != null)
        .filter(column -> !form.columns.get(column).hidden() || form.primaryKey.contains(column))
        .boxed()
        .toList();
  }

  /** Returns the columns whose values no transaction needs. During a rewrite, that is unknown. */
  public List<Integer> listDroppedColumns() {
    List<Integer> dropped = new ArrayList<>(0);
    for (int column = 0; shadow == null && column < columns.size(); column++) {
      if (columns.get(column).hidden()
          && !columns.get(column).notNull()
          && !primaryKey.contains(column)) {
        dropped.add(column);
      }
    }
    return dropped;
  }

  /** Returns whether the primary key is a hidden column that inserts must generate. */
  public boolean hasGeneratedKey() {
    return columns.get(primaryKey.getFirst()).hidden();
  }

  /**
   * Returns the columns that are valid in the key space {@code keySpaceId}, of which it may have
   * none.
   */
  public List<Integer> listStoredColumns(int keySpaceId) {
    if (layout.isSliced() && keySpaceId == id) {
      return Stream.concat(getClusteredIndex().columns().stream(), Stream.of(layout.sliceColumn()))
          .distinct()
          .toList();
    }
    for (TableLayout.Slice slice : layout.slices()) {
      if (slice.keySpaceIds().contains(keySpaceId)) {
        return layout.columnGroups().get(slice.keySpaceIds().indexOf(keySpaceId));
      }
    }
    return List.of();
  }

  /**
   * Returns whether an update that reads and assigns only {@code usedColumns}, and assigns no key,
   * changes nothing but the row's entry in the clustered index of each form.
   */
  public boolean isUpdatableInPlace(BitSet usedColumns) {
    return !layout.isSliced()
        && layout.listGroups(usedColumns).size() == 1
        && (shadow == null
            || shadow.mode() == Shadow.Mode.UNMAINTAINED
            || (shadow.table().primaryKey.equals(primaryKey)
                && shadow.table().isUpdatableInPlace(usedColumns)
                && !shadow.findChangedColumns(this).intersects(usedColumns)));
  }

  /**
   * Returns the columns that an update must read: whole column groups, with all that its indexes
   * and constraints need.
   *
   * @param referenced the columns of its new values and of RETURNING
   */
  public BitSet computeUpdateColumns(Set<Integer> assigned, BitSet referenced) {
    BitSet needed = (BitSet) referenced.clone();
    assigned.forEach(needed::set);
    if (shadow != null
        || assigned.contains(layout.sliceColumn())
        || !Collections.disjoint(assigned, getClusteredIndex().columns())) {
      needed.set(0, columns.size());
    }
    // A second update of a row checks these keys.
    listKeysWithOrphans().forEach(key -> key.columns().forEach(needed::set));
    // The NULLs of unread columns would give rows the wrong entries in these indexes.
    indexes.stream()
        .filter(index -> !index.isPlain())
        .forEach(index -> index.listReadColumns().forEach(needed::set));
    Stream.of(
            indexes.stream().map(IndexDescriptor::listReadColumns),
            foreignKeys.stream().map(ForeignKey::columns),
            checks.stream().map(CheckConstraint::listColumns))
        .flatMap(stream -> stream)
        .filter(related -> !Collections.disjoint(related, assigned))
        .forEach(related -> related.forEach(needed::set));
    BitSet result = new BitSet();
    layout
        .listGroups(needed)
        .forEach(group -> layout.columnGroups().get(group).forEach(result::set));
    return result;
  }

  /** Maps the types of all columns, and all expressions of defaults, indexes and checks. */
  TableDescriptor mapDefinitions(
      UnaryOperator<SqlType> typeMapper, UnaryOperator<Expression> mapper) {
    List<ColumnDescriptor> newColumns =
        columns.stream()
            .map(
                column ->
                    new ColumnDescriptor(
                        column.name(),
                        typeMapper.apply(column.type()),
                        column.notNull(),
                        column.defaultValue() == null ? null : mapper.apply(column.defaultValue()),
                        column.hidden()))
            .toList();
    return withColumns(name, newColumns)
        .withIndexes(indexes.stream().map(index -> index.mapExpressions(mapper)).toList())
        .withConstraints(
            foreignKeys,
            checks.stream()
                .map(
                    check ->
                        new CheckConstraint(
                            check.name(), mapper.apply(check.condition()), check.isNotValid()))
                .toList());
  }

  TableDescriptor withIndexes(List<IndexDescriptor> newIndexes) {
    return withStorage(newIndexes, layout);
  }

  TableDescriptor withStorage(List<IndexDescriptor> newIndexes, TableLayout newLayout) {
    return new TableDescriptor(
        newIndexes.getFirst().keySpaceId(),
        name,
        columns,
        primaryKey,
        parentKey,
        suffixDepth,
        List.copyOf(newIndexes),
        foreignKeys,
        checks,
        newLayout.retainIndexes(newIndexes),
        shadow);
  }

  /** Columns beyond the present ones join column group 0. */
  TableDescriptor withColumns(String newName, List<ColumnDescriptor> newColumns) {
    List<List<Integer>> groups = new ArrayList<>(layout.columnGroups());
    groups.set(
        0,
        Stream.concat(
                groups.getFirst().stream(),
                IntStream.range(columns.size(), newColumns.size()).boxed())
            .toList());
    TableLayout newLayout =
        new TableLayout(
            List.copyOf(groups),
            layout.sliceColumn(),
            layout.slices(),
            layout.mayHaveStaleKeys(),
            layout.partitioning());
    return new TableDescriptor(
        id,
        newName,
        List.copyOf(newColumns),
        primaryKey,
        parentKey,
        suffixDepth,
        indexes,
        foreignKeys,
        checks,
        newLayout,
        shadow);
  }

  public TableDescriptor withShadow(@Nullable Shadow newShadow) {
    return new TableDescriptor(
        id,
        name,
        columns,
        primaryKey,
        parentKey,
        suffixDepth,
        indexes,
        foreignKeys,
        checks,
        layout,
        newShadow);
  }

  /**
   * Replaces each referenced table identifier that is a key of {@code newIds}, in the shadow too.
   */
  TableDescriptor redirectForeignKeys(Map<Integer, Integer> newIds) {
    boolean mayChange = shadow != null || (parentKey != null && isRedirected(parentKey, newIds));
    for (ForeignKey key : foreignKeys) {
      mayChange |= isRedirected(key, newIds);
    }
    if (!mayChange) {
      // The same instance compares at once, and its encoding is cached.
      return this;
    }
    return mapForeignKeys(
        key ->
            key.withTarget(newIds.getOrDefault(key.referencedTableId(), key.referencedTableId())));
  }

  private static boolean isRedirected(ForeignKey key, Map<Integer, Integer> newIds) {
    Integer newId = newIds.get(key.referencedTableId());
    return newId != null && newId != key.referencedTableId();
  }

  /** Maps the foreign keys and the parent key, in the shadow too. */
  TableDescriptor mapForeignKeys(UnaryOperator<ForeignKey> redirect) {
    return new TableDescriptor(
        id,
        name,
        columns,
        primaryKey,
        parentKey == null ? null : redirect.apply(parentKey),
        suffixDepth,
        indexes,
        foreignKeys.stream().map(redirect).toList(),
        checks,
        layout,
        shadow == null ? null : shadow.withTable(shadow.table().mapForeignKeys(redirect)));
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
        List.copyOf(keys),
        // PostgreSQL evaluates checks in the order of their names.
        newChecks.stream().sorted(Comparator.comparing(CheckConstraint::name)).toList(),
        layout,
        shadow);
  }

  /** Returns this form with only the checks that {@code other}, another form, does not have. */
  public TableDescriptor withoutChecksOf(TableDescriptor other) {
    return withConstraints(
        foreignKeys,
        checks.stream()
            .filter(
                check ->
                    !other.checks.contains(check)
                        && !other.checks.contains(StoredRows.adaptCheck(check, this, other)))
            .toList());
  }

  /** Returns the foreign keys that {@code other}, another form of this table, does not have. */
  public List<ForeignKey> listForeignKeysNotIn(TableDescriptor other) {
    return foreignKeys.stream()
        .filter(
            key ->
                !other.foreignKeys.contains(
                    key.referencedTableId() == id ? key.withTarget(other.id) : key))
        .toList();
  }

  /** Returns whether a foreign key references this table itself. */
  public boolean isSelfReferencing() {
    for (ForeignKey key : foreignKeys) {
      if (key.referencedTableId() == id()) {
        return true;
      }
    }
    return false;
  }

  /** Returns the foreign keys that stored rows may violate. */
  public List<ForeignKey> listKeysWithOrphans() {
    List<ForeignKey> keys = List.of();
    for (ForeignKey key : foreignKeys) {
      if (key.getRules().mayHaveOrphans()) {
        keys = Stream.concat(keys.stream(), Stream.of(key)).toList();
      }
    }
    return keys;
  }
}
