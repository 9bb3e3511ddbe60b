package dev.muro.txn.api;

import dev.muro.common.Span;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The committed changes in this node's replicas. Thread-safe. */
public interface ChangeSource {
  /**
   * Opens this node's replica of {@code spans}, which lie in one group, once it has all their
   * versions up to {@code timestamp} and no more can commit. The group's change stream then records
   * for two minutes.
   */
  CompletableFuture<ChangeView> openChanges(List<Span> spans, long afterTimestamp, long timestamp);

  /** Returns the node's clock. Any timestamp up to it is a valid end of a range of changes. */
  CompletableFuture<Long> readClock();
}
