package dev.muro.storage.mvcc;

import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.Span;
import dev.muro.storage.Direction;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.StoreReader;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over the keys of a span in order, also those that are invisible at its timestamp. It
 * passes on the store's arrays instead of copies. Not thread-safe.
 */
public final class VersionCursor implements AutoCloseable {
  private final HistoryCursor history;
  private final long timestamp;
  private final StoreIterator iterator;
  private Bytes storeKey = Bytes.EMPTY;
  private Bytes newest = Bytes.EMPTY;

  public VersionCursor(StoreReader reader, Span span, long timestamp) {
    history = new HistoryCursor(reader, span);
    this.timestamp = timestamp;
    iterator = reader.openIterator(VersionCodec.getNewestRange(span), Direction.FORWARD);
  }

  /** Advances to the next key. Returns false at the end of the span. */
  public boolean next() {
    if (!iterator.next()) {
      return false;
    }
    storeKey = iterator.getKey();
    newest = iterator.getValue();
    return true;
  }

  public Bytes copyKey() {
    return VersionCodec.decodeNewestKey(storeKey);
  }

  /** Returns a reader whose remaining bytes are the key. */
  public BytesReader openKey() {
    return VersionCodec.openNewestKey(storeKey);
  }

  /** Returns the timestamp of the key's newest version, which may be above the cursor's. */
  public long getNewestTimestamp() {
    return VersionCodec.decodeTimestamp(newest);
  }

  /** Returns a reader of the value at the cursor's timestamp, or null if the key was absent. */
  public @Nullable BytesReader openValue() {
    if (getNewestTimestamp() <= timestamp) {
      return VersionCodec.openValue(newest);
    }
    Bytes value =
        VersionChain.getOldestTimestamp(newest) <= timestamp
            ? VersionChain.decodeValue(newest, timestamp)
            : history.findValue(copyKey(), timestamp);
    return value == null ? null : new BytesReader(value);
  }

  @Override
  public void close() {
    history.close();
    iterator.close();
  }
}
