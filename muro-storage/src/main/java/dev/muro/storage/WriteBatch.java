package dev.muro.storage;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Changes that {@link Store#write} applies atomically. A later change overrides an earlier one, and
 * {@link #get} sees the changes made so far. Not thread-safe.
 */
public final class WriteBatch {
  /** Beyond this size, {@link #putEarly} bypasses the batch. */
  static final int MAX_RETAINED_BYTES = 256 << 10;

  private final StoreReader base;
  private final List<Span> deletedRanges = new ArrayList<>(0);

  /** Applied after {@code deletedRanges}. */
  private final PointWrites pointWrites = new PointWrites();

  private long sizeBytes;

  /** Creates an empty batch whose reads fall through to {@code base}. */
  public WriteBatch(StoreReader base) {
    this.base = base;
  }

  public void put(Bytes key, Bytes value) {
    addWrite(key, value, /* isInsertion= */ false);
  }

  private void addWrite(Bytes key, @Nullable Bytes value, boolean isInsertion) {

    Bytes replaced = pointWrites.addWrite(key, value, isInsertion);

    sizeBytes +=
        (value == null ? 0 : value.length())
            + (replaced == null ? key.length() : -replaced.length());
  }

  /**
   * Like {@link #put}, for a write that is harmless without the rest of the batch. A large batch of
   * a {@link Store} passes it to that store at once, so any number of them needs bounded memory.
   */
  public void putEarly(Bytes key, Bytes value) {
    if (sizeBytes > MAX_RETAINED_BYTES
        && base instanceof Store store
        && pointWrites.findIndex(key) == PointWrites.ABSENT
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
    addWrite(key, value, /* isInsertion= */ true);
  }

  public void delete(Bytes key) {
    addWrite(key, null, /* isInsertion= */ false);
  }

  /** Returns an upper bound of the size of the keys and values of the point writes. */
  public long getSizeBytes() {
    return sizeBytes;
  }

  /** Deletes every key in {@code range}, in constant time in the store. */
  public void deleteRange(Span range) {
    for (int index = 0; index < pointWrites.size(); index++) {
      if (range.contains(pointWrites.getKey(index))) {
        delete(pointWrites.getKey(index));
      }
    }
    deletedRanges.add(range);
  }

  /** Returns the value that {@code key} will have once this batch is written. */
  public @Nullable Bytes get(Bytes key) {
    int index = pointWrites.findIndex(key);
    if (index != PointWrites.ABSENT) {
      return pointWrites.getValue(index);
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
    return deletedRanges.isEmpty() ? List.of() : Collections.unmodifiableList(deletedRanges);
  }

  /** Returns the writes that a store applies second. A null value deletes its key. */
  public PointWrites getPointWrites() {
    return pointWrites;
  }
}
