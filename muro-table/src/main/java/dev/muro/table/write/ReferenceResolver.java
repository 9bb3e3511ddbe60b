package dev.muro.table.write;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ForeignKey;
import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.common.Futures;
import dev.muro.table.IndexKeys;
import dev.muro.table.OrphanPaths;
import dev.muro.table.hint.KeyPredictor;
import dev.muro.table.read.TableReader;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds and locks the rows that new rows reference, by predicted keys where possible. */
record ReferenceResolver(
    Catalog catalog,
    KvTransaction transaction,
    TableReader reader,
    ConstraintChecker checker,
    DeferredChecks deferredChecks) {
  /** Each predicted key stays in memory until the commit, so more rows need room for that. */
  private static final int MAX_PREDICTED_ROW_COUNT = 256;

  /** The same for the distinct keys of an open transaction, whose shared locks could last long. */
  private static final int MAX_PREDICTED_KEY_COUNT = 4096;

  private static final int MAX_PREDICTED_KEY_BYTES = 256 << 10;

  /** Returns the suffix that each of {@code rows} without a NULL in {@code key} references. */
  List<Bytes> resolveReferences(
      TableDescriptor table, ForeignKey key, List<@Nullable Object[]> rows) {
    List<Bytes> predictedKeys = predictReferences(key, rows);
    if (predictedKeys != null && deferredChecks == DeferredChecks.ALL) {
      predictedKeys.forEach(transaction::requirePresent);
    } else if (predictedKeys == null || !Futures.await(transaction.lockPresence(predictedKeys))) {
      List<Bytes> indexed = readIndexEntries(key, rows);
      return indexed != null ? indexed : checker.resolveReferences(table, key, rows);
    }
    List<Bytes> suffixes = new ArrayList<>(predictedKeys);
    suffixes.replaceAll(StorageKeys::getSuffix);
    return suffixes;
  }

  /** Returns the suffix under which each of {@code rows} lies. */
  List<Bytes> resolveParents(TableDescriptor table, ForeignKey key, List<@Nullable Object[]> rows) {
    if (!key.isInferred()) {
      return reader.allowsOrphans()
          ? checker.resolveReferences(table, key, rows, true)
          : resolveReferences(table, key, rows);
    }
    if (catalog.getTable(key.referencedTableId()).isKeyedByPrimaryKey()) {
      return rows.stream().map(row -> OrphanPaths.encodeSuffix(catalog, key, row)).toList();
    }
    Iterator<Bytes> referenced = resolveReferences(table, key, rows).iterator();
    List<Bytes> suffixes = new ArrayList<>(rows.size());
    for (@Nullable Object[] row : rows) {
      boolean hasNull = IndexKeys.selectValues(row, key.columns()).contains(null);
      suffixes.add(hasNull ? OrphanPaths.encodeSuffix(catalog, key, row) : referenced.next());
    }
    return suffixes;
  }

  /** Returns the probable keys of the referenced rows, or null unless all are predicted. */
  private @Nullable List<Bytes> predictReferences(ForeignKey key, List<@Nullable Object[]> rows) {
    TableDescriptor target = catalog.getTable(key.referencedTableId());
    boolean isLarge = rows.size() > MAX_PREDICTED_ROW_COUNT;
    if (deferredChecks == DeferredChecks.UNIQUE_KEYS
        || (isLarge && deferredChecks == DeferredChecks.ALL && !transaction.hasRoomForConditions())
        || !key.referencedColumns().equals(target.primaryKey())) {
      return null;
    }
    List<List<Object>> primaryKeys = ConstraintChecker.selectKeys(rows, key.columns());
    boolean isLimited = isLarge && deferredChecks != DeferredChecks.ALL;
    if (isLimited && new HashSet<>(primaryKeys).size() > MAX_PREDICTED_KEY_COUNT) {
      return null;
    }
    List<Bytes> keys =
        new KeyPredictor(catalog, reader.getHints()).predictKeys(target, primaryKeys);
    return isLimited
            && keys != null
            && keys.stream().distinct().mapToLong(Bytes::length).sum() > MAX_PREDICTED_KEY_BYTES
        ? null
        : keys;
  }

  /**
   * Returns the suffixes in the global index that {@code key} references, or null unless it has
   * all. A deletion, a move or a new key changes a row's entry, and an update of other columns does
   * not.
   */
  private @Nullable List<Bytes> readIndexEntries(ForeignKey key, List<@Nullable Object[]> rows) {
    TableDescriptor target = catalog.getTable(key.referencedTableId());
    IndexDescriptor index = target.findUniqueIndex(key.referencedColumns()).orElse(null);
    if (index == null
        || index.kind() != IndexDescriptor.Kind.GLOBAL
        || !index.isValid()
        || target.layout().isIndexSliced(index)
        || key.isInferred()
        || reader.allowsOrphans()
        // The read of a row by its primary key yields a hint for later predictions.
        || key.referencedColumns().equals(target.primaryKey())) {
      return null;
    }
    List<Bytes> entryKeys = new ArrayList<>();
    for (List<Object> values : ConstraintChecker.selectKeys(rows, key.columns())) {
      entryKeys.add(
          IndexKeys.encodeEntry(
              target,
              index,
              Bytes.EMPTY,
              ConstraintChecker.createKeyRow(target, key.referencedColumns(), values)));
    }
    Map<Bytes, Bytes> suffixes = new HashMap<>();
    for (ReadResult result :
        reader.read(
            entryKeys.stream().distinct().<ReadRequest>map(ReadRequest.Get::new).toList(), false)) {
      result.rows().forEach(entry -> suffixes.put(entry.key(), entry.value()));
    }
    return suffixes.keySet().containsAll(entryKeys)
        ? entryKeys.stream().map(suffixes::get).toList()
        : null;
  }
}
