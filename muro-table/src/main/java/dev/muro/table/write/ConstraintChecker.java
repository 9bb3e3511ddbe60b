package dev.muro.table.write;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.CheckConstraint;
import dev.muro.catalog.ColumnDescriptor;
import dev.muro.catalog.ConstraintViolationException;
import dev.muro.catalog.ForeignKey;
import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.PendingRewriteException;
import dev.muro.catalog.Rewrites;
import dev.muro.catalog.Shadow;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TablePartition;
import dev.muro.common.Bytes;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.table.IndexExpressions;
import dev.muro.table.IndexKeys;
import dev.muro.table.OrphanPaths;
import dev.muro.table.read.ColumnLocks;
import dev.muro.table.read.IndexRange;
import dev.muro.table.read.TableCursor;
import dev.muro.table.read.TableReader;
import dev.muro.table.read.TableScan;
import dev.muro.types.EvaluationContext;
import dev.muro.types.KeyCodec;
import dev.muro.types.expr.Evaluator;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.ExpressionCompiler;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks NOT NULL, CHECK and foreign key constraints within a transaction. */
public final class ConstraintChecker {
  private final Catalog catalog;
  private final TableReader reader;
  private final EvaluationContext evaluation;
  private final ViolationFactory violations;
  private final IdentityHashMap<CheckConstraint, Evaluator> conditions = new IdentityHashMap<>(2);

  /** Selects the foreign keys of a table that a referential action enforces for removed keys. */
  private BiPredicate<TableDescriptor, ForeignKey> hasAction = (_, _) -> false;

  ConstraintChecker(
      Catalog catalog,
      TableReader reader,
      EvaluationContext evaluation,
      ViolationFactory violations) {
    this.catalog = catalog;
    this.reader = reader;
    this.evaluation = evaluation;
    this.violations = violations;
  }

  void skipRemovedKeyCheck(TableDescriptor source, ForeignKey key) {
    hasAction =
        hasAction.or((table, candidate) -> table.id() == source.id() && candidate.equals(key));
  }

  public void checkValues(TableDescriptor table, List<@Nullable Object[]> rows) {
    // As in PostgreSQL, a row that is inserted into a partition meets its other constraints first.
    checkValues(table, rows, null, TablePartition.findRestriction(table) == null);
  }

  /** Checks the constraints within {@code loadedColumns}, or all if that is null. */
  private void checkValues(
      TableDescriptor table,
      List<@Nullable Object[]> rows,
      @Nullable BitSet loadedColumns,
      boolean routesRows) {
    List<CheckConstraint> checks =
        loadedColumns == null
            ? table.checks()
            : table.checks().stream()
                .filter(check -> check.listColumns().stream().allMatch(loadedColumns::get))
                .toList();
    boolean checksPartition =
        routesRows
            && table.layout().partitioning() != null
            && (loadedColumns == null || loadedColumns.get(table.layout().sliceColumn()));
    for (@Nullable Object[] row : rows) {
      if (checksPartition && !table.layout().hasPartitionFor(row)) {
        throw violations.createMissingPartitionViolation(table, row);
      }
      for (int column = 0; column < table.columns().size(); column++) {
        ColumnDescriptor descriptor = table.columns().get(column);
        if (row[column] == null
            && descriptor.notNull()
            && !descriptor.hidden()
            && (loadedColumns == null || loadedColumns.get(column))) {
          throw violations.createNotNullViolation(table, descriptor, row);
        }
      }
      for (CheckConstraint check : checks) {
        Evaluator condition =
            conditions.computeIfAbsent(check, key -> ExpressionCompiler.compile(key.condition()));
        if (condition.evaluate(row, evaluation) instanceof Boolean result && !result) {
          throw violations.createCheckViolation(table, check, row);
        }
      }
    }
    for (IndexDescriptor index : table.indexes()) {
      if (!index.isPlain()) {
        IndexExpressions.checkDomains(index, rows);
      }
    }
  }

