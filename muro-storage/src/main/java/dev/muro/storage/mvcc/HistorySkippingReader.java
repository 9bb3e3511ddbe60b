package dev.muro.storage.mvcc;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.storage.Direction;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.StoreReader;
import dev.muro.storage.StoreView;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;

/**
 * Reads a view, and seeks no older version in a span that has none, as that of a table with only
 * insertions. A read below an insertion would otherwise cost a seek. Not thread-safe.
 */
public final class HistorySkippingReader implements StoreReader {
  private static final StoreIterator NO_ENTRIES =
      new StoreIterator() {
        @Override
        public boolean next() {
          return false;
        }

        @Override
        public Bytes getKey() {
          throw new NoSuchElementException("the range is empty");
        }

        @Override
        public Bytes getValue() {
          return getKey();
        }

        @Override
        public void close() {}
      };

  private final StoreView view;
  private final Span historyRange;

  /** Null until a read needs the history. */
  private @Nullable Boolean hasHistory;

  public HistorySkippingReader(StoreView view, Span userSpan) {
    this.view = view;
    historyRange = VersionCodec.getHistoryRange(userSpan);
  }

  @Override
  public @Nullable Bytes get(Bytes key) {
    return view.get(key);
  }

  @Override
  public StoreIterator openIterator(Span range, Direction direction) {
    return historyRange.contains(range) && !hasHistory()
        ? NO_ENTRIES
        : view.openIterator(range, direction);
  }

  private boolean hasHistory() {
    if (hasHistory == null) {
      try (StoreIterator entries = view.openIterator(historyRange, Direction.FORWARD)) {
        hasHistory = entries.next();
      }
    }
    return hasHistory;
  }
}
