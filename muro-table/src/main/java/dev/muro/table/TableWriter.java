package dev.muro.table;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ConstraintViolationException;
import dev.muro.catalog.ForeignKey;
import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.common.BytesWriter;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.txn.api.KeyValue;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadRequest;
import dev.muro.types.EvaluationContext;
import dev.muro.types.RowCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Writes the rows of one statement with their index entries, and checks their constraints. After a
 * failure the transaction must be rolled back. Old rows must be complete and exclusively locked.
 */
public final class TableWriter {
  /** Readers hold a few copies of a row outside their memory accounts, in a small heap. */
  static final int MAX_ROW_BYTES = 4 << 20;

  /** Keys are also held in lock tables, hints and group boundaries. */
  private static final int MAX_KEY_BYTES = 16 << 10;

  private final Catalog catalog;
  private final KvTransaction transaction;
  private final TableReader reader;
  private final ConstraintChecker checker;
  private final ViolationFactory violations;
  private final DeferredChecks deferredChecks;

  /** Creates a writer. A deferred check fails the commit with {@code ConditionFailedException}. */
  public TableWriter(
      Catalog catalog,
      KvTransaction transaction,
      KeyHints hints,
      EvaluationContext evaluation,
      DeferredChecks deferredChecks) {
    this.catalog = catalog;
    this.transaction = transaction;
    this.reader = new TableReader(catalog, transaction, hints);
    this.violations = new ViolationFactory(catalog, evaluation.getTimeZone());
    this.checker = new ConstraintChecker(catalog, reader, evaluation, violations);
    this.deferredChecks = deferredChecks;
  }

  /** Returns the 23505 error for the duplicate storage key {@code key}. */
  public MuroException createUniqueViolation(Bytes key) {
    return violations.createUniqueViolation(key);
  }

  /** Checks NOT NULL and CHECK constraints early, for a caller that must name the failing row. */
  public void checkRow(TableDescriptor table, @Nullable Object[] row) {
    checker.checkValues(table, Collections.singletonList(row));
  }

  /** Inserts {@code rows}, and fills in their generated column and their storage key. */
  public void insertRows(TableDescriptor table, List<@Nullable Object[]> rows) {
    if (table.columns().getLast().hidden()) {
      rows.forEach(row -> row[table.columns().size() - 1] = UUID.randomUUID());
    }
    checker.checkValues(table, rows);
    try {
      assignStorageKeys(table, rows);
    } catch (ConstraintViolationException missingParent) {
      checkConstraintsBeforeParentKey(table, rows);
      throw missingParent;
    }
    replaceEntries(table, List.of(), rows);
    for (ForeignKey key : table.foreignKeys()) {
      if (!key.equals(table.parentKey())) {
        resolveReferences(table, key, rows);
      }
    }
  }

  /** Replaces each of {@code oldRows} with the corresponding one of {@code newRows}. */
  public void updateRows(
      TableDescriptor table, List<@Nullable Object[]> oldRows, List<@Nullable Object[]> newRows) {
    checker.checkValues(table, newRows);
    assignStorageKeys(table, selectChanged(oldRows, newRows, table.getClusteredIndex().columns()));
    replaceEntries(table, oldRows, newRows);
    for (ForeignKey key : table.foreignKeys()) {
      if (!key.equals(table.parentKey())) {
        resolveReferences(table, key, selectChanged(oldRows, newRows, key.columns()));
      }
    }
    checker.checkUnreferenced(table, oldRows, newRows);
    moveChildren(table, oldRows, newRows);
  }

  /**
   * Copies all rows of {@code source} into {@code target}, which lacks only its generated column.
   */
  public void copyRows(TableDescriptor source, TableDescriptor target, Runnable cancellationCheck) {
    visitRows(
        source,
        sourceRows -> {
          cancellationCheck.run();
          List<@Nullable Object[]> rows = new ArrayList<>();
          sourceRows.forEach(row -> rows.add(Arrays.copyOf(row, target.columns().size() + 1)));
          checker.checkValues(target, rows);
          assignStorageKeys(target, rows);
          replaceEntries(target, List.of(), rows);
        });
  }