  /**
   * As {@link #checkValues}, for updated rows. An error also shows their columns outside {@code
   * loadedColumns}.
   */
  void checkUpdatedValues(
      TableDescriptor table, List<@Nullable Object[]> rows, @Nullable BitSet loadedColumns) {
    try {
      checkValues(table, rows, loadedColumns, /* routesRows= */ true);
    } catch (ConstraintViolationException violation) {
      if (loadedColumns != null && rows.size() > 1) {
        rows.forEach(
            row -> checkUpdatedValues(table, Collections.singletonList(row), loadedColumns));
      } else if (loadedColumns != null) {
        @Nullable Object[] row = rows.getFirst();
        List<@Nullable Object[]> wholeRows =
            reader
                .scanSuffixes(
                    TableScan.ofWholeRows(table, false), Span.ofKey(IndexKeys.getSuffix(row)))
                .readAllRows();
        wholeRows.forEach(
            whole -> loadedColumns.stream().forEach(column -> whole[column] = row[column]));
        checkValues(table, wholeRows, loadedColumns, /* routesRows= */ true);
      }
      throw violation;
    }
  }

  /** Returns the stored rows that have a unique key of one of {@code oldRows}. */
  List<@Nullable Object[]> findRowsWithSameKeys(
      TableDescriptor table, List<@Nullable Object[]> oldRows) {
    BitSet allColumns = TableScan.ofWholeRows(table, false).projection();
    List<@Nullable Object[]> presentRows = new ArrayList<>();
    for (IndexDescriptor index : table.indexes()) {
      if (index.unique() && index.isPlain()) {
        reader
            .findRows(table, index.columns(), selectKeys(oldRows, index.columns()), allColumns)
            .stream()
            .filter(Objects::nonNull)
            .forEach(presentRows::add);
      }
    }
    return presentRows;
  }

  /**
   * Fails with the first missing key of the first of the new {@code rows} that has one, as
   * PostgreSQL does. The rows need not be stored.
   */
  void checkReferencesByRow(TableDescriptor table, List<@Nullable Object[]> rows) {
    MuroException first = null;
    int endIndex = rows.size();
    for (ForeignKey key : table.foreignKeys()) {
      List<@Nullable Object[]> candidates =
          key.getRules().skipsChecks()
              ? List.of()
              : selectRowsWithKey(rows.subList(0, endIndex), key.columns());
      Set<Bytes> ownKeys =
          key.referencedTableId() == table.id() ? indexByKey(rows, key).keySet() : Set.of();
      List<@Nullable Bytes> suffixes =
          reader.findSuffixes(
              catalog.getTable(key.referencedTableId()),
              key.referencedColumns(),
              selectKeys(candidates, key.columns()));
      for (int index = 0; index < candidates.size(); index++) {
        @Nullable Object[] row = candidates.get(index);
        if (suffixes.get(index) == null && !ownKeys.contains(encodeKey(row, key.columns()))) {
          first = violations.createMissingKeyViolation(table, key, row);
          endIndex = rows.indexOf(row);
          break;
        }
      }
    }
    if (first != null) {
      throw first;
    }
  }

  /** Returns those of {@code rows} whose clustering parent exists or need not. */
  List<@Nullable Object[]> selectRowsWithParent(
      TableDescriptor table, List<@Nullable Object[]> rows) {
    ForeignKey key = table.parentKey();
    if (key == null || reader.mayHaveOrphans(table)) {
      return rows;
    }
    List<@Nullable Bytes> suffixes =
        reader.findSuffixes(
            catalog.getTable(key.referencedTableId()),
            key.referencedColumns(),
            selectKeys(rows, key.columns()));
    return IntStream.range(0, rows.size())
        .filter(index -> suffixes.get(index) != null)
        .mapToObj(rows::get)
        .toList();
  }

  /** Returns the suffix that each of {@code rows} without a NULL in {@code key} references. */
  public List<Bytes> resolveReferences(
      TableDescriptor table, ForeignKey key, List<@Nullable Object[]> rows) {
    return resolveReferences(table, key, rows, key.isInferred());
  }

