package dev.muro.storage;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.storage.cache.Tail;
import dev.muro.storage.cache.TailShape;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads raw store keys, which {@link StoreKeys} builds. User data is read through {@code Mvcc}. */
public interface StoreReader {
  /** Returns the value of {@code key}, or null if the key is absent. */
  @Nullable Bytes get(Bytes key);

  /**
   * Returns the value of each of {@code keys}. A view shares the work per file among the absent
   * ones.
   */
  default List<@Nullable Bytes> getAll(List<Bytes> keys) {
    List<@Nullable Bytes> values = new ArrayList<>(keys.size());
    keys.forEach(key -> values.add(get(key)));
    return values;
  }

  /**
   * Returns the tail of the parent whose user key in any key space is {@code prefix}, or null if
   * the caller must read the rows itself.
   */
  default @Nullable Tail readTail(TailShape shape, Bytes prefix) {
    return null;
  }

  /**
   * Opens an iterator that is positioned before the first entry of {@code range}. Only that of a
   * view is isolated from later writes.
   */
  StoreIterator openIterator(Span range, Direction direction);
}
