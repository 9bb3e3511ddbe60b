package dev.muro.pgwire.io;

import dev.muro.common.SocketPoller;
import dev.muro.common.resource.Metrics;
import dev.muro.common.resource.Timing;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.lang.reflect.Constructor;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Schedules one session's virtual thread: on its loop while it runs briefly between waits, and on a
 * pool while it runs for long, so that a COPY or an audit does not delay the loop's other sessions.
 */
final class SessionScheduler implements Executor {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final Constructor<?> THREAD_BUILDER_CONSTRUCTOR = findThreadBuilderConstructor();

  private final SessionLoop loop;
  private final Executor pool;
  private final Metrics metrics;

  /** Resumes the session's thread. Virtual threads that it starts inherit this scheduler. */
  private @Nullable Runnable continuation;

  private @Nullable Runnable timedContinuation;
  private final RunTimeDebt debt = new RunTimeDebt();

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
      ((Thread.Builder) builder)
          .name("sql-session")
          .start(() -> ScopedValue.where(SocketPoller.CURRENT, loop).run(session));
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
    if (debt.isAboveLimit()) {
      pool.execute(timedContinuation);
    } else {
      loop.submitTask(timedContinuation);
    }
  }

  private void runTimed(Runnable task) {
    long startNanos = System.nanoTime();
    metrics.recordDuration(Timing.SESSION_LOOP_DELAY, startNanos - submittedNanos);
    if (debt.needsCpuTime()) {
      long startCpuNanos = THREADS.getCurrentThreadCpuTime();
      task.run();
      debt.recordCpuTime(THREADS.getCurrentThreadCpuTime() - startCpuNanos);
    } else {
      task.run();
      debt.recordElapsedTime(System.nanoTime() - startNanos);
    }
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