  /** With {@code allowsOrphans}, a missing row has its orphan suffix. */
  List<Bytes> resolveReferences(
      TableDescriptor table, ForeignKey key, List<@Nullable Object[]> rows, boolean allowsOrphans) {
    TableDescriptor target = catalog.getTable(key.referencedTableId());
    List<List<Object>> keys = selectKeys(rows, key.columns());
    List<Bytes> suffixes = new ArrayList<>();
    for (Bytes suffix : findReferencedSuffixes(target, key, keys)) {
      if (suffix == null && !allowsOrphans) {
        throw violations.createMissingKeyViolation(
            table, key, selectRowsWithKey(rows, key.columns()).get(suffixes.size()));
      }
      suffixes.add(
          suffix != null
              ? suffix
              : OrphanPaths.encodeSuffix(catalog, target, keys.get(suffixes.size())));
    }
    return suffixes;
  }

  /** Locks only the referenced keys, so that updates of other columns do not wait. */
  private List<@Nullable Bytes> findReferencedSuffixes(
      TableDescriptor target, ForeignKey key, List<List<Object>> keys) {
    ColumnLocks earlier = reader.replaceColumnLocks(ColumnLocks.PROJECTIONS);
    try {
      return reader.findSuffixes(target, key.referencedColumns(), keys);
    } finally {
      reader.replaceColumnLocks(earlier);
    }
  }

  /**
   * Returns the foreign keys that only the written shadow of {@code table} has, with the targets'
   * forms that readers use. A key that was dropped with its unique index is omitted.
   */
  public List<ForeignKey> listShadowForeignKeys(TableDescriptor table) {
    Shadow shadow = table.shadow();
    if (shadow == null || !shadow.isWritten()) {
      return List.of();
    }
    return shadow.table().listForeignKeysNotIn(table).stream()
        .map(key -> Rewrites.redirectToReadForm(catalog, key))
        .filter(key -> !table.foreignKeys().contains(key))
        .filter(this::hasUniqueTarget)
        .toList();
  }

  private boolean hasUniqueTarget(ForeignKey key) {
    TableDescriptor target = catalog.getTable(key.referencedTableId());
    return key.referencedColumns().containsAll(target.primaryKey())
        || target.findUniqueIndex(key.referencedColumns()).isPresent();
  }

  /**
   * Checks that no row references a key that {@code oldRows} lose by becoming {@code newRows}, or
   * by a deletion. Without RESTRICT or {@code enforcesRestrictions}, any of {@code presentRows} can
   * take over such a key.
   */
  void checkUnreferenced(
      TableDescriptor table,
      List<@Nullable Object[]> oldRows,
      List<@Nullable Object[]> newRows,
      List<@Nullable Object[]> presentRows,
      boolean enforcesRestrictions) {
    for (Map.Entry<TableDescriptor, ForeignKey> reference : listCheckedReferences(table)) {
      ForeignKey key = reference.getValue();
      Map<Bytes, @Nullable Object[]> removedRows =
          indexByKey(selectRemovedRows(key, oldRows, newRows), key);
      if (!removedRows.isEmpty() && !(enforcesRestrictions && isRestricted(key, newRows))) {
        presentRows.forEach(row -> removedRows.remove(encodeKey(row, key.referencedColumns())));
      }
      if (!removedRows.isEmpty()) {
        checkUnreferenced(reference.getKey(), key, removedRows);
      }
    }
  }

  /** Returns the enabled keys to {@code table} that no action enforces, oldest first. */
  private List<Map.Entry<TableDescriptor, ForeignKey>> listCheckedReferences(
      TableDescriptor table) {
    List<Map.Entry<TableDescriptor, ForeignKey>> references = new ArrayList<>(0);
    for (TableDescriptor source : catalog.tables().values()) {
      List<ForeignKey> keys =
          source.shadow() == null
              ? source.foreignKeys()
              : Stream.concat(source.foreignKeys().stream(), listShadowForeignKeys(source).stream())
                  .toList();
      for (ForeignKey key : keys) {
        if (key.referencedTableId() == table.id()
            && !key.getRules().skipsActions()
            && !hasAction.test(source, key)) {
          references.add(Map.entry(source, key));
        }
      }
    }
    references.sort(Comparator.comparingLong(each -> each.getValue().getRules().creationNumber()));
    return references;
  }

