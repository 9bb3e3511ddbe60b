package dev.muro.table.write;

import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.PendingRewriteException;
import dev.muro.catalog.Shadow;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.table.IndexKeys;
import dev.muro.table.read.TableReader;
import dev.muro.table.read.TableScan;
import dev.muro.types.KeyCodec;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Enforces the uniqueness of an {@code index} whose entries are not valid, by scanning {@code
 * table}. While the index is being rebuilt, a writer waits for that instead.
 */
public record InvalidIndexScanner(
    TableReader reader, TableDescriptor table, IndexDescriptor index) {
  static boolean needsScan(IndexDescriptor index) {
    return !index.isValid() || (index.unique() && index.hasOutdatedMatches());
  }

  /** Checks {@code newRows}, which have replaced {@code oldRows}, against each invalid index. */
  static void checkWrite(
      TableReader reader,
      ViolationFactory violations,
      TableDescriptor table,
      List<@Nullable Object[]> oldRows,
      List<@Nullable Object[]> newRows) {
    for (IndexDescriptor index : table.indexes()) {
      if (needsScan(index)) {
        new InvalidIndexScanner(reader, table, index)
            .checkRows(
                oldRows.isEmpty()
                    ? newRows
                    : IndexKeys.selectChanged(oldRows, newRows, index.listReadColumns()),
                violations);
      }
    }
  }

  /** As {@link UniqueKeys#lockRows}. */
  Map<Bytes, @Nullable Object[]> lockRows(List<@Nullable Object[]> rows) {
    Map<Bytes, @Nullable Object[]> storedRows = new HashMap<>();
    scanMatches(rows, /* forUpdate= */ true, storedRows::putIfAbsent);
    return storedRows;
  }

  /** As {@link TableReader#findRows}, where {@code columns} are those of the index in any order. */
  public List<@Nullable Object @Nullable []> findRows(
      List<Integer> columns, List<List<Object>> keys, BitSet projection) {
    List<Bytes> encodedKeys = keys.stream().map(key -> KeyCodec.encode(key.toArray())).toList();
    Set<Bytes> missingKeys = new HashSet<>(encodedKeys);
    Map<Bytes, @Nullable Object[]> rowsByKey = new HashMap<>();
    BitSet needed = (BitSet) projection.clone();
    columns.forEach(needed::set);
    if (!keys.isEmpty()) {
      reader
          .scanSuffixes(
              new TableScan(table, table.getClusteredIndex(), needed, false, false),
              StorageKeys.ALL_SUFFIXES)
          .forEachPage(
              page -> {
                for (@Nullable Object[] row : page) {
                  Bytes key = ConstraintChecker.encodeKey(row, columns);
                  if (missingKeys.remove(key)) {
                    rowsByKey.put(key, row);
                  }
                }
              });
    }
    List<@Nullable Object @Nullable []> rows = new ArrayList<>(keys.size());
    encodedKeys.forEach(key -> rows.add(rowsByKey.get(key)));
    return rows;
  }

  /** Fails if one of {@code writtenRows} has no computable key, or violates the uniqueness. */
  private void checkRows(List<@Nullable Object[]> writtenRows, ViolationFactory violations) {
    Set<Bytes> foundKeys = new HashSet<>();
    scanMatches(
        writtenRows,
        /* forUpdate= */ false,
        (key, row) -> {
          if (!foundKeys.add(key)) {
            throw violations.createUniqueViolation(RowEncoder.encodeEntry(table, index, row).key());
          }
        });
  }

  /** Passes each stored row that has the unique key of one of {@code rows} to {@code consumer}. */
  private void scanMatches(
      List<@Nullable Object[]> rows,
      boolean forUpdate,
      BiConsumer<Bytes, @Nullable Object[]> consumer) {
    Set<Bytes> keys =
        rows.stream()
            .map(row -> UniqueKeys.encodeKey(index, row))
            .filter(Objects::nonNull)
            .collect(Collectors.toSet());
    if (keys.isEmpty() || !index.unique()) {
      return;
    }
    Shadow shadow = table.shadow();
    if (shadow != null && !shadow.table().indexes().contains(index)) {
      throw new PendingRewriteException(
          shadow.rewriteId(),
          new MuroException(
              SqlState.OBJECT_IN_USE, "index \"" + index.name() + "\" is being rebuilt"));
    }
    reader
        .scanSuffixes(TableScan.ofWholeRows(table, forUpdate), StorageKeys.ALL_SUFFIXES)
        .forEachPage(
            page -> {
              for (@Nullable Object[] row : page) {
                Bytes key = findStoredKey(row);
                if (key != null && keys.contains(key)) {
                  consumer.accept(key, row);
                }
              }
            });
  }

  /** A value that only an earlier release's function accepted has no key. */
  private @Nullable Bytes findStoredKey(@Nullable Object[] row) {
    try {
      return UniqueKeys.encodeKey(index, row);
    } catch (MuroException e) {
      if (e.getSqlState().getCode().startsWith("22")) {
        return null;
      }
      throw e;
    }
  }
}
