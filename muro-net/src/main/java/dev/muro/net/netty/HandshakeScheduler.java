package dev.muro.net.netty;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;

/**
 * Orders the computations of TLS handshakes, so that an overloaded node completes some handshakes
 * within their timeout. In arrival order it would complete none, and all dialers would retry.
 * Handshakes that have started run first, then the most recently accepted connection. Thread-safe.
 */
final class HandshakeScheduler {
  private final Executor pool;

  /** Guarded by this, as is {@link #initialTasks}. The pool has one call pending for each task. */
  private final Deque<Runnable> startedTasks = new ArrayDeque<>();

  private final Deque<Runnable> initialTasks = new ArrayDeque<>();

  HandshakeScheduler(Executor pool) {
    this.pool = pool;
  }

  /** Schedules {@code task} of a handshake that this node has dialed. */
  void executeStartedTask(Runnable task) {
    addTask(startedTasks, task);
  }

  /**
   * Returns the executor for one accepted connection. It skips a task if {@code isOpen} is false by
   * then.
   */
  Executor createAcceptorExecutor(BooleanSupplier isOpen) {
    AtomicBoolean started = new AtomicBoolean();
    return task ->
        addTask(
            started.getAndSet(true) ? startedTasks : initialTasks,
            () -> {
              if (isOpen.getAsBoolean()) {
                task.run();
              }
            });
  }

  private void addTask(Deque<Runnable> tasks, Runnable task) {
    synchronized (this) {
      tasks.add(task);
    }
    pool.execute(() -> takeNextTask().run());
  }

  private synchronized Runnable takeNextTask() {
    return startedTasks.isEmpty() ? initialTasks.removeLast() : startedTasks.removeFirst();
  }
}
