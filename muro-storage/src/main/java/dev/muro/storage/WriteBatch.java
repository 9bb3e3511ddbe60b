package dev.muro.storage;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Changes that {@link Store#write} applies atomically. A later change overrides an earlier one, and
 * {@link #get} sees the changes made so far. Not thread-safe.
 */
public final class WriteBatch {
  /** Beyond this size, {@link #putEarly} bypasses the batch. */
  static final int MAX_RETAINED_BYTES = 256 << 10;

  private final StoreReader base;
  private final List<Span> deletedRanges = new ArrayList<>();

  /** Applied after {@code deletedRanges}. A null value deletes its key. */
  private final Map<Bytes, @Nullable Bytes> pointWrites = new LinkedHashMap<>();

  /** The keys that are absent before {@code pointWrites} are applied, as far as is known. */
  private Set<Bytes> insertedKeys = Set.of();

  private long sizeBytes;

  /** Creates an empty batch whose reads fall through to {@code base}. */
  public WriteBatch(StoreReader base) {
    this.base = base;
  }

  public void put(Bytes key, Bytes value) {
    Bytes replaced = pointWrites.put(key, value);
    sizeBytes += value.length() + (replaced == null ? key.length() : -replaced.length());
  }

  /**
   * Like {@link #put}, for a write that is harmless without the rest of the batch. A large batch of
   * a {@link Store} passes it to that store at once, so any number of them needs bounded memory.
   */
  public void putEarly(Bytes key, Bytes value) {
    if (sizeBytes > MAX_RETAINED_BYTES
        && base instanceof Store store
        && !pointWrites.containsKey(key)
        && !isInDeletedRange(key)) {
      WriteBatch single = store.createBatch();
      single.put(key, value);
      store.write(single);
    } else {
      put(key, value);
    }
  }

  /**
   * Like {@link #put}, for a {@code key} that is certainly absent. If it is deleted soon, the store
   * can drop both writes instead of keeping a tombstone.
   */
  public void insert(Bytes key, Bytes value) {
    if (!pointWrites.containsKey(key)) {
      insertedKeys = insertedKeys.isEmpty() ? new HashSet<>() : insertedKeys;
      insertedKeys.add(key);
    }
    put(key, value);
  }

  public void delete(Bytes key) {
    if (isInserted(key)) {
      pointWrites.remove(key);
    } else {
      pointWrites.put(key, null);
      sizeBytes += key.length();
    }
  }

  /** Returns true only if {@code key} is absent once the ranges of this batch are deleted. */
  public boolean isInserted(Bytes key) {
    return !insertedKeys.isEmpty() && insertedKeys.contains(key);
  }

  /** Returns an upper bound of the size of the keys and values of the point writes. */
  public long getSizeBytes() {
    return sizeBytes;
  }

  /** Deletes every key in {@code range}, in constant time in the store. */
  public void deleteRange(Span range) {
    pointWrites.keySet().removeIf(range::contains);
    deletedRanges.add(range);
  }

  /** Returns the value that {@code key} will have once this batch is written. */
  public @Nullable Bytes get(Bytes key) {
    Bytes value = pointWrites.get(key);
    if (value != null || pointWrites.containsKey(key)) {
      return value;
    }
    return isInDeletedRange(key) ? null : base.get(key);
  }

  private boolean isInDeletedRange(Bytes key) {
    for (Span range : deletedRanges) {
      if (range.contains(key)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the ranges that a store deletes first. */
  public List<Span> getDeletedRanges() {
    return Collections.unmodifiableList(deletedRanges);
  }

  /** Returns the writes that a store applies second. A null value deletes its key. */
  public Map<Bytes, @Nullable Bytes> getPointWrites() {
    return Collections.unmodifiableMap(pointWrites);
  }
}
