package dev.muro.pgwire.io;

import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Carries the sessions that compute for long. A virtual thread is not preempted, so each task that
 * has waited too long for the pool gets a platform thread, and the kernel shares the cores. A
 * session has at most one task, which bounds the threads. They end when they are idle.
 */
final class LongTaskPool implements Executor {
  private static final long MAX_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** Keeps a backlog of short tasks from starting a thread for each. */
  private static final int MAX_STARTS_PER_CHECK = 8;

  private static final Executor TIMER =
      CompletableFuture.delayedExecutor(MAX_WAIT_NANOS, TimeUnit.NANOSECONDS, Runnable::run);

  private record QueuedTask(Runnable task, long queuedAtNanos) {}

  private final Executor pool;
  private final Queue<QueuedTask> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isCheckScheduled = new AtomicBoolean();

  LongTaskPool(int threadCount) {
    pool = Executors.newWorkStealingPool(threadCount);
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(new QueuedTask(task, System.nanoTime()));
    pool.execute(this::runNextTask);
    scheduleCheck();
  }

  private void runNextTask() {
    QueuedTask next = tasks.poll();
    if (next != null) {
      next.task().run();
    }
  }

  private void scheduleCheck() {
    if (!tasks.isEmpty() && isCheckScheduled.compareAndSet(false, true)) {
      TIMER.execute(this::startOverdueTasks);
    }
  }

  private void startOverdueTasks() {
    long nowNanos = System.nanoTime();
    long overdueCount =
        tasks.stream()
            .limit(MAX_STARTS_PER_CHECK)
            .filter(queued -> nowNanos - queued.queuedAtNanos() >= MAX_WAIT_NANOS)
            .count();
    isCheckScheduled.set(false);
    scheduleCheck();
    for (long count = 0; count < overdueCount; count++) {
      Thread.ofPlatform().name("sql-overflow").daemon().start(this::runNextTask);
    }
  }
}