  private void checkUnreferenced(
      TableDescriptor source, ForeignKey key, Map<Bytes, @Nullable Object[]> removedRows) {
    @Nullable Object[] referencedRow = findReferencedRow(source, key, removedRows);
    if (referencedRow != null) {
      MuroException violation = violations.createReferencedKeyViolation(source, key, referencedRow);
      // Whether the action applies depends on the outcome of the rewrite.
      throw source.shadow() != null
              && !source.foreignKeys().contains(key)
              && key.getRules().changesRows()
          ? new PendingRewriteException(source.shadow().rewriteId(), violation)
          : violation;
    }
  }

  private static boolean isRestricted(ForeignKey key, List<@Nullable Object[]> newRows) {
    return newRows.isEmpty() ? key.restrictsDelete() : key.restrictsUpdate();
  }

  /** Returns those of {@code oldRows} that lose a value which {@code key} can reference. */
  private static List<@Nullable Object[]> selectRemovedRows(
      ForeignKey key, List<@Nullable Object[]> oldRows, List<@Nullable Object[]> newRows) {
    return selectRowsWithKey(
        newRows.isEmpty()
            ? oldRows
            : IndexKeys.selectChanged(
                /* oldRows= */ newRows, /* newRows= */ oldRows, key.referencedColumns()),
        key.referencedColumns());
  }

  private static Map<Bytes, @Nullable Object[]> indexByKey(
      List<@Nullable Object[]> rows, ForeignKey key) {
    Map<Bytes, @Nullable Object[]> rowsByKey = new LinkedHashMap<>();
    rows.forEach(row -> rowsByKey.put(encodeKey(row, key.referencedColumns()), row));
    return rowsByKey;
  }

  private @Nullable Object @Nullable [] findReferencedRow(
      TableDescriptor source, ForeignKey key, Map<Bytes, @Nullable Object[]> removedRows) {
    BitSet projection = new BitSet();
    key.columns().forEach(projection::set);
    TableCursor cursor =
        openReferencingRows(
            new TableScan(source, source.getClusteredIndex(), projection, false, false),
            key,
            List.copyOf(removedRows.values()));
    for (var rows = cursor.readNext(1024); rows != null; rows = cursor.readNext(1024)) {
      for (TableCursor.Match match : rows) {
        @Nullable Object[] removedRow = removedRows.get(encodeKey(match.getRow(), key.columns()));
        if (removedRow != null) {
          return removedRow;
        }
      }
    }
    return null;
  }

  /**
   * Returns {@code rows}, or none if {@code table} no longer has any of their dangling references.
   */
  List<@Nullable Object[]> selectCurrentReferences(
      TableDescriptor table, ForeignKey key, List<@Nullable Object[]> rows) {
    // Only a routine can change a row that its statement has written.
    if (!reader.allowsOrphans()) {
      return rows;
    }
    TableDescriptor target = catalog.getTable(key.referencedTableId());
    List<List<Object>> keys = selectKeys(rows, key.columns());
    List<@Nullable Bytes> suffixes = reader.findSuffixes(target, key.referencedColumns(), keys);
    List<@Nullable Object[]> missingRows = new ArrayList<>();
    for (int position = 0; position < keys.size(); position++) {
      if (suffixes.get(position) == null) {
        missingRows.add(createKeyRow(target, key.referencedColumns(), keys.get(position)));
      }
    }
    Map<Bytes, @Nullable Object[]> missingByKey = indexByKey(missingRows, key);
    return missingRows.isEmpty() || findReferencedRow(table, key, missingByKey) == null
        ? List.of()
        : rows;
  }

