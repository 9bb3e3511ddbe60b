package dev.muro.jobs;

import dev.muro.common.Environment;
import dev.muro.common.Futures;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Blocking waits on the node's timer, which the simulator controls too. */
public final class Timers {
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
}
