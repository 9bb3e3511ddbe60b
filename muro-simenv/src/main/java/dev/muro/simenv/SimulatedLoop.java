package dev.muro.simenv;

import dev.muro.common.Cancellable;
import dev.muro.common.EventLoop;
import dev.muro.common.WorkClass;
import java.util.ArrayDeque;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The loop of one run of one node. Tasks take no virtual time; offloaded work does. */
final class SimulatedLoop implements EventLoop {
  private final Scheduler scheduler;
  private final SimulatedClock clock;
  private final LongSupplier offloadDelayNanos;
  private final ArrayDeque<Runnable> readyTasks = new ArrayDeque<>();

  /** The first element is in progress. */
  private final ArrayDeque<OffloadedWork<?>> logQueue = new ArrayDeque<>();

  private Executor taskRunner = Runnable::run;
  private boolean stopped;
  private boolean paused;
  private boolean inOffloadedWork;
  private LongSupplier preemptionNanos = () -> 0;

  SimulatedLoop(Scheduler scheduler, SimulatedClock clock, LongSupplier offloadDelayNanos) {
    this.scheduler = scheduler;
    this.clock = clock;
    this.offloadDelayNanos = offloadDelayNanos;
  }

  @Override
  public void execute(Runnable task) {
    if (!stopped) {
      readyTasks.add(task);
      scheduler.schedule(0, this::runReadyTask);
    }
  }

  @Override
  public void runOnCaller(Runnable step) {
    long delayNanos = preemptionNanos.getAsLong();
    if (delayNanos > 0 || paused || stopped) {
      executeAfter(delayNanos, step);
    } else {
      step.run();
    }
  }

  void setPreemption(LongSupplier delayNanos) {
    preemptionNanos = delayNanos;
  }

  void setTaskRunner(Executor runner) {
    taskRunner = runner;
  }

  private void runReadyTask() {
    if (!stopped && !paused && !readyTasks.isEmpty()) {
      taskRunner.execute(readyTasks.remove());
    }
  }

  private void executeAfter(long trueDelayNanos, Runnable task) {
    scheduler.schedule(trueDelayNanos, () -> execute(task));
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    Timer timer =
        new Timer(clock.getMonotonicNanos() + Math.clamp(delayNanos, 0, Long.MAX_VALUE / 4), task);
    timer.arm();
    return timer;
  }

  @Override
  public <T extends @Nullable Object> CompletableFuture<T> offload(
      WorkClass workClass, Callable<T> work) {
    OffloadedWork<T> offloaded = new OffloadedWork<>(work);
    if (workClass == WorkClass.LOG) {
      logQueue.add(offloaded);
      if (logQueue.size() == 1) {
        executeAfter(offloadDelayNanos.getAsLong(), this::runNextLogWork);
      }
    } else {
      executeAfter(
          offloadDelayNanos.getAsLong(),
          () -> executeAfter(offloadDelayNanos.getAsLong() / 10, offloaded.perform()));
    }
    return offloaded.future;
  }

  private void runNextLogWork() {
    execute(logQueue.element().perform());
    logQueue.remove();
    if (!logQueue.isEmpty()) {
      executeAfter(offloadDelayNanos.getAsLong(), this::runNextLogWork);
    }
  }

  /** Runs the log work that a crash interrupts, and discards its result. */
  void runPendingLogWork() {
    if (!logQueue.isEmpty()) {
      logQueue.element().perform();
    }
  }

  /** The test's own code counts as the loop too, so it can call loop-confined methods directly. */
  @Override
  public boolean isInLoop() {
    return !inOffloadedWork;
  }

  boolean isPaused() {
    return paused;
  }

  boolean isStopped() {
    return stopped;
  }

  void stop() {
    stopped = true;
  }

  void pause() {
    paused = true;
  }

  void resume() {
    paused = false;
    readyTasks.forEach(_ -> scheduler.schedule(0, this::runReadyTask));
  }

  private final class Timer implements Cancellable {
    private final long deadlineNanos;
    private @Nullable Runnable task;

    Timer(long deadlineNanos, Runnable task) {
      this.deadlineNanos = deadlineNanos;
      this.task = task;
    }

    void arm() {
      scheduler.schedule(
          clock.toTrueNanos(deadlineNanos - clock.getMonotonicNanos()),
          () -> {
            if (task != null) {
              execute(this::fire);
            }
          });
    }

    private void fire() {
      if (task == null) {
        return;
      }
      if (clock.getMonotonicNanos() < deadlineNanos) {
        arm(); // The clock's rate has changed.
      } else {
        task.run();
      }
    }

    @Override
    public void cancel() {
      task = null;
    }
  }

  private final class OffloadedWork<T extends @Nullable Object> {
    private final Callable<T> work;
    private final CompletableFuture<T> future = new CompletableFuture<>();

    OffloadedWork(Callable<T> work) {
      this.work = work;
    }

    /** Runs the work and returns the task that completes the future. */
    Runnable perform() {
      inOffloadedWork = true;
      try {
        T result = work.call();
        return () -> future.complete(result);
      } catch (Exception e) {
        return () -> future.completeExceptionally(e);
      } finally {
        inOffloadedWork = false;
      }
    }
  }
}
