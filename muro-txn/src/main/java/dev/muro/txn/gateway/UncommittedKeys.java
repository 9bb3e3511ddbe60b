package dev.muro.txn.gateway;

import dev.muro.common.Span;
import dev.muro.txn.api.ReadResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Implements {@link Transaction#setUncommittedSpan}. Thread-safe. */
final class UncommittedKeys {
  private volatile @Nullable Span span;

  void setSpan(Span newSpan) {
    span = newSpan;
  }

  /** Withholds the results of {@code read} until the confirmation, if a row lies in the span. */
  CompletableFuture<List<ReadResult>> guardRead(
      LockingSession session, CompletableFuture<List<ReadResult>> read) {
    Span guarded = span;
    return guarded == null
        ? read
        : read.thenCompose(
            results ->
                results.stream()
                        .flatMap(result -> result.rows().stream())
                        .anyMatch(row -> guarded.contains(row.key()))
                    ? session.confirmReads().thenApply(_ -> results)
                    : CompletableFuture.completedFuture(results));
  }
}
