package dev.muro.txn.gateway;

import static java.util.Objects.requireNonNull;

import dev.muro.txn.routing.NodeServices;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets concurrent callers share a round of requests. It starts after all their calls, so its result
 * is fresh for each. Confined to the node loop.
 */
final class SharedRound<T> {
  private final NodeServices node;
  private final LongSupplier intervalNanos;
  private final Supplier<CompletableFuture<T>> starter;
  private @Nullable CompletableFuture<T> nextRound;
  private long nextStartNanos = Long.MIN_VALUE;

  /** Calls {@code starter} at most once per {@code intervalNanos}. Rounds can overlap. */
  SharedRound(
      NodeServices node, LongSupplier intervalNanos, Supplier<CompletableFuture<T>> starter) {
    this.node = node;
    this.intervalNanos = intervalNanos;
    this.starter = starter;
  }

  CompletableFuture<T> joinRound() {
    CompletableFuture<T> round = nextRound;
    if (round == null) {
      round = new CompletableFuture<>();
      nextRound = round;
      long nowNanos = node.getMonotonicNanos();
      if (nowNanos >= nextStartNanos) {
        startRound();
      } else {
        node.schedule(nextStartNanos - nowNanos, this::startRound);
      }
    }
    return round;
  }

  private void startRound() {
    CompletableFuture<T> round = requireNonNull(nextRound);
    nextRound = null;
    nextStartNanos = node.getMonotonicNanos() + intervalNanos.getAsLong();
    GatewayContext.forwardResult(starter.get(), round);
  }
}
