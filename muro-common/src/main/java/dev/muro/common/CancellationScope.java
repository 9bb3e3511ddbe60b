package dev.muro.common;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The cancellation and the lock timeout of the statement that the current thread runs. {@link
 * Futures#await} observes it, so a wait needs no code of its own to be cancellable.
 */
public final class CancellationScope {
  private static final CancellationScope NONE = new CancellationScope(() -> {});
  private static final ScopedValue<CancellationScope> CURRENT = ScopedValue.newInstance();

  private final Runnable cancellationCheck;
  private final Supplier<Duration> lockTimeout;

  /** What the thread of this scope waits for, if anything. */
  private volatile @Nullable CompletableFuture<Boolean> wakeUp;

  /**
   * Creates a scope.
   *
   * @param cancellationCheck throws a {@link MuroException} once the statement is cancelled. The
   *     canceller must call {@link #wakeThread}
   */
  public CancellationScope(Runnable cancellationCheck, Supplier<Duration> lockTimeout) {
    this.cancellationCheck = cancellationCheck;
    this.lockTimeout = lockTimeout;
  }

  /** Creates a scope without a lock timeout, whose waits check only when they begin. */
  public CancellationScope(Runnable cancellationCheck) {
    this(cancellationCheck, () -> Duration.ZERO);
  }

  /** Runs {@code body} in this scope. Threads that it starts are outside the scope. */
  public void runCancellable(Runnable body) {
    ScopedValue.where(CURRENT, this).run(body);
  }

  /** As {@link #runCancellable}, with a result. */
  public <T> T callCancellable(Supplier<T> body) {
    return ScopedValue.where(CURRENT, this).call(body::get);
  }

  /** Makes a waiting thread of this scope check for a cancellation. Thread-safe. */
  public void wakeThread() {
    CompletableFuture<Boolean> current = wakeUp;
    if (current != null) {
      current.complete(false);
    }
  }

  /** Runs {@code body}, which must complete after a cancellation too, such as an undo. */
  public static void runUncancellable(Runnable body) {
    NONE.runCancellable(body);
  }

  /** As {@link #runUncancellable}, with a result. */
  public static <T> T callUncancellable(Supplier<T> body) {
    return NONE.callCancellable(body);
  }

  /** Throws the error for the client if the statement of this thread is cancelled. */
  public static void checkCancellation() {
    CURRENT.orElse(NONE).cancellationCheck.run();
  }

  /** Returns whether this thread is in a scope other than that of {@link #runUncancellable}. */
  public static boolean isActive() {
    return !CURRENT.orElse(NONE).equals(NONE);
  }

  /** Returns whether {@link #checkCancellation} throws. */
  public static boolean isCancelled() {
    try {
      checkCancellation();
      return false;
    } catch (MuroException _) {
      return true;
    }
  }

  /** Returns the {@code lock_timeout} of the statement of this thread, or zero for none. */
  public static Duration getLockTimeout() {
    return CURRENT.orElse(NONE).lockTimeout.get();
  }

  /**
   * Blocks until {@code future} is done, or throws the cancellation. Returns if there is no scope.
   */
  static void awaitCompletion(CompletableFuture<?> future) {
    CancellationScope scope = CURRENT.orElse(NONE);
    while (!scope.equals(NONE) && !future.isDone()) {
      CompletableFuture<Boolean> current = future.handle((_, _) -> true);
      scope.wakeUp = current;
      try {
        scope.cancellationCheck.run();
        current.join();
      } finally {
        scope.wakeUp = null;
      }
    }
  }
}
