package dev.muro.storage.cache;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.storage.Direction;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.StoreReader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Returns the entries of a cached scan, and then continues in the store if there may be more. */
final class ReplayingIterator implements StoreIterator {
  private final StoreReader store;
  private final Span range;
  private final Direction direction;
  private final CachedScan cached;
  private final Consumer<CachedScan> extensionListener;

  /** Opened when the cached entries run out. */
  private @Nullable StoreIterator continuation;

  /** Once the continuation is open, the first entries from both sources. */
  private List<CachedScan.Entry> recorded = List.of();

  private int position;
  private CachedScan.@Nullable Entry current;
  private boolean exhausted;

  /** {@code extensionListener} gets what a short scan has learned from the store, at its close. */
  ReplayingIterator(
      StoreReader store,
      Span range,
      Direction direction,
      CachedScan cached,
      Consumer<CachedScan> extensionListener) {
    this.store = store;
    this.range = range;
    this.direction = direction;
    this.cached = cached;
    this.extensionListener = extensionListener;
  }

  @Override
  public boolean next() {
    current = exhausted ? null : readEntry();
    exhausted = current == null;
    return !exhausted;
  }

  private CachedScan.@Nullable Entry readEntry() {
    if (position < cached.entries().size()) {
      return cached.entries().get(position++);
    }
    if (cached.complete()) {
      return null;
    }
    if (continuation == null) {
      continuation = store.openIterator(getRemainder(), direction);
      recorded = new ArrayList<>(cached.entries());
    }
    if (!continuation.next()) {
      return null;
    }
    CachedScan.Entry entry = new CachedScan.Entry(continuation.getKey(), continuation.getValue());
    if (position++ < CachedScan.MAX_ENTRY_COUNT) {
      recorded.add(entry);
    }
    return entry;
  }

  private Span getRemainder() {
    if (cached.entries().isEmpty()) {
      return range;
    }
    Bytes lastKey = cached.entries().getLast().key();
    return direction == Direction.FORWARD
        ? new Span(lastKey.successor(), range.end())
        : new Span(range.start(), lastKey);
  }

  @Override
  public Bytes getKey() {
    return getCurrent().key();
  }

  @Override
  public Bytes getValue() {
    return getCurrent().value();
  }

  private CachedScan.Entry getCurrent() {
    if (current == null) {
      throw new IllegalStateException("the iterator is not positioned on an entry");
    }
    return current;
  }

  @Override
  public void close() {
    if (continuation != null) {
      continuation.close();
      continuation = null;
      if (position <= CachedScan.MAX_ENTRY_COUNT) {
        extensionListener.accept(new CachedScan(recorded, exhausted));
      }
    }
    current = null;
    exhausted = true;
  }
}
