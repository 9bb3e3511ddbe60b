package dev.muro.table.write;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ForeignKey;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.common.Futures;
import dev.muro.table.IndexKeys;
import dev.muro.table.OrphanPaths;
import dev.muro.table.hint.KeyPredictor;
import dev.muro.table.read.TableReader;
import dev.muro.txn.api.KvTransaction;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds and locks the rows that new rows reference, by predicted keys where possible. */
record ReferenceResolver(
    Catalog catalog,
    KvTransaction transaction,
    TableReader reader,
    ConstraintChecker checker,
    DeferredChecks deferredChecks) {
  /** Each predicted key stays in memory until the commit, whereas the locks of reads are merged. */
  private static final int MAX_PREDICTED_ROW_COUNT = 256;

  /** Returns the suffix that each of {@code rows} without a NULL in {@code key} references. */
  List<Bytes> resolveReferences(
      TableDescriptor table, ForeignKey key, List<@Nullable Object[]> rows) {
    List<Bytes> predictedKeys = predictReferences(key, rows);
    if (predictedKeys != null && deferredChecks == DeferredChecks.ALL) {
      predictedKeys.forEach(transaction::requirePresent);
    } else if (predictedKeys == null || !Futures.await(transaction.lockPresence(predictedKeys))) {
      // This share-locks the values of the referenced rows too, and so waits for their updates.
      return checker.resolveReferences(table, key, rows);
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
    if (deferredChecks == DeferredChecks.UNIQUE_KEYS
        || rows.size() > MAX_PREDICTED_ROW_COUNT
        || !key.referencedColumns().equals(target.primaryKey())) {
      return null;
    }
    return new KeyPredictor(catalog, reader.getHints())
        .predictKeys(target, ConstraintChecker.selectKeys(rows, key.columns()));
  }
}
