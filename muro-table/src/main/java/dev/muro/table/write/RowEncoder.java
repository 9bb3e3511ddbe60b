package dev.muro.table.write;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.SliceLocator;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TableLayout;
import dev.muro.common.Bytes;
import dev.muro.common.BytesWriter;
import dev.muro.common.Invariants;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.table.IndexExpressions;
import dev.muro.table.IndexKeys;
import dev.muro.txn.api.KeyValue;
import dev.muro.types.IndexValues;
import dev.muro.types.RowCodec;
import dev.muro.types.SqlArray;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Encodes the stored entries of rows whose last element is their storage key. */
public final class RowEncoder {
  /** Keys are also held in lock tables, hints and group boundaries. */
  private static final int MAX_KEY_BYTES = 16 << 10;

  private RowEncoder() {}

  /**
   * Returns the stored entries of {@code row} in {@code index}. Only an inverted index has several.
   * In whole slices, those of the clustered index are among the {@linkplain #encodeParts parts}.
   */
  public static List<KeyValue> encodeEntries(
      TableDescriptor table, IndexDescriptor index, @Nullable Object[] row) {
    TableLayout layout = table.layout();
    if (!layout.hasWholeSlices()) {
      return encodeLogicalEntries(table, index, row);
    }
    if (index.kind() == IndexDescriptor.Kind.CLUSTERED) {
      checkKeySize(index, IndexKeys.getStorageKey(row));
      return List.of();
    }
    if (layout.getIndexKeySpaceId(layout.findSlice(row), index) == TableLayout.NOT_STORED) {
      return List.of();
    }
    return encodeLogicalEntries(table, index, row).stream()
        .map(entry -> new KeyValue(toStoredKey(table, index, row, entry.key()), entry.value()))
        .toList();
  }

  /** Moves {@code key}, which {@code row} has in {@code index}, to the row's slice of that. */
  static Bytes toStoredKey(
      TableDescriptor table, IndexDescriptor index, @Nullable Object[] row, Bytes key) {
    TableLayout layout = table.layout();
    return layout.isIndexSliced(index)
        ? StorageKeys.createKey(
            layout.getIndexKeySpaceId(layout.findSlice(row), index), StorageKeys.getSuffix(key))
        : key;
  }

  private static List<KeyValue> encodeLogicalEntries(
      TableDescriptor table, IndexDescriptor index, @Nullable Object[] row) {
    if (!index.isInverted()) {
      return List.of(encodeEntry(table, index, row));
    }
    List<@Nullable Object> key = IndexExpressions.computeKey(index, row);
    Bytes suffix = IndexKeys.getSuffix(row);
    List<KeyValue> entries = new ArrayList<>();
    for (Object term : ((SqlArray) requireNonNull(key.getFirst())).getElements()) {
      key.set(0, term);
      entries.add(
          new KeyValue(
              checkKeySize(index, IndexKeys.encodePrefix(index, Bytes.EMPTY, key)), suffix));
    }
    return entries;
  }

  /**
   * Returns the entry of {@code row} in {@code index}, which is not inverted, as if no slice were
   * whole.
   */
  public static KeyValue encodeEntry(
      TableDescriptor table, IndexDescriptor index, @Nullable Object[] row) {
    Bytes rowKey = IndexKeys.getStorageKey(row);
    if (index.kind() != IndexDescriptor.Kind.CLUSTERED) {
      Invariants.check(!index.isInverted(), "an inverted index has several entries per row");
      Bytes suffix = StorageKeys.getSuffix(rowKey);
      Bytes parentSuffix = StorageKeys.truncateSuffix(suffix, table.getParentDepth());
      return new KeyValue(
          checkKeySize(index, IndexKeys.encodeEntry(table, index, parentSuffix, row)),
          index.listStoredColumns().isEmpty()
              ? suffix
              : IndexValues.encodeWithRow(suffix, encodeColumns(row, index.listStoredColumns())));
    }
    Bytes value =
        table.layout().isFragmented()
            ? encodeColumns(row, table.listStoredColumns(table.id()))
            : encodeValues(row, row.length - 1);
    return new KeyValue(checkKeySize(index, rowKey), value);
  }

