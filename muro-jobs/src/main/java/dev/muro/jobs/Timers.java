package dev.muro.jobs;

import dev.muro.common.Environment;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.NodeId;
import dev.muro.common.SqlState;
import dev.muro.net.Transport;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Blocking waits on the node's timer, which the simulator controls too. */
public final class Timers {
  private static final Duration REACHABILITY_INTERVAL = Duration.ofMillis(500);

  private Timers() {}

  public static void sleepFor(Environment environment, Duration duration) {
    var _ = awaitSuccess(environment, new CompletableFuture<>(), duration);
  }

  /** Returns whether {@code future} completes normally within {@code timeout}. */
  public static boolean awaitSuccess(
      Environment environment, CompletableFuture<?> future, Duration timeout) {
    CompletableFuture<Boolean> outcome = future.handle((_, failure) -> failure == null);
    environment.loop().schedule(timeout.toNanos(), () -> outcome.complete(false));
    return Futures.await(outcome);
  }

  /** Returns the result of {@code call}, or fails with 57P03 once {@code node} is unreachable. */
  public static <T> T awaitResponse(
      Environment environment, Transport transport, NodeId node, CompletableFuture<T> call) {
    while (!awaitSuccess(environment, call.handle((_, _) -> true), REACHABILITY_INTERVAL)) {
      if (!transport.isReachable(node)) {
        throw new MuroException(SqlState.CANNOT_CONNECT_NOW, "node " + node + " is unreachable");
      }
    }
    return Futures.await(call);
  }
}
