package dev.muro.storage.cache;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.storage.StoreReader;
import dev.muro.storage.mvcc.Mvcc;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Tail}s of one shape in one {@link RowCache}: all of them in resident spans, and
 * elsewhere those that were read recently. Any thread may read. Changes need the cache's lock.
 */
final class TailCache {
  final TailShape shape;
  final ResidentSpans spans;

  /** Set by each read. A lost update only drops the recent results. */
  boolean wasRead = true;

  private final RingTable results;
  private final int resultKind;
  private final ReentrantLock lock;

  TailCache(
      TailShape shape, PageMemory memory, RingTable results, int resultKind, ReentrantLock lock) {
    this.shape = shape;
    this.results = results;
    this.resultKind = resultKind;
    this.lock = lock;
    spans = new ResidentSpans(memory, lock, results::clearRange, shape);
  }

  /**
   * Returns the tail of {@code parentKey} if a resident span has its first {@code rowCount} rows.
   */
  @Nullable Tail findResidentTail(Bytes parentKey, int rowCount) {
    Bytes encoded = spans.readValue(parentKey, Tail.EMPTY.encoded());
    Tail tail = encoded == null ? null : new Tail(encoded);
    return tail != null && isFinal(tail, rowCount) ? tail : null;
  }

  /** Returns true only if no source has a stored entry for the row {@code key}. */
  boolean excludesKey(Bytes key) {
    Bytes parentKey = spans.isEmpty() ? null : shape.findParentKey(key);
    Bytes encoded = parentKey == null ? null : spans.readValue(parentKey, Tail.EMPTY.encoded());
    return parentKey != null
        && encoded != null
        && new Tail(encoded).excludesChildKey(key.slice(parentKey.length(), key.length()));
  }

  private static boolean isFinal(Tail tail, int rowCount) {
    return tail.hasRows(rowCount) || tail.isOversized();
  }

  /**
   * Returns the recent result for {@code parentKey}, or reads it from {@code store} and caches it.
   * Returns null if a concurrent write prevents that.
   */
  @Nullable Tail readTail(Bytes parentKey, StoreReader store) {
    CacheKey resultKey = createResultKey(parentKey);
    long resultVersion = results.getVersion(resultKey);
    Page page = spans.findPage(parentKey);
    int pageVersion = page == null ? 0 : page.getVersion();
    byte[] cached = page == null ? results.get(resultKey, resultVersion) : null;
    Tail tail = cached == null ? Tail.UNKNOWN : new Tail(Bytes.wrap(cached));
    if (!isFinal(tail, shape.rowCount())) {
      tail = TailBuilder.readTail(store, shape, parentKey);
    } else if (!results.isOld(resultKey)) {
      return tail;
    }
    if (!isFinal(tail, shape.rowCount())) {
      return null;
    }
    if (lock.tryLock()) {
      try {
        if (page == null
            ? results.getVersion(resultKey) == resultVersion && spans.findPage(parentKey) == null
            : page.isUnchanged(pageVersion)) {
          putTail(parentKey, tail);
        }
      } finally {
        lock.unlock();
      }
    }
    return tail;
  }

  /** Stores {@code tail}, which has every recorded write. */
  void putTail(Bytes parentKey, Tail tail) {
    if (spans.findPage(parentKey) == null) {
      results.put(createResultKey(parentKey), tail.encoded().unwrap());
    } else {
      spans.applyToSpan(parentKey, 0, (_, _) -> tail.encoded());
    }
  }

  /** Applies a write of {@code versions}, or their removal, to the row {@code key} of a source. */
  void applyRowWrite(int sourceIndex, Bytes key, @Nullable Bytes versions) {
    Bytes parentKey = shape.findParentKey(key);
    if (parentKey == null) {
      return;
    }
    Bytes childKey = key.slice(parentKey.length(), key.length());
    changeTail(
        parentKey,
        key.length() + (versions == null ? 0 : versions.length()),
        tail -> {
          Bytes value = versions == null ? null : Mvcc.decodeNewestValue(versions);
          TailRow row =
              value == null ? null : new TailRow(sourceIndex, childKey, shape.projectRow(value));
          return tail.applyWrite(
              shape,
              sourceIndex,
              childKey,
              row == null || row.isMisplaced(shape) ? null : row,
              versions == null ? 0 : Mvcc.decodeNewestTimestamp(versions));
        });
  }

  /**
   * A large commit writes a row and its index entry in different batches, and a tail that was read
   * through the index in between lacks that row.
   *
   * @param isInBatch tells whether the same batch writes a store key
   */
  void applyIndexWrite(
      int sourceIndex, Bytes key, @Nullable Bytes versions, Predicate<Bytes> isInBatch) {
    Bytes value = versions == null ? null : Mvcc.decodeNewestValue(versions);
    Bytes rowKey =
        value == null ? null : TailBuilder.encodeRowKey(shape.sources().get(sourceIndex), value);
    Bytes parentKey = rowKey == null || isInBatch.test(rowKey) ? null : shape.findParentKey(rowKey);
    if (rowKey != null && parentKey != null) {
      Bytes childKey = rowKey.slice(parentKey.length(), rowKey.length());
      changeTail(
          parentKey,
          key.length(),
          tail ->
              tail.isOversized() || tail.containsRow(shape, sourceIndex, childKey)
                  ? tail
                  : Tail.UNKNOWN);
    }
  }

  /** Also makes a concurrent {@link #readTail} of {@code parentKey} discard its result. */
  private void changeTail(Bytes parentKey, int retainedBytes, UnaryOperator<Tail> change) {
    boolean isResident =
        spans.applyToSpan(
            parentKey,
            retainedBytes,
            (page, index) ->
                change.apply(index < 0 ? Tail.EMPTY : new Tail(page.copyValue(index))).encoded());
    if (isResident) {
      return;
    }
    CacheKey resultKey = createResultKey(parentKey);
    results.touch(resultKey);
    byte[] cached = results.get(resultKey, results.getVersion(resultKey));
    if (cached != null) {
      results.put(resultKey, change.apply(new Tail(Bytes.wrap(cached))).encoded().unwrap());
    }
  }

  /** Drops the tails that depend on the store keys {@code range}. */
  void clearRange(Span range) {
    for (int keySpaceId : shape.listKeySpaceIds()) {
      Span part = range.intersect(TailShape.getKeySpaceRange(keySpaceId));
      if (part != null) {
        Span parentKeys = TailShape.translateRange(part, shape.getHomeKeySpaceId());
        results.clearRange(parentKeys);
        spans.removeOverlappingSpans(parentKeys);
      }
    }
  }

  private CacheKey createResultKey(Bytes parentKey) {
    return CacheKey.of(resultKind, parentKey, parentKey.length());
  }
}
