package dev.muro.schema.store;

import dev.muro.common.CancellationScope;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Lets concurrent callers share one run of a blocking task, and its failure. Thread-safe. */
public final class SingleFlight {
  private final AtomicReference<@Nullable CompletableFuture<Boolean>> current =
      new AtomicReference<>();

  private final UnaryOperator<CompletableFuture<Boolean>> waitLimiter;

  /** {@code waitLimiter} applies a caller's own deadline to the run that it joins. */
  public SingleFlight(UnaryOperator<CompletableFuture<Boolean>> waitLimiter) {
    this.waitLimiter = waitLimiter;
  }

  /** Runs {@code task}, or waits for the task that another thread is running. */
  public void runOrJoin(Runnable task) {
    CompletableFuture<Boolean> own = new CompletableFuture<>();
    for (CompletableFuture<Boolean> running;
        (running = current.compareAndExchange(null, own)) != null; ) {
      if (Futures.await(waitLimiter.apply(running))) {
        return;
      }
    }
    boolean hasSucceeded = false;
    try {
      task.run();
      hasSucceeded = true;
    } catch (RuntimeException | Error failure) {
      boolean isLockTimeout =
          failure instanceof MuroException error
              && error.getSqlState() == SqlState.LOCK_NOT_AVAILABLE;
      // After this caller's own cancellation or timeout, another caller runs its task.
      if (!isLockTimeout && !CancellationScope.isCancelled()) {
        own.completeExceptionally(failure);
      }
      throw failure;
    } finally {
      current.set(null);
      own.complete(hasSucceeded);
    }
  }
}