  /** Opens a superset of the rows of {@code scan} that reference one of {@code targetRows}. */
  private TableCursor openReferencingRows(
      TableScan scan, ForeignKey key, List<@Nullable Object[]> targetRows) {
    List<List<Object>> values = selectKeys(targetRows, key.referencedColumns());
    if (!key.hasSameReference(scan.table().parentKey()) || reader.allowsOrphans()) {
      return seekReferencingRows(scan, key, values);
    }
    Set<Span> spans = new LinkedHashSet<>();
    targetRows.forEach(row -> spans.add(IndexKeys.getDescendantSuffixes(row)));
    TableDescriptor target = catalog.getTable(key.referencedTableId());
    if (scan.table().hasInferredParent() && !target.isKeyedByPrimaryKey()) {
      // Before a repeated check, the rows have become orphans or moved to their key's new row.
      values.forEach(
          value -> spans.add(Span.ofPrefix(OrphanPaths.encodeSuffix(catalog, target, value))));
      reader.findSuffixes(target, key.referencedColumns(), values).stream()
          .filter(Objects::nonNull)
          .forEach(suffix -> spans.add(Span.ofPrefix(suffix)));
    }
    return reader.scanSuffixes(scan, List.copyOf(spans));
  }

  /**
   * Opens a superset of the rows of {@code scan} that have one of {@code values} in {@code key}.
   */
  TableCursor seekReferencingRows(TableScan scan, ForeignKey key, List<List<Object>> values) {
    TableDescriptor source = scan.table();
    if (key.hasSameReference(source.parentKey())) {
      return reader.seek(scan, values.stream().map(IndexRange::of).toList());
    }
    List<Expression> nonNullConditions =
        key.columns().stream()
            .map(
                column ->
                    new Expression.ColumnReference(column, source.columns().get(column).type()))
            .<Expression>map(column -> new Expression.Not(new Expression.IsNull(column)))
            .toList();
    for (IndexDescriptor index : source.indexes()) {
      List<Integer> positions =
          index.columns().stream()
              .takeWhile(key.columns()::contains)
              .map(key.columns()::indexOf)
              .toList();
      // Other indexes are reached through the parent row, which this statement may have moved.
      if (index.requiredEqualityColumns() == 0
          && positions.size() == key.columns().size()
          && index.hasAllRowsOf(nonNullConditions)) {
        return reader.seek(
            new TableScan(source, index, scan.projection(), false, scan.forUpdate()),
            values.stream()
                .map(value -> IndexRange.of(positions.stream().map(value::get).toList()))
                .toList());
      }
    }
    return reader.scanSuffixes(scan, StorageKeys.ALL_SUFFIXES);
  }

  private static List<@Nullable Object[]> selectRowsWithKey(
      List<@Nullable Object[]> rows, List<Integer> columns) {
    return rows.stream()
        .filter(row -> !IndexKeys.selectValues(row, columns).contains(null))
        .toList();
  }

  /** Returns a row of {@code table} that has only {@code values}, in {@code columns}. */
  public static @Nullable Object[] createKeyRow(
      TableDescriptor table, List<Integer> columns, List<Object> values) {
    @Nullable Object[] row = new Object[table.columns().size()];
    for (int index = 0; index < columns.size(); index++) {
      row[columns.get(index)] = values.get(index);
    }
    return row;
  }

  public static Bytes encodeKey(@Nullable Object[] row, List<Integer> columns) {
    return KeyCodec.encode(IndexKeys.selectValues(row, columns).toArray());
  }

  public static List<List<Object>> selectKeys(
      List<@Nullable Object[]> rows, List<Integer> columns) {
    List<List<Object>> keys = new ArrayList<>(rows.size());
    for (@Nullable Object[] row : rows) {
      List<Object> values = IndexKeys.selectValues(row, columns);
      if (!values.contains(null)) {
        keys.add(values);
      }
    }
    return keys;
  }
}