  /** Checks all rows of {@code table} against its checks and foreign keys, and share-locks them. */
  public void validateRows(TableDescriptor table, Runnable cancellationCheck) {
    visitRows(
        table,
        rows -> {
          cancellationCheck.run();
          checker.checkValues(table, rows);
          table.foreignKeys().forEach(key -> checker.resolveReferences(table, key, rows));
        });
  }

  private void visitRows(TableDescriptor table, Consumer<List<@Nullable Object[]>> batchVisitor) {
    TableCursor cursor =
        reader.scanSuffixes(createFullScan(table, false), StorageKeys.ALL_SUFFIXES);
    for (var rows = cursor.readNext(8192); rows != null; rows = cursor.readNext(8192)) {
      batchVisitor.accept(rows.stream().map(TableCursor.Match::getRow).toList());
    }
  }

  private static TableScan createFullScan(TableDescriptor table, boolean forUpdate) {
    BitSet allColumns = new BitSet();
    allColumns.set(0, table.columns().size());
    return new TableScan(table, table.getClusteredIndex(), allColumns, false, forUpdate);
  }

  /** Deletes {@code rows}. */
  public void deleteRows(TableDescriptor table, List<@Nullable Object[]> rows) {
    replaceEntries(table, rows, List.of());
    checker.checkUnreferenced(table, rows, List.of());
  }

  /**
   * Writes the entries of the pending {@code index} for about {@code rowCount} rows from {@code
   * startSuffix} on. Concurrent writers may have written some of them already.
   *
   * @return the suffix at which to continue, or null after the table's last row
   */
  public @Nullable Bytes fillIndex(
      TableDescriptor table, IndexDescriptor index, Bytes startSuffix, int rowCount) {
    BitSet projection = new BitSet();
    index.columns().forEach(projection::set);
    table.primaryKey().forEach(projection::set);
    TableCursor cursor =
        reader.scanSuffixes(
            new TableScan(table, table.getClusteredIndex(), projection, false, false),
            new Span(startSuffix, StorageKeys.ALL_SUFFIXES.end()));
    List<TableCursor.Match> matches = List.of();
    while (matches.isEmpty()) {
      matches = cursor.readNext(rowCount);
      if (matches == null) {
        return null;
      }
    }
    List<@Nullable Object[]> rows = matches.stream().map(TableCursor.Match::getRow).toList();
    Map<Bytes, Bytes> entries = encodeEntries(table, index, rows);
    if (index.unique()) {
      checkUnique(entries, entry -> entry.value().equals(entries.get(entry.key())));
    }
    entries.forEach(transaction::put);
    return StorageKeys.getSuffix(IndexKeys.getStorageKey(rows.getLast())).successor();
  }

  /**
   * Fails with the violation that PostgreSQL would report ahead of a missing parent row, if any.
   */
  private void checkConstraintsBeforeParentKey(
      TableDescriptor table, List<@Nullable Object[]> rows) {
    for (IndexDescriptor index : table.indexes()) {
      if (index.unique() && index.kind() == IndexDescriptor.Kind.GLOBAL) {
        Map<Bytes, Bytes> entries = new LinkedHashMap<>();
        rows.forEach(
            row -> entries.put(IndexKeys.encodeEntry(table, index, Bytes.EMPTY, row), Bytes.EMPTY));
        checkUnique(entries, _ -> false);
      }
    }
    table.foreignKeys().stream()
        .takeWhile(key -> !key.equals(table.parentKey()))
        .filter(key -> key.referencedTableId() != table.id())
        .forEach(key -> checker.resolveReferences(table, key, rows));
  }

  /** Returns the suffix that each of {@code rows} without a NULL in {@code key} references. */
  private List<Bytes> resolveReferences(
      TableDescriptor table, ForeignKey key, List<@Nullable Object[]> rows) {
    List<Bytes> predictedKeys = predictReferences(key, rows);
    if (predictedKeys != null && deferredChecks == DeferredChecks.ALL) {
      predictedKeys.forEach(transaction::requirePresent);
    } else if (predictedKeys == null || !Futures.await(transaction.lockPresence(predictedKeys))) {
      // This share-locks the values of the referenced rows too, and so waits for their updates.
      return checker.resolveReferences(table, key, rows);
    }
    return predictedKeys.stream().map(StorageKeys::getSuffix).toList();
  }

