package dev.muro.planner.shipping;

import dev.muro.common.NodeId;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Carries shipped reads between nodes, and supplies the clock of their timeouts. Thread-safe. */
public interface ShippingTransport {
  /** Starts answering this node's requests with {@code handler}, which does not block. */
  void serve(Function<ShippedRead, CompletableFuture<ShippedReadResponse>> handler);

  /** Returns how long a gateway waits for {@code destination} before it runs the query itself. */
  long computeTimeoutNanos(NodeId destination);

  /** Delivers {@code request} at most once. The future fails after the request's timeout. */
  CompletableFuture<ShippedReadResponse> send(NodeId destination, ShippedRead request);

  /** Returns the peers that do not answer. The set is immutable. */
  Set<NodeId> getUnreachablePeers();

  long getMonotonicNanos();

  /** Runs {@code task}, which does not block, after {@code delayNanos}. */
  void scheduleTask(long delayNanos, Runnable task);
}
