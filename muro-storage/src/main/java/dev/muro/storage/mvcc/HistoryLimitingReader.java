package dev.muro.storage.mvcc;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.storage.ColdReadException;
import dev.muro.storage.Direction;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.StoreKeys;
import dev.muro.storage.StoreReader;
import org.jspecify.annotations.Nullable;

/**
 * Throws {@link ColdReadException} after {@link #MAX_SEEK_COUNT} seeks in the history. A scan of
 * the store needs one for each row that is newer than its timestamp, as all rows of a running load
 * are. A view's scan needs only one for all of them. Not thread-safe.
 */
public final class HistoryLimitingReader implements StoreReader {
  static final int MAX_SEEK_COUNT = 16;

  private final StoreReader base;
  private int seekCount;

  public HistoryLimitingReader(StoreReader base) {
    this.base = base;
  }

  @Override
  public @Nullable Bytes get(Bytes key) {
    return base.get(key);
  }

  @Override
  public StoreIterator openIterator(Span range, Direction direction) {
    if (!range.start().isEmpty()
        && range.start().get(0) == StoreKeys.HISTORY_SECTION
        && ++seekCount > MAX_SEEK_COUNT) {
      throw new ColdReadException("the read needs over " + MAX_SEEK_COUNT + " old versions", null);
    }
    return base.openIterator(range, direction);
  }
}
