package dev.muro.table.rewrite;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ForeignKey;
import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.Rewrites;
import dev.muro.catalog.Shadow;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.common.Futures;
import dev.muro.table.IndexKeys;
import dev.muro.table.OrphanPaths;
import dev.muro.table.hint.KeyPredictor;
import dev.muro.table.read.TableReader;
import dev.muro.table.write.ConstraintChecker;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadRequest;
import dev.muro.types.KeyCodec;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Computes the storage keys that rows have in the shadows of one rewrite. */
final class ShadowPaths {
  private final Catalog catalog;
  private final Catalog switched;
  private final KvTransaction transaction;
  private final TableReader reader;

  /**
   * Creates a resolver that reads ancestors through {@code reader}, in the forms that readers use.
   */
  ShadowPaths(Catalog catalog, long rewriteId, KvTransaction transaction, TableReader reader) {
    this.transaction = transaction;
    this.catalog = catalog;
    this.switched = Rewrites.switchForms(catalog, rewriteId);
    this.reader = reader;
  }

  /** Returns the catalog in which the shadows are the tables. */
  Catalog getSwitchedCatalog() {
    return switched;
  }

  /**
   * Returns copies of {@code rows}, which belong to {@code table}, with their keys in its shadow. A
   * row whose parent there is missing is omitted.
   */
  List<@Nullable Object[]> toShadowRows(TableDescriptor table, List<@Nullable Object[]> rows) {
    Shadow shadow = requireNonNull(table.shadow());
    List<@Nullable Bytes> suffixes = computeSuffixes(table, rows);
    List<@Nullable Object[]> shadowRows = new ArrayList<>(rows.size());
    for (int position = 0; position < rows.size(); position++) {
      Bytes suffix = suffixes.get(position);
      if (suffix != null) {
        @Nullable Object[] row = rows.get(position).clone();
        row[row.length - 1] = StorageKeys.createKey(shadow.table().id(), suffix);
        shadowRows.add(row);
      }
    }
    return shadowRows;
  }

  /**
   * Returns the suffix of each of {@code rows} in the switched catalog, or null without a parent.
   */
  List<@Nullable Bytes> computeSuffixes(TableDescriptor table, List<@Nullable Object[]> rows) {
    List<@Nullable Bytes> suffixes = new ArrayList<>(rows.size());
    if (!hasOtherPath(table)) {
      rows.forEach(row -> suffixes.add(IndexKeys.getSuffix(row)));
      return suffixes;
    }
    TableDescriptor form = getSwitchedForm(table);
    Map<Bytes, Bytes> parentSuffixes = findParentSuffixes(form, rows);
    for (@Nullable Object[] row : rows) {
      ForeignKey key = form.parentKey();
      Bytes prefix =
          key == null
              ? Bytes.EMPTY
              : parentSuffixes.get(ConstraintChecker.encodeKey(row, key.columns()));
      if (prefix == null
          && key != null
          && (key.isInferred() || IndexKeys.selectValues(row, key.columns()).contains(null))) {
        prefix = OrphanPaths.encodeSuffix(switched, key, row);
      }
      suffixes.add(
          prefix == null
              ? null
              : StorageKeys.getSuffix(
                  IndexKeys.encodeEntry(form, form.getClusteredIndex(), prefix, row)));
    }
    return suffixes;
  }

  /** Returns the form that {@code table} has in the switched catalog. */
  TableDescriptor getSwitchedForm(TableDescriptor table) {
    TableDescriptor sameId = switched.tables().get(table.id());
    return sameId != null ? sameId : switched.getTable(requireNonNull(table.shadow()).table().id());
  }

  /** Returns the table whose form in the switched catalog is {@code form}. */
  TableDescriptor getReadForm(TableDescriptor form) {
    TableDescriptor sameId = catalog.tables().get(form.id());
    return sameId != null ? sameId : catalog.getTable(requireNonNull(form.shadow()).table().id());
  }

