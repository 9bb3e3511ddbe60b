package dev.muro.pgwire.io;

import dev.muro.common.resource.Metrics;
import dev.muro.common.resource.Timing;
import java.lang.reflect.Constructor;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Schedules one session's virtual thread: on its loop while it runs briefly between waits, and on a
 * pool while it runs for long, so that a COPY or an audit does not delay the loop's other sessions.
 */
final class SessionScheduler implements Executor {
  /** Run time beyond this, between two waits, adds to the debt; less pays it off. */
  private static final long ALLOWANCE_NANOS = TimeUnit.MICROSECONDS.toNanos(400);

  /** A session with more debt than this runs on the pool. */
  private static final long POOL_DEBT_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private static final long MAX_DEBT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final Constructor<?> THREAD_BUILDER_CONSTRUCTOR = findThreadBuilderConstructor();

  private final SessionLoop loop;
  private final Executor pool;
  private final Metrics metrics;

  /** Resumes the session's thread. Virtual threads that it starts inherit this scheduler. */
  private @Nullable Runnable continuation;

  private @Nullable Runnable timedContinuation;
  private volatile long debtNanos;

  /** Published to the carrier by the queue that the continuation passes through. */
  private long submittedNanos;

  private SessionScheduler(SessionLoop loop, Executor pool, Metrics metrics) {
    this.loop = loop;
    this.pool = pool;
    this.metrics = metrics;
  }

  /** Runs {@code session} on a new virtual thread. */
  static void startSession(SessionLoop loop, Executor pool, Metrics metrics, Runnable session) {
    try {
      Object builder =
          THREAD_BUILDER_CONSTRUCTOR.newInstance(new SessionScheduler(loop, pool, metrics));
      ((Thread.Builder) builder).name("sql-session").start(session);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot create a session's thread", e);
    }
  }

  /** Fails at start-up, instead of at the first connection, if the JVM lacks an option. */
  static void checkSupported() {
    THREAD_BUILDER_CONSTRUCTOR.setAccessible(true);
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // A virtual thread always submits the same task.
  public void execute(Runnable task) {
    if (timedContinuation == null) {
      continuation = task;
      timedContinuation = () -> runTimed(task);
    }
    if (task != continuation) {
      pool.execute(task);
      return;
    }
    submittedNanos = System.nanoTime();
    if (debtNanos > POOL_DEBT_NANOS) {
      pool.execute(timedContinuation);
    } else {
      loop.submitTask(timedContinuation);
    }
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // A lost update affects only the choice of carrier.
  private void runTimed(Runnable task) {
    long startNanos = System.nanoTime();
    metrics.recordDuration(Timing.SESSION_LOOP_DELAY, startNanos - submittedNanos);
    task.run();
    long excessNanos = System.nanoTime() - startNanos - ALLOWANCE_NANOS;
    debtNanos = Math.clamp(debtNanos + excessNanos, 0, MAX_DEBT_NANOS);
  }

  /** The JDK has no public way to choose a virtual thread's scheduler. */
  private static Constructor<?> findThreadBuilderConstructor() {
    try {
      return Thread.ofVirtual().getClass().getDeclaredConstructor(Executor.class);
    } catch (NoSuchMethodException e) {
      throw new IllegalStateException("JDK " + Runtime.version() + " is not supported; use 25", e);
    }
  }
}
