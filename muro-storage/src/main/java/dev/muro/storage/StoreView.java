package dev.muro.storage;

import dev.muro.common.Span;
import dev.muro.storage.segment.SealedRange;
import org.jspecify.annotations.Nullable;

/**
 * An immutable, thread-safe view of the store at the time it was opened. Later writes, imports and
 * replica removals do not change it. It retains overwritten data until it is closed.
 */
public interface StoreView extends StoreReader, AutoCloseable {
  /** Returns the first store keys of {@code range} that a column segment covers, or null. */
  default @Nullable SealedRange findSealedRange(Span range) {
    return null;
  }

  @Override
  void close();
}
