package dev.muro.table.hint;

import dev.muro.common.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Guesses the row that a key of a unique global index points to, which saves the trip to that
 * index. A hint may be wrong: the reader verifies it against the row. Thread-safe.
 */
public interface KeyHints {
  /** Knows nothing. */
  KeyHints NONE = _ -> null;

  /** Returns the probable suffix of the row with {@code indexKey}. */
  @Nullable Bytes findSuffix(Bytes indexKey);

  /** Asks nearby nodes for the missing hints among {@code indexKeys}, of one index. Blocking. */
  default void fetchSuffixes(List<Bytes> indexKeys) {}

  /**
   * Returns the hint or null for each of {@code indexKeys}, after fetching missing ones. Blocking.
   */
  default List<@Nullable Bytes> resolveSuffixes(List<Bytes> indexKeys) {
    List<@Nullable Bytes> suffixes = new ArrayList<>(indexKeys.size());
    indexKeys.forEach(key -> suffixes.add(findSuffix(key)));
    if (suffixes.contains(null)) {
      fetchSuffixes(indexKeys);
      suffixes.clear();
      indexKeys.forEach(key -> suffixes.add(findSuffix(key)));
    }
    return suffixes;
  }

  /** Reports what the authoritative index holds. */
  default void recordSuffix(Bytes indexKey, Bytes suffix) {}

  /**
   * Adds the index keys and suffixes that {@code scanner} passes to its argument, unless the index
   * {@code keySpaceId} was scanned recently. Blocks while any such scan of the index runs.
   */
  default void loadFromRows(int keySpaceId, Consumer<BiConsumer<Bytes, Bytes>> scanner) {}
}
