package dev.muro.table.write;

import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.table.IndexExpressions;
import dev.muro.table.read.TableReader;
import dev.muro.txn.api.KeyValue;
import dev.muro.txn.api.KvTransaction;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Writes the index entries and the parts of rows, and checks their unique keys. */
record EntryWriter(
    KvTransaction transaction,
    TableReader reader,
    ViolationFactory violations,
    DeferredChecks deferredChecks) {
  /** Replaces the entries of {@code oldRows}, which have none left in {@code vacatedIndexes}. */
  void replaceEntries(
      TableDescriptor table,
      List<@Nullable Object[]> oldRows,
      List<@Nullable Object[]> newRows,
      List<IndexDescriptor> vacatedIndexes) {
    boolean hasWrittenParts = false;
    if (table.layout().hasWholeSlices()) {
      SlicedRowWriter rowWriter = new SlicedRowWriter(table, transaction, reader, violations);
      hasWrittenParts =
          oldRows.isEmpty() && SlicedRowWriter.canDeferClaims(table, newRows, deferredChecks);
      if (hasWrittenParts) {
        rowWriter.insertRows(newRows);
      } else {
        boolean isVacated = vacatedIndexes.contains(table.getClusteredIndex());
        rowWriter.checkNewKeys(isVacated ? List.of() : oldRows, newRows);
      }
    }
    if (oldRows.isEmpty()
        && newRows.size() == 1
        && deferredChecks != DeferredChecks.NONE
        && !table.isBeingRewritten()) {
      insertEntries(table, newRows.getFirst());
    } else {
      replaceIndexEntries(table, oldRows, newRows, vacatedIndexes);
    }
    if (table.layout().isFragmented() && !hasWrittenParts) {
      replaceParts(
          table, vacatedIndexes.contains(table.getClusteredIndex()) ? List.of() : oldRows, newRows);
    }
  }

  /**
   * Deletes the entries of {@code rows} in {@code indexes}, and their parts with the clustered one.
   */
  void deleteEntries(
      TableDescriptor table, List<@Nullable Object[]> rows, List<IndexDescriptor> indexes) {
    indexes.forEach(
        index -> encodeEntries(table, index, rows).keySet().forEach(transaction::delete));
    if (table.layout().isFragmented() && indexes.contains(table.getClusteredIndex())) {
      replaceParts(table, rows, List.of());
    }
  }

  /** The entries of one new row can collide only with stored ones, which the commit checks. */
  private void insertEntries(TableDescriptor table, @Nullable Object[] row) {
    for (IndexDescriptor index : table.indexes()) {
      if (!IndexExpressions.hasEntry(index, row)) {
        continue;
      }
      for (KeyValue entry : RowEncoder.encodeEntries(table, index, row)) {
        if (index.unique()) {
          transaction.putIfAbsent(entry.key(), entry.value());
        } else {
          transaction.putAbsent(entry.key(), entry.value());
        }
      }
    }
  }

  private void replaceIndexEntries(
      TableDescriptor table,
      List<@Nullable Object[]> oldRows,
      List<@Nullable Object[]> newRows,
      List<IndexDescriptor> vacatedIndexes) {
    Map<Bytes, Bytes> newUniqueEntries = new LinkedHashMap<>();
    for (IndexDescriptor index : table.indexes()) {
      Map<Bytes, Bytes> oldEntries =
          encodeEntries(table, index, vacatedIndexes.contains(index) ? List.of() : oldRows);
      for (Map.Entry<Bytes, Bytes> entry : encodeEntries(table, index, newRows).entrySet()) {
        Bytes oldValue = oldEntries.remove(entry.getKey());
        if (oldValue == null && index.unique()) {
          newUniqueEntries.put(entry.getKey(), entry.getValue());
        } else if (oldRows.isEmpty() && !table.isBeingRewritten()) {
          // The entry ends with the key of its row, whose absence is checked.
          transaction.putAbsent(entry.getKey(), entry.getValue());
        } else if (!entry.getValue().equals(oldValue)) {
          transaction.put(entry.getKey(), entry.getValue());
        }
      }
      oldEntries.keySet().forEach(transaction::delete);
    }
    if (oldRows.isEmpty()) {
      putUniqueEntries(newUniqueEntries);
      return;
    }
    reader.visitLockedEntries(
        newUniqueEntries.keySet(),
        (key, value) -> {
          // An index entry can already name its row if the update replaces an empty row.
          if (StorageKeys.getKeySpaceId(key) == table.id()
              || !value.equals(newUniqueEntries.get(key))) {
            throw violations.createUniqueViolation(key);
          }
        });
    newUniqueEntries.forEach(transaction::put);
  }

  /** Writes only the parts that change. A group that was not loaded is NULL in both rows. */
  private void replaceParts(
      TableDescriptor table, List<@Nullable Object[]> oldRows, List<@Nullable Object[]> newRows) {
    Map<Bytes, Bytes> oldEntries = RowEncoder.encodeParts(table, oldRows);
    Set<Bytes> vacatedKeys = RowEncoder.listPartKeys(table, oldRows);
    vacatedKeys.removeAll(RowEncoder.listPartKeys(table, newRows));
    RowEncoder.encodeParts(table, newRows)
        .forEach(
            (key, value) -> {
              if (!value.equals(oldEntries.remove(key))) {
                transaction.put(key, value);
              }
            });
    vacatedKeys.addAll(oldEntries.keySet());
    vacatedKeys.forEach(transaction::delete);
  }

  private void putUniqueEntries(Map<Bytes, Bytes> entries) {
    if (deferredChecks != DeferredChecks.NONE) {
      entries.forEach(transaction::putIfAbsent);
      return;
    }
    checkAbsent(entries.keySet());
    entries.forEach(transaction::put);
  }

  /** Locks {@code keys}, and fails if one is stored. */
  private void checkAbsent(Collection<Bytes> keys) {
    List<Bytes> stored = reader.lockStoredKeys(keys);
    if (!stored.isEmpty()) {
      throw violations.createUniqueViolation(stored.getFirst());
    }
  }

  private Map<Bytes, Bytes> encodeEntries(
      TableDescriptor table, IndexDescriptor index, List<@Nullable Object[]> rows) {
    Map<Bytes, Bytes> entries = new LinkedHashMap<>();
    for (@Nullable Object[] row : IndexExpressions.selectIndexedRows(index, rows)) {
      for (KeyValue entry : RowEncoder.encodeEntries(table, index, row)) {
        if (entries.put(entry.key(), entry.value()) != null) {
          throw violations.createUniqueViolation(entry.key());
        }
      }
    }
    return entries;
  }
}
