package dev.muro.txn.api;

import dev.muro.common.Span;
import dev.muro.storage.StoreView;

/** The result of {@link KvSnapshot#openLocalView}. */
public sealed interface LocalView {
  /** {@code store} has every write to {@code span} up to the snapshot's timestamp. Close it. */
  record Open(Span span, StoreView store) implements LocalView {}

  /** This node has no copy that can serve the key now. An ordinary read finds another. */
  record Absent() implements LocalView {}
}
