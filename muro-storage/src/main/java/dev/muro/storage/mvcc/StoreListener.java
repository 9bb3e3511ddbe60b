package dev.muro.storage.mvcc;

import dev.muro.common.Bytes;
import dev.muro.common.Span;

/** Learns which user keys change. It is called on the writing thread, and must not block. */
public interface StoreListener {
  /** Returns whether {@link #recordWrite} has to be called. */
  boolean isListening();

  /**
   * Called after a newest version of {@code key} was written. Version collection is not reported.
   *
   * @param versions the stored entry, for {@link Mvcc#decodeNewestValue}
   */
  void recordWrite(Bytes key, Bytes versions);

  /** Called after {@code span} was deleted or imported, and also before an import. */
  void recordReplacement(Span span);
}
