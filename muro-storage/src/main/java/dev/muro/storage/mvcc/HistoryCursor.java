package dev.muro.storage.mvcc;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.storage.Direction;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.StoreReader;
import org.jspecify.annotations.Nullable;

/**
 * Finds the superseded versions of ascending keys. After a bulk write most keys of an older scan
 * need one, and a step of an iterator costs far less than opening one. Not thread-safe.
 */
final class HistoryCursor implements AutoCloseable {
  /** Beyond this many entries between two keys, the iterator is opened again. */
  private static final int MAX_STEP_COUNT = 16;

  private final StoreReader reader;
  private final Bytes end;
  private @Nullable StoreIterator iterator;

  /** The iterator's key; null before it is opened, and at its end. */
  private @Nullable Bytes position;

  HistoryCursor(StoreReader reader, Span span) {
    this.reader = reader;
    end = VersionCodec.getHistoryRange(span).end();
  }

  /**
   * Returns the value at {@code timestamp} of {@code key}, whose newest entry starts above that.
   */
  @Nullable Bytes findValue(Bytes key, long timestamp) {
    Span range = VersionCodec.getHistoryRange(key, timestamp);
    StoreIterator current = iterator == null ? openAt(range.start()) : iterator;
    for (int step = 0; position != null && position.compareTo(range.start()) < 0; step++) {
      if (step == MAX_STEP_COUNT) {
        current = openAt(range.start());
      } else {
        position = current.next() ? current.getKey() : null;
      }
    }
    return position != null && range.contains(position)
        ? VersionChain.decodeValue(current.getValue(), timestamp)
        : null;
  }

  @Override
  public void close() {
    if (iterator != null) {
      iterator.close();
      iterator = null;
    }
  }

  private StoreIterator openAt(Bytes start) {
    close();
    StoreIterator opened = reader.openIterator(new Span(start, end), Direction.FORWARD);
    iterator = opened;
    position = opened.next() ? opened.getKey() : null;
    return opened;
  }
}