  /** Returns the probable keys of the referenced rows, or null unless all are predicted. */
  private @Nullable List<Bytes> predictReferences(ForeignKey key, List<@Nullable Object[]> rows) {
    TableDescriptor target = catalog.getTable(key.referencedTableId());
    if (deferredChecks == DeferredChecks.UNIQUE_KEYS
        || !key.referencedColumns().equals(target.primaryKey())) {
      return null;
    }
    KeyPredictor predictor = new KeyPredictor(catalog, reader.getHints());
    List<Bytes> keys = new ArrayList<>(rows.size());
    for (List<Object> values : ConstraintChecker.selectKeys(rows, key.columns())) {
      Bytes predicted = predictor.predictKey(target, values);
      if (predicted == null) {
        return null;
      }
      keys.add(predicted);
    }
    return keys;
  }

  private void assignStorageKeys(TableDescriptor table, List<@Nullable Object[]> rows) {
    List<Bytes> parentSuffixes =
        table.parentKey() == null || rows.isEmpty()
            ? Collections.nCopies(rows.size(), Bytes.EMPTY)
            : resolveReferences(table, table.parentKey(), rows);
    for (int position = 0; position < rows.size(); position++) {
      @Nullable Object[] row = rows.get(position);
      row[row.length - 1] =
          IndexKeys.encodeEntry(
              table, table.getClusteredIndex(), parentSuffixes.get(position), row);
    }
  }

  private void replaceEntries(
      TableDescriptor table, List<@Nullable Object[]> oldRows, List<@Nullable Object[]> newRows) {
    Map<Bytes, Bytes> newUniqueEntries = new LinkedHashMap<>();
    for (IndexDescriptor index : table.listStoredIndexes()) {
      if (index.unique() && table.pendingIndexes().contains(index)) {
        newUniqueEntries.putAll(deletePendingEntries(table, index, oldRows, newRows));
        continue;
      }
      Map<Bytes, Bytes> oldEntries = encodeEntries(table, index, oldRows);
      for (Map.Entry<Bytes, Bytes> entry : encodeEntries(table, index, newRows).entrySet()) {
        Bytes oldValue = oldEntries.remove(entry.getKey());
        if (oldValue == null && index.unique()) {
          newUniqueEntries.put(entry.getKey(), entry.getValue());
        } else if (!entry.getValue().equals(oldValue)) {
          transaction.put(entry.getKey(), entry.getValue());
        }
      }
      oldEntries.keySet().forEach(transaction::delete);
    }
    putUniqueEntries(newUniqueEntries);
  }

  /**
   * Deletes the entries of {@code oldRows} in the pending unique {@code index} that {@code newRows}
   * change, and returns the entries to add. Until the backfill has passed them, rows can share a
   * key, so a stored entry is deleted only if it refers to the old row.
   */
  private Map<Bytes, Bytes> deletePendingEntries(
      TableDescriptor table,
      IndexDescriptor index,
      List<@Nullable Object[]> oldRows,
      List<@Nullable Object[]> newRows) {
    Set<KeyValue> oldEntries = new LinkedHashSet<>();
    oldRows.forEach(row -> oldEntries.add(encodeEntry(table, index, row)));
    List<@Nullable Object[]> changedRows = new ArrayList<>();
    for (@Nullable Object[] row : newRows) {
      if (!oldEntries.remove(encodeEntry(table, index, row))) {
        changedRows.add(row);
      }
    }
    for (KeyValue stored : lockEntries(oldEntries.stream().map(KeyValue::key).toList())) {
      if (oldEntries.contains(stored)) {
        transaction.delete(stored.key());
      }
    }
    return encodeEntries(table, index, changedRows);
  }

  private void putUniqueEntries(Map<Bytes, Bytes> entries) {
    if (deferredChecks != DeferredChecks.NONE) {
      entries.forEach(transaction::putIfAbsent);
      return;
    }
    checkUnique(entries, _ -> false);
    entries.forEach(transaction::put);
  }

  /** Locks the keys of {@code entries}, and fails on a stored one that is not {@code allowed}. */
  private void checkUnique(Map<Bytes, Bytes> entries, Predicate<KeyValue> allowed) {
    for (KeyValue stored : lockEntries(entries.keySet())) {
      if (!allowed.test(stored)) {
        throw createUniqueViolation(stored.key());
      }
    }
  }