  boolean hasOtherPath(TableDescriptor table) {
    return table.shadow() != null
        && table.shadow().changesPath()
        && !switched.tables().containsKey(table.id());
  }

  /** Returns the table that {@code key}, a parent key of the switched catalog, references. */
  TableDescriptor getReadParent(ForeignKey key) {
    return getReadForm(switched.getTable(key.referencedTableId()));
  }

  /** Returns the existing parents of {@code rows}, with the columns of their switched suffixes. */
  List<@Nullable Object[]> findParentRows(ForeignKey key, List<@Nullable Object[]> rows) {
    TableDescriptor parent = getReadParent(key);
    BitSet projection = new BitSet();
    getSwitchedForm(parent).getClusteredIndex().columns().forEach(projection::set);
    return reader
        .findRows(
            parent,
            parent.primaryKey(),
            ConstraintChecker.selectKeys(rows, key.columns()),
            projection)
        .stream()
        .filter(Objects::nonNull)
        .distinct()
        .toList();
  }

  /**
   * Returns the suffix of the row with each primary key, or null. Where possible it does not lock
   * the rows' values, since that would stop the increments of a hot row.
   */
  private List<@Nullable Bytes> lockSuffixes(TableDescriptor table, List<List<Object>> keys) {
    List<Bytes> predicted = new KeyPredictor(catalog, reader.getHints()).predictKeys(table, keys);
    if (predicted != null && Futures.await(transaction.lockPresence(predicted))) {
      return predicted.stream().map(StorageKeys::getSuffix).toList();
    }
    IndexDescriptor index = table.findUniqueIndex(table.primaryKey()).orElseThrow();
    if (index.kind() != IndexDescriptor.Kind.GLOBAL
        || !index.isValid()
        || table.layout().isIndexSliced(index)
        || !index.columns().equals(table.primaryKey())) {
      return reader.findSuffixes(table, table.primaryKey(), keys);
    }
    List<ReadRequest> requests =
        keys.stream()
            .<ReadRequest>map(
                key -> new ReadRequest.Get(IndexKeys.encodePrefix(index, Bytes.EMPTY, key)))
            .toList();
    List<@Nullable Bytes> suffixes = new ArrayList<>(keys.size());
    reader.read(requests, false).forEach(entry -> suffixes.add(entry.getValue()));
    return suffixes;
  }

  /** Returns the switched suffixes of the parents of {@code rows}, by encoded primary key. */
  private Map<Bytes, Bytes> findParentSuffixes(
      TableDescriptor form, List<@Nullable Object[]> rows) {
    Map<Bytes, Bytes> suffixesByKey = new HashMap<>();
    ForeignKey key = form.parentKey();
    if (key == null || rows.isEmpty()) {
      return suffixesByKey;
    }
    TableDescriptor parent = getReadParent(key);
    if (!hasOtherPath(parent)) {
      List<List<Object>> keys =
          ConstraintChecker.selectKeys(rows, key.columns()).stream().distinct().toList();
      List<@Nullable Bytes> suffixes = lockSuffixes(parent, keys);
      for (int position = 0; position < keys.size(); position++) {
        Bytes suffix = suffixes.get(position);
        if (suffix != null) {
          suffixesByKey.put(KeyCodec.encode(keys.get(position).toArray()), suffix);
        }
      }
      return suffixesByKey;
    }
    List<@Nullable Object[]> parentRows = findParentRows(key, rows);
    List<@Nullable Bytes> suffixes = computeSuffixes(parent, parentRows);
    for (int position = 0; position < parentRows.size(); position++) {
      Bytes suffix = suffixes.get(position);
      if (suffix != null) {
        suffixesByKey.put(
            ConstraintChecker.encodeKey(parentRows.get(position), parent.primaryKey()), suffix);
      }
    }
    return suffixesByKey;
  }
}
