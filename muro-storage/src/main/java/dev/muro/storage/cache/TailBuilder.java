package dev.muro.storage.cache;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.storage.Direction;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.StoreReader;
import dev.muro.storage.mvcc.Mvcc;
import dev.muro.types.IndexValues;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads one parent's {@link Tail} from a store, source by source. Not thread-safe. */
final class TailBuilder {
  /** Bounds the keys and values that one source's scan reads, deleted ones included. */
  static final int MAX_SCAN_BYTES = 32 << 10;

  private final TailShape shape;
  private final Bytes parentKey;
  private final List<TailRow> rows = new ArrayList<>();

  /** The rows of the present source, in any order and possibly with all of their columns. */
  private final List<TailRow> candidates = new ArrayList<>();

  private long timestamp;

  /** Replaces the result, unless null. */
  private @Nullable Tail failure;

  TailBuilder(TailShape shape, Bytes parentKey) {
    this.shape = shape;
    this.parentKey = parentKey;
  }

  /** Returns {@link Tail#UNKNOWN} if an index and its rows differ, as they may during a write. */
  static Tail readTail(StoreReader store, TailShape shape, Bytes parentKey) {
    TailBuilder builder = new TailBuilder(shape, parentKey);
    for (int index = 0; index < shape.sources().size() && builder.needsRows(); index++) {
      builder.seekSource(store, index);
    }
    return builder.build(null);
  }

  boolean needsRows() {
    return failure == null && rows.size() < shape.rowCount();
  }

  /** See {@link Tail#encode} for {@code childKeyEnd}. */
  Tail build(@Nullable Bytes childKeyEnd) {
    return failure == null
        ? Tail.encode(shape, rows, needsRows(), timestamp, childKeyEnd)
        : failure;
  }

  /** Adds the rows of the next source, and reads as few others as possible. */
  void seekSource(StoreReader store, int sourceIndex) {
    candidates.clear();
    TailShape.Source source = shape.sources().get(sourceIndex);
    boolean hasIndex = source.indexKeySpaceId() != TailShape.NO_INDEX;
    boolean isOrdered = hasIndex || shape.sortColumns().isEmpty();
    int maxCount = isOrdered ? shape.rowCount() - rows.size() : Integer.MAX_VALUE;
    Span range =
        Span.ofPrefix(
            TailShape.translateKey(
                parentKey, hasIndex ? source.indexKeySpaceId() : source.keySpaceId()));
    try (StoreIterator iterator =
        store.openIterator(
            range, isOrdered && shape.reverse() ? Direction.REVERSE : Direction.FORWARD)) {
      for (int byteCount = 0;
          failure == null && candidates.size() < maxCount && iterator.next(); ) {
        Bytes key = iterator.getKey();
        Bytes versions = iterator.getValue();
        byteCount += key.length() + (hasIndex ? 0 : Math.min(versions.length(), Tail.MAX_BYTES));
        if (byteCount > MAX_SCAN_BYTES) {
          failure = Tail.TOO_LARGE;
        } else if (hasIndex) {
          addIndexEntry(store, sourceIndex, key, versions);
        } else {
          addCandidate(sourceIndex, key, versions);
        }
      }
    }
    finishSource();
  }

  private void addIndexEntry(StoreReader store, int sourceIndex, Bytes key, Bytes versions) {
    timestamp = Math.max(timestamp, Mvcc.decodeNewestTimestamp(versions));
    Bytes value = Mvcc.decodeNewestValue(versions);
    Bytes sortKey = key.slice(parentKey.length(), key.length());
    if (value == null || !shape.containsSortKey(sourceIndex, sortKey)) {
      return;
    }
    Bytes rowKey = encodeRowKey(shape.sources().get(sourceIndex), value);
    Bytes rowVersions = store.get(rowKey);
    TailRow row = rowVersions == null ? null : addCandidate(sourceIndex, rowKey, rowVersions);
    if (failure == null && (row == null || !row.getSortKey(shape).startsWith(sortKey))) {
      failure = Tail.UNKNOWN;
    }
  }

  /** Returns the store key of the row that the index entry with {@code indexValue} names. */
  static Bytes encodeRowKey(TailShape.Source source, Bytes indexValue) {
    Bytes suffix = IndexValues.getSuffix(indexValue);
    return TailShape.createStoreKey(source.keySpaceId(), suffix, 0, suffix.length());
  }

  /** Returns the row in the stored entry of {@code key}, or null if it is deleted or misplaced. */
  @Nullable TailRow addCandidate(int sourceIndex, Bytes key, Bytes versions) {
    timestamp = Math.max(timestamp, Mvcc.decodeNewestTimestamp(versions));
    Bytes value = Mvcc.decodeNewestValue(versions);
    if (value == null) {
      return null;
    }
    TailRow row =
        new TailRow(
            sourceIndex,
            key.slice(parentKey.length(), key.length()),
            value.length() > Tail.MAX_BYTES ? shape.projectRow(value) : value);
    if (row.isMisplaced(shape)) {
      return null;
    }
    failure = row.isOversized(shape) ? Tail.TOO_LARGE : failure;
    candidates.add(row);
    return row;
  }

  /** Adds the first of the candidates, which include the first rows of their source. */
  void finishSource() {
    if (failure == null && candidates.size() > 1) {
      candidates.sort((first, second) -> first.compareInTail(second, shape));
    }
    for (int index = 0; index < candidates.size() && needsRows(); index++) {
      TailRow row = candidates.get(index);
      rows.add(new TailRow(row.sourceIndex, row.childKey, shape.projectRow(row.value)));
    }
    candidates.clear();
  }
}