  /** Locks {@code keys} exclusively, and returns the entries that exist. */
  private List<KeyValue> lockEntries(Collection<Bytes> keys) {
    List<ReadRequest> requests = keys.stream().<ReadRequest>map(ReadRequest.Get::new).toList();
    return reader.read(requests, true).stream().flatMap(result -> result.rows().stream()).toList();
  }

  private Map<Bytes, Bytes> encodeEntries(
      TableDescriptor table, IndexDescriptor index, List<@Nullable Object[]> rows) {
    Map<Bytes, Bytes> entries = new LinkedHashMap<>();
    for (@Nullable Object[] row : rows) {
      KeyValue entry = encodeEntry(table, index, row);
      if (entries.put(entry.key(), entry.value()) != null) {
        throw createUniqueViolation(entry.key());
      }
    }
    return entries;
  }

  private KeyValue encodeEntry(
      TableDescriptor table, IndexDescriptor index, @Nullable Object[] row) {
    Bytes rowKey = IndexKeys.getStorageKey(row);
    if (index.kind() == IndexDescriptor.Kind.CLUSTERED) {
      BytesWriter writer = new BytesWriter();
      RowCodec.writeRow(writer, row, row.length - 1);
      return checkSize(index, new KeyValue(rowKey, writer.toBytes()));
    }
    TableDescriptor parent = catalog.findParent(table);
    Bytes suffix = StorageKeys.getSuffix(rowKey);
    Bytes parentSuffix =
        StorageKeys.truncateSuffix(suffix, parent == null ? 0 : parent.suffixDepth());
    return checkSize(
        index, new KeyValue(IndexKeys.encodeEntry(table, index, parentSuffix, row), suffix));
  }

  /** Moves the children of each row whose suffix changed under the new suffix of their parent. */
  private void moveChildren(
      TableDescriptor table, List<@Nullable Object[]> oldRows, List<@Nullable Object[]> newRows) {
    List<Span> oldSpans = new ArrayList<>();
    for (int position = 0; position < oldRows.size(); position++) {
      Bytes oldKey = IndexKeys.getStorageKey(oldRows.get(position));
      if (!oldKey.equals(IndexKeys.getStorageKey(newRows.get(position)))) {
        oldSpans.add(IndexKeys.getDescendantSuffixes(oldRows.get(position)));
      }
    }
    if (oldSpans.isEmpty()) {
      return;
    }
    for (TableDescriptor child : catalog.listChildren(table)) {

      List<@Nullable Object[]> children = new ArrayList<>();
      TableCursor cursor = reader.scanSuffixes(createFullScan(child, true), oldSpans);
      for (var rows = cursor.readNext(1024); rows != null; rows = cursor.readNext(1024)) {
        rows.forEach(match -> children.add(match.getRow()));
      }
      List<@Nullable Object[]> moved = children.stream().map(Object[]::clone).toList();
      assignStorageKeys(child, moved);
      replaceEntries(child, children, moved);
      moveChildren(child, children, moved);
    }
  }

  private static List<@Nullable Object[]> selectChanged(
      List<@Nullable Object[]> oldRows, List<@Nullable Object[]> newRows, List<Integer> columns) {
    List<@Nullable Object[]> changed = new ArrayList<>();
    for (int position = 0; position < newRows.size(); position++) {
      if (!IndexKeys.selectValues(oldRows.get(position), columns)
          .equals(IndexKeys.selectValues(newRows.get(position), columns))) {
        changed.add(newRows.get(position));
      }
    }
    return changed;
  }

  private static KeyValue checkSize(IndexDescriptor index, KeyValue entry) {
    if (entry.key().length() > MAX_KEY_BYTES) {
      throw new MuroException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "key size %d exceeds the maximum of %d bytes for index \"%s\""
              .formatted(entry.key().length(), MAX_KEY_BYTES, index.name()));
    }
    if (entry.value().length() > MAX_ROW_BYTES) {
      throw new MuroException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "row size %d exceeds the maximum of %d bytes"
              .formatted(entry.value().length(), MAX_ROW_BYTES));
    }
    return entry;
  }
}