  /**
   * Returns the entries of {@code rows} in the parts of {@code table} other than its clustered
   * index. In whole slices, each row's directory entry follows its parts, if it needs one.
   */
  public static Map<Bytes, Bytes> encodeParts(
      TableDescriptor table, List<@Nullable Object[]> rows) {
    TableLayout layout = table.layout();
    Map<Bytes, Bytes> entries = new LinkedHashMap<>();
    for (@Nullable Object[] row : rows) {
      for (int group = layout.isSliced() ? 0 : 1; group < layout.columnGroups().size(); group++) {
        Bytes value = encodePart(layout, row, group);
        if (value != null) {
          entries.put(createPartKey(layout, row, group), value);
        }
      }
      if (needsDirectoryEntry(table, row)) {
        KeyValue entry = encodeEntry(table, table.getClusteredIndex(), row);
        entries.put(entry.key(), entry.value());
      }
    }
    return entries;
  }

  /** Returns the value of {@code row} in a column group, or null if it has no entry there. */
  static @Nullable Bytes encodePart(TableLayout layout, @Nullable Object[] row, int group) {
    List<Integer> columns = layout.columnGroups().get(group);
    return group == 0 || columns.stream().anyMatch(column -> row[column] != null)
        ? encodeColumns(row, columns)
        : null;
  }

  /**
   * Returns every key that {@code rows} can have in those parts. A part that was cut from a wider
   * one can have an entry even if its own columns are NULL.
   */
  public static Set<Bytes> listPartKeys(TableDescriptor table, List<@Nullable Object[]> rows) {
    TableLayout layout = table.layout();
    Set<Bytes> keys = new LinkedHashSet<>();
    for (@Nullable Object[] row : rows) {
      for (int group = layout.isSliced() ? 0 : 1; group < layout.columnGroups().size(); group++) {
        keys.add(createPartKey(layout, row, group));
      }
      if (needsDirectoryEntry(table, row)) {
        keys.add(IndexKeys.getStorageKey(row));
      }
    }
    return keys;
  }

  private static boolean needsDirectoryEntry(TableDescriptor table, @Nullable Object[] row) {
    return table.layout().hasWholeSlices()
        && new SliceLocator(table, IndexKeys.getSuffix(row))
            .needsEntry(table.layout().findSlice(row));
  }

  private static Bytes createPartKey(TableLayout layout, @Nullable Object[] row, int group) {
    return StorageKeys.createKey(
        layout.getKeySpaceId(layout.findSlice(row), group), IndexKeys.getSuffix(row));
  }

  private static Bytes encodeColumns(@Nullable Object[] row, List<Integer> columns) {
    @Nullable Object[] values = new Object[row.length - 1];
    for (int column : columns) {
      values[column] = row[column];
    }
    return encodeValues(values, values.length);
  }

  private static Bytes encodeValues(@Nullable Object[] values, int valueCount) {
    BytesWriter writer = new BytesWriter();
    RowCodec.writeRow(writer, values, valueCount);
    checkRowSize(writer.size());
    return writer.toBytes();
  }

  private static void checkRowSize(int byteCount) {
    if (byteCount > TableWriter.MAX_ROW_BYTES) {
      throw new MuroException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "row size %d exceeds the maximum of %d bytes"
              .formatted(byteCount, TableWriter.MAX_ROW_BYTES));
    }
  }

  private static Bytes checkKeySize(IndexDescriptor index, Bytes key) {
    if (key.length() > MAX_KEY_BYTES) {
      throw new MuroException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "key size %d exceeds the maximum of %d bytes for index \"%s\""
              .formatted(key.length(), MAX_KEY_BYTES, index.name()));
    }
    return key;
  }
}
