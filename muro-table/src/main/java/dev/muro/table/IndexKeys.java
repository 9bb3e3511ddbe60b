package dev.muro.table;

import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.common.BytesWriter;
import dev.muro.common.Span;
import dev.muro.table.read.IndexRange;
import dev.muro.types.KeyCodec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Encodes the keys and spans of indexes. */
public final class IndexKeys {
  private static final int TYPICAL_KEY_BYTES = 36;

  private IndexKeys() {}

  /** Gives {@code rows} consecutive keys from a random start, so a load writes sorted runs. */
  public static void generateKeys(TableDescriptor table, List<@Nullable Object[]> rows) {
    TableDescriptor keyed =
        table.shadow() != null && table.shadow().table().hasGeneratedKey()
            ? table.shadow().table()
            : table;
    if (keyed.hasGeneratedKey()) {
      UUID start = UUID.randomUUID();
      long lowBits = start.getLeastSignificantBits();
      for (@Nullable Object[] row : rows) {
        row[keyed.primaryKey().getFirst()] = new UUID(start.getMostSignificantBits(), lowBits++);
      }
    }
  }

  /** Returns the key prefix of {@code values}, the leading columns of {@code index}. */
  public static Bytes encodePrefix(IndexDescriptor index, Bytes parentSuffix, List<?> values) {
    BytesWriter writer = new BytesWriter(TYPICAL_KEY_BYTES).writeInt(index.keySpaceId());
    if (index.requiredEqualityColumns() > 0) {
      writer.writeRaw(parentSuffix);
    }
    for (int column = index.requiredEqualityColumns(); column < values.size(); column++) {
      KeyCodec.writeValue(writer, values.get(column), index.descending().get(column));
    }
    return writer.toBytes();
  }

  /** Returns the key of {@code row} in {@code index}. */
  public static Bytes encodeEntry(
      TableDescriptor table, IndexDescriptor index, Bytes parentSuffix, @Nullable Object[] row) {
    List<@Nullable Object> values = IndexExpressions.computeKey(index, row);
    Bytes key = encodePrefix(index, parentSuffix, values);
    // NULLs are distinct in a unique index, so the primary key tells such entries apart.
    return index.unique() && index.kind() != IndexDescriptor.Kind.CLUSTERED && values.contains(null)
        ? key.concat(KeyCodec.encode(selectValues(row, table.primaryKey()).toArray()))
        : key;
  }

  /** Returns the keys of {@code range}, or null if there can be none. */
  public static @Nullable Span encodeRange(
      IndexDescriptor index, Bytes parentSuffix, IndexRange range) {
    Bytes prefix = encodePrefix(index, parentSuffix, range.values());
    if (range.lowerBound() == null && range.upperBound() == null) {
      return Span.ofPrefix(prefix);
    }
    boolean descending = index.descending().get(range.values().size());
    IndexRange.Bound first = descending ? range.upperBound() : range.lowerBound();
    IndexRange.Bound last = descending ? range.lowerBound() : range.upperBound();
    // NULL is last in ascending order, first in descending order, and never within a bound.
    Bytes nullKey = appendValues(prefix, Collections.singletonList(null), descending);
    Bytes start = descending ? nullKey.prefixEnd() : prefix;
    if (first != null) {
      Bytes key = appendValues(prefix, first.values(), descending);
      start = first.inclusive() ? key : key.prefixEnd();
    }
    Bytes end = descending ? prefix.prefixEnd() : nullKey;
    if (last != null) {
      Bytes key = appendValues(prefix, last.values(), descending);
      end = last.inclusive() ? key.prefixEnd() : key;
    }
    return start.compareTo(end) < 0 ? new Span(start, end) : null;
  }

  public static List<@Nullable Object> selectValues(@Nullable Object[] row, List<Integer> columns) {
    List<@Nullable Object> values = new ArrayList<>(columns.size());
    for (int column : columns) {
      values.add(row[column]);
    }
    return values;
  }

  /**
   * Returns those of {@code rows} without a counterpart in {@code others} that has their storage
   * key.
   */
  public static List<@Nullable Object[]> selectMoved(
      List<@Nullable Object[]> rows, List<@Nullable Object[]> others) {
    if (others.isEmpty()) {
      return rows;
    }
    List<@Nullable Object[]> moved = new ArrayList<>(0);
    for (int position = 0; position < rows.size(); position++) {
      if (!getStorageKey(rows.get(position)).equals(getStorageKey(others.get(position)))) {
        moved.add(rows.get(position));
      }
    }
    return moved;
  }

  public static Bytes getStorageKey(@Nullable Object[] row) {
    return (Bytes) Objects.requireNonNull(row[row.length - 1], "storage key");
  }

  public static Bytes getSuffix(@Nullable Object[] row) {
    return StorageKeys.getSuffix(getStorageKey(row));
  }

  /** Returns the suffixes of {@code row} and of its descendants. */
  public static Span getDescendantSuffixes(@Nullable Object[] row) {
    return Span.ofPrefix(getSuffix(row));
  }

  private static Bytes appendValues(Bytes prefix, List<?> values, boolean descending) {
    BytesWriter writer = new BytesWriter().writeRaw(prefix);
    for (Object value : values) {
      KeyCodec.writeValue(writer, value, descending);
    }
    return writer.toBytes();
  }

  public static List<@Nullable Object[]> selectChanged(
      List<@Nullable Object[]> oldRows, List<@Nullable Object[]> newRows, List<Integer> columns) {
    List<@Nullable Object[]> changed = new ArrayList<>();
    for (int position = 0; position < newRows.size(); position++) {
      if (!selectValues(oldRows.get(position), columns)
          .equals(selectValues(newRows.get(position), columns))) {
        changed.add(newRows.get(position));
      }
    }
    return changed;
  }
}
