package dev.muro.net.netty;

import dev.muro.common.Cancellable;
import dev.muro.common.EventLoop;
import dev.muro.common.TaskProgress;
import dev.muro.common.ThreadClass;
import dev.muro.common.WorkClass;
import dev.muro.common.resource.HeapGuard;
import io.netty.channel.Channel;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ServerChannel;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The node loop: one Netty thread that runs the tasks and the peer sockets, so that a message
 * reaches its handler without a thread hop.
 */
public final class NettyEventLoop implements EventLoop, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NettyEventLoop.class);

  /**
   * Netty's default, 1 s, would let tasks that resubmit themselves delay heartbeats by that long. A
   * quantum shorter than a busy turn's reading would admit requests faster than it finishes them.
   */
  private static final long TASK_QUANTUM_MILLIS = 10;

  /** They mostly wait for the disk, which serves several reads at once. */
  private static final int READ_THREAD_COUNT = 8;

  private static final int BACKGROUND_THREAD_COUNT = 3;
  private static final int SHUTDOWN_TIMEOUT_SECONDS = 10;

  private final TaskProgress loopProgress = new TaskProgress();
  private final TaskProgress logProgress = new TaskProgress();
  private final SingleThreadIoEventLoop nettyLoop;

  /** Answers the direct calls of other nodes' sessions. Its thread starts with the first one. */
  private final IoEventLoop callLoop;

  private final Consumer<Throwable> fatalErrorHandler;
  private final ExecutorService logPool;
  private final ExecutorService readPool;
  private final ExecutorService rebalancePool;
  private final ExecutorService backgroundPool;
  private volatile boolean stopped;

  /**
   * Creates the loop and its pools.
   *
   * @param name the prefix of the thread names
   * @param fatalErrorHandler gets the first exception that escapes from a task, after which no task
   *     runs; a node halts its process there
   */
  public NettyEventLoop(String name, Consumer<Throwable> fatalErrorHandler) {
    this.fatalErrorHandler = fatalErrorHandler;
    IoHandlerFactory ioHandlers =
        Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    ThreadFactory loopThreads =
        loopProgress.wrapFactory(
            ThreadClass.NODE_LOOP.wrapFactory(new DefaultThreadFactory(name + "-loop")));
    nettyLoop = createNettyLoop(loopThreads, ioHandlers);
    callLoop =
        createNettyLoop(
            ThreadClass.FOREGROUND.wrapFactory(new DefaultThreadFactory(name + "-calls")),
            ioHandlers);

    logPool =
        Executors.newSingleThreadExecutor(
            logProgress.wrapFactory(ThreadClass.FOREGROUND.createFactory(name + "-log-")));
    readPool = createPool(name + "-read-", READ_THREAD_COUNT);
    rebalancePool =
        Executors.newFixedThreadPool(
            BACKGROUND_THREAD_COUNT, ThreadClass.MAINTENANCE.createFactory(name + "-rebalance-"));
    backgroundPool =
        Executors.newFixedThreadPool(
            BACKGROUND_THREAD_COUNT, ThreadClass.BACKGROUND.createFactory(name + "-background-"));
  }

  private static SingleThreadIoEventLoop createNettyLoop(
      ThreadFactory threads, IoHandlerFactory ioHandlers) {
    ThreadFactory unguardedThreads = body -> threads.newThread(() -> HeapGuard.runUnguarded(body));
    return new SingleThreadIoEventLoop(
        null,
        unguardedThreads,
        ioHandlers,
        Integer.MAX_VALUE,
        RejectedExecutionHandlers.reject(),
        TASK_QUANTUM_MILLIS) {
      // Netty's queue spins in poll() until a producer has finished offer(), which a producer
      // that this loop has preempted cannot do.
      @Override
      protected Queue<Runnable> newTaskQueue(int maxPendingTasks) {
        return new ConcurrentLinkedQueue<>();
      }
    };
  }

  static ExecutorService createPool(String namePrefix, int threadCount) {
    return Executors.newFixedThreadPool(
        threadCount, Thread.ofPlatform().name(namePrefix, 0).daemon().factory());
  }

  /** After {@link #close} or a fatal error, the task is dropped. */
  @Override
  public void execute(Runnable task) {
    try {
      nettyLoop.execute(() -> runTask(task));
    } catch (RejectedExecutionException e) {
      LOG.trace("Dropped a task, since the loop is closed");
    }
  }

  @Override
  public void executeLazily(Runnable task, BooleanSupplier isWakeUpPending) {
    if (!isWakeUpPending.getAsBoolean()) {
      execute(task);
      return;
    }
    try {
      nettyLoop.lazyExecute(() -> runTask(task));
    } catch (RejectedExecutionException e) {
      LOG.trace("Dropped a task, since the loop is closed");
    }
    // The loop may have woken, and found its queue empty, since the first test.
    if (!isWakeUpPending.getAsBoolean()) {
      execute(() -> {});
    }
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    try {
      Future<?> timer = nettyLoop.schedule(() -> runTask(task), delayNanos, TimeUnit.NANOSECONDS);
      return () -> timer.cancel(false);
    } catch (RejectedExecutionException e) {
      return () -> {};
    }
  }

  @Override
  public <T extends @Nullable Object> CompletableFuture<T> offload(
      WorkClass workClass, Callable<T> work) {
    CompletableFuture<T> future = new CompletableFuture<>();
    ExecutorService pool =
        switch (workClass) {
          case LOG -> logPool;
          case READ -> readPool;
          case REBALANCE -> rebalancePool;
          case BACKGROUND -> backgroundPool;
        };
    try {
      pool.execute(
          () -> {
            if (workClass == WorkClass.LOG) {
              logProgress.recordTask();
            }
            runOffloadedWork(work, future);
          });
    } catch (RejectedExecutionException e) {
      LOG.trace("Dropped {} work, since the loop is closed", workClass);
    }
    return future;
  }

  private <T extends @Nullable Object> void runOffloadedWork(
      Callable<T> work, CompletableFuture<T> future) {
    if (stopped) {
      return;
    }
    try {
      T result = work.call();
      execute(() -> future.complete(result));
    } catch (Exception e) {
      execute(() -> future.completeExceptionally(e));
    } catch (Error e) {
      execute(
          () -> {
            throw e;
          });
    }
  }

  @Override
  public boolean isInLoop() {
    return nettyLoop.inEventLoop();
  }

  /** Runs {@code task} now, on the loop's thread. Netty would only log its exception. */
  void runTask(Runnable task) {
    if (stopped) {
      return;
    }
    loopProgress.recordTask();
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      stopped = true;
      LOG.error("A task on the node loop failed", e);
      fatalErrorHandler.accept(e);
    }
  }

  /** Runs {@code task} now if this is the loop's thread, and otherwise later. */
  void runInLoop(Runnable task) {
    if (isInLoop()) {
      task.run();
    } else {
      execute(task);
    }
  }

  IoEventLoop getCallLoop() {
    return callLoop;
  }

  IoEventLoop getNettyLoop() {
    return nettyLoop;
  }

  static Class<? extends Channel> getChannelType() {
    return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
  }

  static Class<? extends ServerChannel> getServerChannelType() {
    return Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
  }

  /**
   * Drops the pending tasks, closes the sockets and waits for the running tasks and offloaded work,
   * so that files and stores can be closed afterwards. Must not be called on the loop.
   */
  @Override
  public void close() {
    stopped = true;
    for (IoEventLoop each : List.of(nettyLoop, callLoop)) {
      each.shutdownGracefully(0, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS).awaitUninterruptibly();
    }
    logPool.close();
    readPool.close();
    rebalancePool.close();
    backgroundPool.close();
  }
}
