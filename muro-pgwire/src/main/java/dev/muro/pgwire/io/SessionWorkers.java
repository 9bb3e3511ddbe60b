package dev.muro.pgwire.io;

import dev.muro.common.resource.ResourceControls;
import dev.muro.common.resource.SessionPriority;
import dev.muro.common.resource.Timing;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * The virtual threads that serve the requests of one loop's idle sessions. The most recently used
 * one takes the next request, so its stack is in the processor's cache however many sessions there
 * are. A session uses at most one, so the limit on connections bounds their number. Thread-safe.
 */
final class SessionWorkers implements AutoCloseable {
  private static final int MAX_IDLE_COUNT = 256;

  /** The queueing delay of one task in this many is measured. */
  private static final int DELAY_SAMPLING_INTERVAL = 8;

  private final SessionLoop loop = new SessionLoop();
  private final LongTaskPool.Queues pool;

  /** The arrivals of the sessions that compute for long. The pool has a task for each. */
  private final ArrivalQueue poolArrivals = new ArrivalQueue(System::nanoTime);

  private final ResourceControls controls;
  private final Deque<Worker> idleWorkers = new ConcurrentLinkedDeque<>();
  private final AtomicInteger idleCount = new AtomicInteger();
  private volatile boolean closed;

  /** A lost update only shifts the sampling. */
  private int submittedCount;

  SessionWorkers(LongTaskPool.Queues pool, ResourceControls controls) {
    this.pool = pool;
    this.controls = controls;
  }

  SessionLoop getLoop() {
    return loop;
  }

  /** Queues {@code task} on the loop, or on the pool if {@code debt} would delay the loop. */
  void submitTask(TimeSliceAccount debt, Runnable task) {

    if (debt.isAboveLimit() || closed) {
      (debt.getPriority() == SessionPriority.HIGH ? pool.urgent() : pool.open()).execute(task);
    } else {
      loop.submitSessionTask(
          debt.getPriority(),
          submittedCount++ % DELAY_SAMPLING_INTERVAL == 0 ? measureDelay(task) : task);
    }
  }

  /** As {@link #submitTask}, for the start of an idle session's next transaction. */
  void submitArrival(
      TimeSliceAccount debt, SessionPriority priority, ArrivalQueue.Starter starter) {
    if (debt.isAboveLimit() || closed) {
      poolArrivals.addArrival(priority, starter);
      (priority == SessionPriority.HIGH ? pool.urgent() : pool.arrivals())
          .execute(this::runPoolArrival);
    } else if (submittedCount++ % DELAY_SAMPLING_INTERVAL != 0) {
      loop.submitArrival(priority, starter);
    } else {
      loop.submitArrival(
          priority,
          (isRefused, waitNanos) -> {
            recordDelay(waitNanos);
            starter.startTransaction(isRefused, waitNanos);
          });
    }
  }

  /** Starts or refuses one arrival, which need not be that for which this task was queued. */
  private void runPoolArrival() {
    synchronized (poolArrivals) {
      poolArrivals.updateState(System.nanoTime());
    }
    while (poolArrivals.hasArrivals() && !poolArrivals.runNext() && !poolArrivals.refuseOldest()) {
      Thread.onSpinWait();
    }
  }

  /** Returns whether the loop or the pool refuses some transactions of {@code priority}. */
  boolean isShedding(SessionPriority priority) {
    return loop.isShedding(priority) || poolArrivals.isShedding(priority);
  }

  private Runnable measureDelay(Runnable task) {
    long submittedNanos = System.nanoTime();
    return () -> {
      recordDelay(System.nanoTime() - submittedNanos);
      task.run();
    };
  }

  private void recordDelay(long delayNanos) {
    controls.metrics().recordDuration(Timing.SESSION_LOOP_DELAY, delayNanos);
    controls.background().recordRequestDelay(delayNanos);
  }

  /**
   * Runs {@code job} on a worker, which the calling platform thread carries until it first waits.
   * The job must not throw.
   */
  void startJob(TimeSliceAccount debt, Runnable job) {
    Worker worker = idleWorkers.pollFirst();
    if (worker == null) {
      new Worker(debt, job).startThread();
    } else {
      idleCount.decrementAndGet();
      worker.scheduler.setDebt(debt);
      worker.job = job;
      worker.scheduler.resumeOnCaller();
    }
  }

  /** Ends the loop and the workers. Call it after the last session has ended. */
  @Override
  public void close() {
    closed = true;
    idleWorkers.forEach(worker -> worker.scheduler.resumeOnCaller());
    loop.submitTask(loop::close);
  }

  private final class Worker {
    private final SessionScheduler scheduler;

    /** Null while the worker is idle. */
    private volatile @Nullable Runnable job;

    Worker(TimeSliceAccount debt, Runnable firstJob) {
      scheduler = new SessionScheduler(SessionWorkers.this, pool.open(), debt);
      job = firstJob;
    }

    void startThread() {
      scheduler.startThread("sql-worker", this::runJobs);
    }

    private void runJobs() {
      while (!closed) {
        Runnable current = job;
        if (current == null) {
          LockSupport.park();
          continue;
        }
        current.run();
        job = null;
        if (idleCount.get() >= MAX_IDLE_COUNT) {
          return;
        }
        idleCount.incrementAndGet();
        idleWorkers.addFirst(this);
      }
    }
  }
}
