package dev.muro.bench.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Constructor;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One thread that polls the sockets of many JDBC clients and carries their virtual threads. With a
 * thread per connection, waking them would cost more than the requests, and would count as the
 * database's latency.
 *
 * <p>The JDK has no public way to choose a virtual thread's scheduler, so this needs {@code
 * --add-opens=java.base/java.lang=ALL-UNNAMED}.
 */
public final class ClientLoop implements AutoCloseable {
  /** The loop whose selector the sockets of a client, and of the threads that it starts, use. */
  private static final InheritableThreadLocal<@Nullable ClientLoop> CURRENT =
      new InheritableThreadLocal<>();

  private static final long MILLISECOND_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** How late a sleep can end on a virtual machine. */
  private static final long WAKE_UP_NANOS = TimeUnit.MICROSECONDS.toNanos(400);

  private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final boolean busyPolls;
  private final Selector selector;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final ThreadFactory clientThreads = createThreadFactory(this::submitTask);
  private volatile LongSupplier timer = () -> IDLE_NANOS;

  /** Confined to the loop. */
  private boolean isPinned;

  private volatile boolean sleeping;
  private volatile boolean running = true;

  private ClientLoop(boolean busyPolls) throws IOException {
    this.busyPolls = busyPolls;
    selector = Selector.open();
  }

  /**
   * Starts a loop.
   *
   * @param busyPolls whether it spends a core on being punctual. Otherwise its timer is up to a
   *     millisecond late.
   */
  public static ClientLoop start(boolean busyPolls) {
    try {
      ClientLoop loop = new ClientLoop(busyPolls);
      Thread.ofPlatform().name("bench-loop").daemon().start(loop::runUntilClosed);
      return loop;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static @Nullable ClientLoop findCurrent() {
    return CURRENT.get();
  }

  /** Starts a virtual thread on this loop. */
  public Thread startClient(Runnable client) {
    Thread thread =
        clientThreads.newThread(
            () -> {
              CURRENT.set(this);
              client.run();
            });
    thread.start();
    return thread;
  }

  /**
   * Gives a polling loop {@code core} to itself. It then sleeps only after a second without work.
   */
  public void pinToCore(int core) {
    submitTask(
        () -> {
          LoopCores.pinCurrentThread(core);
          isPinned = true;
        });
  }

  /** The loop calls {@code newTimer} between tasks. It returns the nanoseconds until it is due. */
  public void setTimer(LongSupplier newTimer) {
    timer = newTimer;
    selector.wakeup();
  }

  Selector getSelector() {
    return selector;
  }

  /** Ends the loop once no client is runnable. */
  @Override
  public void close() {
    running = false;
    selector.wakeup();
  }

  void submitTask(Runnable task) {
    tasks.add(task);
    if (sleeping && Thread.currentThread().isVirtual()) {
      // Waking the selector takes one of its locks.
      ForkJoinPool.commonPool().execute(selector::wakeup);
    } else if (sleeping) {
      selector.wakeup();
    }
  }

  private void runUntilClosed() {
    long lastTaskNanos = System.nanoTime();
    try (selector) {
      while (running || !tasks.isEmpty()) {
        Runnable task = tasks.poll();
        if (task != null) {
          task.run();
          lastTaskNanos = System.nanoTime();
        }
        long delayNanos = timer.getAsLong();
        if (isPinned && delayNanos == 0) {
          lastTaskNanos = System.nanoTime();
        }
        if (!tasks.isEmpty()) {
          continue;
        }
        if (!busyPolls) {
          pollSockets(Math.ceilDiv(delayNanos, MILLISECOND_NANOS));
        } else if (System.nanoTime() - lastTaskNanos
            < (isPinned ? IDLE_NANOS : MILLISECOND_NANOS)) {
          pollSockets(0);
        } else {
          pollSockets((delayNanos - WAKE_UP_NANOS) / MILLISECOND_NANOS);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void pollSockets(long timeoutMillis) throws IOException {
    sleeping = timeoutMillis > 0;
    if (sleeping && tasks.isEmpty()) {
      selector.select(this::signalSocket, timeoutMillis);
    } else {
      selector.selectNow(this::signalSocket);
    }
    sleeping = false;
  }

  private void signalSocket(SelectionKey key) {
    sleeping = false;
    ((LoopSocket) key.attachment()).signalReadable();
  }

  private static ThreadFactory createThreadFactory(Executor scheduler) {
    try {
      Constructor<? extends Thread.Builder> constructor =
          Thread.ofVirtual().getClass().getDeclaredConstructor(Executor.class);
      constructor.setAccessible(true);
      return constructor.newInstance(scheduler).name("bench-client").factory();
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(
          "JDK " + Runtime.version() + " cannot schedule virtual threads on a loop", e);
    }
  }
}
