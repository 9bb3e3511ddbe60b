package dev.muro.pgwire.io;

import dev.muro.common.resource.SessionPriority;
import dev.muro.pgwire.protocol.ClientConnection;
import dev.muro.pgwire.protocol.ConnectionClosedException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A client connection that parks its session's thread until the loop finds the socket ready. The
 * interest in reading stays registered between requests, and a read is tried only after the loop
 * has reported input, which saves two system calls per request.
 */
final class ChannelConnection implements ClientConnection {
  private static final Logger LOGGER = LoggerFactory.getLogger(ChannelConnection.class);

  /** The JDK copies through a direct buffer of the transfer's size, which it keeps per carrier. */
  private static final int MAX_TRANSFER_BYTES = 128 << 10;

  private static final Executor BACKLOG_TIMER =
      CompletableFuture.delayedExecutor(200, TimeUnit.MILLISECONDS, Runnable::run);

  private static final long NOT_IDLE = Long.MIN_VALUE;

  private final SocketChannel channel;
  private final ChannelInput input;
  private final KeepAlive keepAlive;
  private final SessionWorkers workers;
  private final TimeSliceAccount debt;
  private final SessionLoop loop;
  private final SelectionKey key;

  /** The key's interest, which only the loop changes. */
  private volatile int registeredInterest;

  /** The interest of the latest wait, whose registration may still be queued. */
  private volatile int requestedInterest;

  private volatile boolean closed;
  private volatile long idleSinceNanos = NOT_IDLE;

  /** The thread that waits for the key's interest; the loop clears it when it unparks it. */
  private volatile @Nullable Thread waiter;

  private volatile Runnable disconnectListener = () -> {};
  private volatile Runnable backlogListener = () -> {};
  private final AtomicBoolean isBacklogWatched = new AtomicBoolean();
  private volatile boolean watchesUnreadInput;
  private boolean mayHaveInput;

  /** Set while no thread serves the connection. Whoever takes it queues it. */
  private final AtomicReference<ArrivalQueue.@Nullable Starter> workerStarter =
      new AtomicReference<>();

  /** Whether the loop has refused the arrival that started the running {@link InputJob}. */
  private boolean isArrivalRefused;

  ChannelConnection(SocketChannel channel, SessionWorkers workers, TimeSliceAccount debt)
      throws IOException {
    this.channel = channel;
    this.workers = workers;
    this.debt = debt;
    this.loop = workers.getLoop();
    channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
    keepAlive = new KeepAlive(channel);
    channel.configureBlocking(false);
    input = new ChannelInput(channel);
    key = loop.registerChannel(channel, this::handleReadiness);
  }

  @Override
  public int read(byte[] destination, int offset, int length, int timeoutMillis) {
    ByteBuffer buffer = ByteBuffer.wrap(destination, offset, Math.min(length, MAX_TRANSFER_BYTES));
    try {
      int count = 0;
      while (count == 0 && (mayHaveInput || awaitReadiness(SelectionKey.OP_READ, timeoutMillis))) {
        count = input.read(buffer);
        mayHaveInput = !buffer.hasRemaining();
      }
      if (count < 0) {
        throw new ConnectionClosedException();
      }
      if (registeredInterest == 0) {
        // A full read-ahead buffer has ended the watch for a disconnection. While a stream such as
        // COPY fills it again at once, the loop need not be woken.
        input.readAhead(false);
        if (input.canReadAhead() || input.hasEnded()) {
          requestInterest(SelectionKey.OP_READ);
        }
      }
      return count;
    } catch (IOException _) {
      throw new ConnectionClosedException();
    }
  }

  @Override
  public void write(byte[] source, int length) {
    try {
      for (int offset = 0; offset < length; ) {
        int count =
            channel.write(
                ByteBuffer.wrap(source, offset, Math.min(length - offset, MAX_TRANSFER_BYTES)));
        if (count == 0) {
          awaitReadiness(SelectionKey.OP_WRITE, NO_TIMEOUT);
        }
        offset += count;
      }
    } catch (IOException _) {
      throw new ConnectionClosedException();
    }
  }

  @Override
  public void serveInput(Runnable handler) {
    InputJob job = new InputJob(handler);
    job.awaitInput();
    Throwable failure = job.failure.join();
    if (failure instanceof Error error) {
      throw error;
    }
    throw (RuntimeException) failure;
  }

  /** Runs the handler of {@link #serveInput} once, on a worker. */
  private final class InputJob implements Runnable, ArrivalQueue.Starter {
    private final Runnable handler;
    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();

    InputJob(Runnable handler) {
      this.handler = handler;
    }

    @Override
    public void startTransaction(boolean isRefused, long waitNanos) {
      isArrivalRefused = isRefused;
      workers.startJob(debt, this);
    }

    @Override
    public void run() {
      try {
        idleSinceNanos = NOT_IDLE;
        mayHaveInput = true;
        handler.run();
      } catch (RuntimeException | Error e) {
        failure.complete(e);
        return;
      }
      awaitInput();
    }

    /** Arranges the next run, which may begin before this returns. */
    void awaitInput() {
      boolean isReadable = mayHaveInput;
      idleSinceNanos = System.nanoTime();
      requestInterest(SelectionKey.OP_READ);
      workerStarter.set(this);
      // Tested after the starter is set, since the loop may be reading ahead or closing.
      if (isReadable || closed || input.hasBufferedResult()) {
        startWorkerIfIdle();
      }
    }
  }

