package dev.muro.common;

/** Runs a task once for any number of requests, at the earliest. Confined to the node loop. */
public final class DeadlineTimer {
  private static final long NO_DEADLINE = Long.MAX_VALUE;

  private final EventLoop loop;
  private final Clock clock;
  private final Runnable task;
  private long deadlineNanos = NO_DEADLINE;
  private Cancellable timer = () -> {};

  public DeadlineTimer(Environment environment, Runnable task) {
    this.loop = environment.loop();
    this.clock = environment.clock();
    this.task = task;
  }

  /** Requests a run by the monotonic time {@code nanos}. {@code Long.MAX_VALUE} requests none. */
  public void requestRunBy(long nanos) {
    if (nanos < deadlineNanos) {
      cancel();
      deadlineNanos = nanos;
      timer = loop.schedule(Math.max(0, nanos - clock.getMonotonicNanos()), this::runTask);
    }
  }

  /** Withdraws all requests. */
  public void cancel() {
    if (deadlineNanos != NO_DEADLINE) {
      deadlineNanos = NO_DEADLINE;
      timer.cancel();
    }
  }

  private void runTask() {
    deadlineNanos = NO_DEADLINE;
    task.run();
  }
}
