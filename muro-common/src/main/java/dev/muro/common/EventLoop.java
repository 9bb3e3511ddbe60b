package dev.muro.common;

import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A node's single protocol thread. Every method can be called from any thread. An exception that
 * escapes from a task is a broken invariant and stops the node.
 */
public interface EventLoop extends Executor {
  /** Runs {@code task} later, never inside this call, in the order of submission. */
  @Override
  void execute(Runnable task);

  /**
   * Like {@link #execute}, but spares the loop a wake-up while {@code isWakeUpPending} is true.
   * That must be thread-safe, and become false only in a task for which the loop is about to wake.
   * {@code task} then runs before any timer that is due at that wake-up, or right after it.
   */
  default void executeLazily(Runnable task, BooleanSupplier isWakeUpPending) {
    execute(task);
  }

  /** Runs {@code task} once, after {@code delayNanos} on the monotonic clock. */
  Cancellable schedule(long delayNanos, Runnable task);

  /** Runs blocking {@code work} on another thread. The future completes on the loop. */
  <T extends @Nullable Object> CompletableFuture<T> offload(WorkClass workClass, Callable<T> work);

  boolean isInLoop();

  /**
   * Runs {@code step} on the calling thread. The simulator may first let the loop run for any time,
   * as a preemption of that thread would.
   */
  default void runOnCaller(Runnable step) {
    step.run();
  }

  /**
   * Passes the outcome of {@code future} to {@code callback}, on the thread that completes it. An
   * exception from the callback stops the node, where a derived future would swallow it.
   */
  default <T extends @Nullable Object> void onComplete(
      CompletableFuture<T> future, BiConsumer<? super T, @Nullable Throwable> callback) {
    var _ =
        future.handle(
            (value, failure) -> {
              try {
                callback.accept(value, failure);
              } catch (RuntimeException | Error bug) {
                execute(
                    () -> {
                      throw bug;
                    });
              }
              return null;
            });
  }

  /**
   * Ends a chain of stages whose result nobody reads. A {@link MuroException} is an operating error
   * and is dropped. Any other failure stops the node, so a future that can fail in another way
   * needs {@link #onComplete}.
   */
  default void detach(CompletableFuture<?> future) {
    onComplete(
        future,
        (_, failure) -> {
          if (failure != null && !Futures.isOperatingError(failure)) {
            throw new IllegalStateException("a detached future failed", failure);
          }
        });
  }
}
