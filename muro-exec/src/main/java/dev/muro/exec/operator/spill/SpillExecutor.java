package dev.muro.exec.operator.spill;

import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Runs the I/O of spill files. No thread can leave a call into a hung disk, so a statement that
 * made the call itself would ignore its cancellation and keep its locks. Thread-safe.
 */
public final class SpillExecutor {
  /** Far above the time for one page on a busy disk. */
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** Uses the caller's thread, as a simulation must. */
  public static final SpillExecutor INLINE = new SpillExecutor(Runnable::run, TIMEOUT);

  private final Executor executor;
  private final Duration timeout;
  private final AtomicInteger overdueCount = new AtomicInteger();

  SpillExecutor(Executor executor, Duration timeout) {
    this.executor = executor;
    this.timeout = timeout;
  }

  /** Creates an executor whose threads end when they are idle. */
  public static SpillExecutor createThreaded() {
    return new SpillExecutor(
        Executors.newCachedThreadPool(Thread.ofPlatform().name("spill-io").daemon().factory()),
        TIMEOUT);
  }

  /**
   * Waits for {@code operation}, which continues after a cancellation or a timeout. While one is
   * overdue, no other starts, which bounds the blocked threads.
   */
  void runOperation(Runnable operation) {
    if (overdueCount.get() > 0 || !Futures.await(startOperation(operation))) {
      throw new MuroException(
          SqlState.IO_ERROR,
          "the disk of the spill files has not answered within " + timeout.toMillis() + " ms");
    }
  }

  private CompletableFuture<Boolean> startOperation(Runnable operation) {
    CompletableFuture<Void> completion = CompletableFuture.runAsync(operation, executor);
    // In two halves, so that a pause of the whole process does not count as a hung disk.
    return awaitHalfTimeout(completion)
        .thenCompose(_ -> awaitHalfTimeout(completion))
        .thenApply(
            inTime -> {
              if (!inTime) {
                overdueCount.incrementAndGet();
                var _ = completion.whenComplete((_, _) -> overdueCount.decrementAndGet());
              }
              return inTime;
            });
  }

  private CompletableFuture<Boolean> awaitHalfTimeout(CompletableFuture<Void> completion) {
    return completion
        .thenApply(_ -> true)
        .completeOnTimeout(false, timeout.toNanos() / 2, TimeUnit.NANOSECONDS);
  }

  /** Runs {@code operation} without waiting for it. */
  void detachOperation(Runnable operation) {
    Futures.logFailure(CompletableFuture.runAsync(operation, executor));
  }
}