  private boolean startWorkerIfIdle() {
    ArrivalQueue.Starter starter = workerStarter.getAndSet(null);
    if (starter != null) {
      workers.submitArrival(debt, debt.getPriority(), starter);
    }
    return starter != null;
  }

  @Override
  public void setPriority(SessionPriority newPriority) {
    debt.setPriority(newPriority);
  }

  @Override
  public boolean takeRefusal() {
    if (!isArrivalRefused) {
      return false;
    }
    isArrivalRefused = false;
    // A block's first statement can follow its BEGIN much later.
    return workers.isShedding(debt.getPriority());
  }

  @Override
  public InetAddress getClientAddress() {
    return channel.socket().getInetAddress();
  }

  @Override
  public void setDisconnectListener(Runnable listener) {
    disconnectListener = listener;
  }

  @Override
  public void setBacklogListener(Runnable listener) {
    backlogListener = listener;
  }

  @Override
  public boolean pollDisconnect() {
    readAhead(true);
    return input.canReadAhead() || input.hasEnded();
  }

  @Override
  public void watchUnreadInput() {
    watchesUnreadInput = true;
  }

  @Override
  public boolean hasBufferedInput() {
    return input.hasBufferedBytes();
  }

  @Override
  public void setHoldsLocks(boolean holdsLocks) {
    keepAlive.setHoldsLocks(holdsLocks);
  }

  @Override
  public long getIdleNanos() {
    long sinceNanos = idleSinceNanos;
    return sinceNanos == NOT_IDLE ? 0 : Math.max(1, System.nanoTime() - sinceNanos);
  }

  /** See {@link KeepAlive#updateTimers}. */
  boolean updateKeepAlive() {
    try {
      return keepAlive.updateTimers();
    } catch (IOException _) {
      close();
      return false;
    }
  }

  /** Closes the connection, and ends a running statement, which would not notice that. */
  void handleSilentHost() {
    disconnectListener.run();
    close();
  }

  private void readAhead(boolean mayGrow) {
    input.readAhead(mayGrow);
    if (input.hasEnded()) {
      disconnectListener.run();
    }
  }

  /**
   * Calls the backlog listener periodically, for as long as the loop could miss a disconnection.
   */
  private void watchBacklog() {
    if ((registeredInterest == 0 || (watchesUnreadInput && input.hasBufferedBytes()))
        && !input.hasEnded()
        && isBacklogWatched.compareAndSet(false, true)) {
      BACKLOG_TIMER.execute(
          () -> {
            isBacklogWatched.set(false);
            backlogListener.run();
            watchBacklog();
          });
    }
  }

  @Override
  public void shutdownInput() {
    loop.submitTask(
        () -> {
          try {
            channel.shutdownInput();
          } catch (IOException _) {
            close();
          }
        });
  }

  @Override
  public void close() {
    closed = true;
    loop.submitTask(this::closeChannel);
  }

  private void closeChannel() {
    try {
      channel.close();
    } catch (IOException exception) {
      LOGGER.debug("Closing the connection {} failed", channel, exception);
    }
    input.close();
    LockSupport.unpark(waiter);
    startWorkerIfIdle();
  }

  /** Synchronized, because a carrier that the watchdog replaced may still be running this. */
  private synchronized void registerRequestedInterest() {
    registerInterest(requestedInterest);
  }

  private synchronized void registerInterest(int interest) {
    if (key.isValid()) {
      key.interestOps(interest);
      registeredInterest = interest;
    }
  }

  private void requestInterest(int interest) {
    if (registeredInterest != interest || requestedInterest != interest) {
      requestedInterest = interest;
      loop.submitTask(this::registerRequestedInterest);
    }
  }

  /** Returns false after {@code timeoutMillis}, and true if the channel may be ready. */
  private boolean awaitReadiness(int interest, int timeoutMillis) {
    waiter = Thread.currentThread();
    // Tested after the waiter is set, since the loop may be reading ahead.
    if (interest == SelectionKey.OP_READ && input.hasBufferedResult()) {
      waiter = null;
      return true;
    }
    requestInterest(interest);
    long startNanos = System.nanoTime();
    idleSinceNanos = startNanos;
    try {
      return awaitWakeUp(startNanos, timeoutMillis);
    } finally {
      idleSinceNanos = NOT_IDLE;
    }
  }

  private boolean awaitWakeUp(long startNanos, int timeoutMillis) {
    long deadlineNanos = startNanos + TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
    while (waiter != null) {
      if (closed || Thread.currentThread().isInterrupted()) {
        throw new ConnectionClosedException();
      }
      if (timeoutMillis == NO_TIMEOUT) {
        LockSupport.park();
      } else if (deadlineNanos - System.nanoTime() > 0) {
        LockSupport.parkNanos(deadlineNanos - System.nanoTime());
      } else {
        waiter = null;
        return false;
      }
    }
    return true;
  }

  /** Readiness that nobody waits for would be reported by every poll, unless it is consumed. */
  private void handleReadiness() {
    if (startWorkerIfIdle()) {
      return;
    }
    if (waiter == null) {
      readAhead(false);
      registerInterest(input.canReadAhead() ? SelectionKey.OP_READ : 0);
      watchBacklog();
      startWorkerIfIdle();
    }
    // Read again: a thread that began to wait meanwhile may have seen the old interest.
    Thread thread = waiter;
    if (thread != null) {
      waiter = null;
      LockSupport.unpark(thread);
    }
  }
}
