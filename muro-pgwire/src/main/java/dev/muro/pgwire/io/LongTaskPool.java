package dev.muro.pgwire.io;

import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Carries the sessions that compute for long. Sessions of high priority go first, then other open
 * transactions, and then new ones. A virtual thread is not preempted, so a task that has waited too
 * long for the pool gets a platform thread, and the kernel shares the cores. A session has at most
 * one task, which bounds the threads. They end when they are idle.
 */
final class LongTaskPool implements Executor {
  private static final long MAX_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** Keeps a backlog of short tasks from starting a thread for each. */
  private static final int MAX_STARTS_PER_CHECK = 8;

  private static final Executor TIMER =
      CompletableFuture.delayedExecutor(MAX_WAIT_NANOS, TimeUnit.NANOSECONDS, Runnable::run);

  /** The executors of one pool, in the order in which it serves them. */
  record Queues(Executor urgent, Executor open, Executor arrivals) {}

  private record QueuedTask(Runnable task, long queuedAtNanos) {}

  private final Executor pool;
  private final Queue<QueuedTask> urgentTasks = new ConcurrentLinkedQueue<>();
  private final Queue<QueuedTask> tasks = new ConcurrentLinkedQueue<>();
  private final Queue<QueuedTask> arrivals = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isCheckScheduled = new AtomicBoolean();

  /** When a thread of {@link #pool} last began one of {@link #arrivals}. */
  private volatile long lastArrivalNanos = System.nanoTime();

  LongTaskPool(int threadCount) {
    pool = Executors.newWorkStealingPool(threadCount);
  }

  @Override
  public void execute(Runnable task) {
    enqueueTask(tasks, task);
  }

  Queues getQueues() {
    return new Queues(
        task -> enqueueTask(urgentTasks, task), this, task -> enqueueTask(arrivals, task));
  }

  private void enqueueTask(Queue<QueuedTask> queue, Runnable task) {
    queue.add(new QueuedTask(task, System.nanoTime()));
    pool.execute(this::runNextTask);
    scheduleCheck();
  }

  private void runNextTask() {
    if (!runFirstOf(urgentTasks) && !runFirstOf(tasks)) {
      lastArrivalNanos = System.nanoTime();
      runFirstOf(arrivals);
    }
  }

  private static boolean runFirstOf(Queue<QueuedTask> queue) {
    QueuedTask next = queue.poll();
    if (next != null) {
      next.task().run();
    }
    return next != null;
  }

  private void scheduleCheck() {
    if (!(urgentTasks.isEmpty() && tasks.isEmpty() && arrivals.isEmpty())
        && isCheckScheduled.compareAndSet(false, true)) {
      TIMER.execute(this::startOverdueTasks);
    }
  }

  private void startOverdueTasks() {
    isCheckScheduled.set(false);
    scheduleCheck();
    startThreadsFor(urgentTasks);
    startThreadsFor(tasks);
    // While the pool advances, further transactions would only slow the open ones.
    if (System.nanoTime() - lastArrivalNanos >= MAX_WAIT_NANOS) {
      startThreadsFor(arrivals);
    }
  }

  private static void startThreadsFor(Queue<QueuedTask> queue) {
    long nowNanos = System.nanoTime();
    long overdueCount =
        queue.stream()
            .limit(MAX_STARTS_PER_CHECK)
            .filter(queued -> nowNanos - queued.queuedAtNanos() >= MAX_WAIT_NANOS)
            .count();
    for (long count = 0; count < overdueCount; count++) {
      Thread.ofPlatform().name("sql-overflow").daemon().start(() -> runFirstOf(queue));
    }
  }
}
