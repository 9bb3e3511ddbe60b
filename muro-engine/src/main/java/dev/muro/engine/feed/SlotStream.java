package dev.muro.engine.feed;

import dev.muro.common.CancellationScope;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.jobs.Timers;
import dev.muro.pgwire.engine.ReplicationStream;
import dev.muro.raft.core.Message;
import dev.muro.txn.api.SnapshotTooOldException;
import dev.muro.types.Lsns;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Options;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves one slot. A thread of its own collects and encodes the changes, so that they take no time
 * from the threads that carry the sessions, and the client gets keepalives during a long round.
 */
final class SlotStream implements ReplicationStream {
  private static final Logger LOG = LoggerFactory.getLogger(SlotStream.class);
  private static final int BATCH_BYTES = 128 << 10;
  private static final int MAX_QUEUED_BATCH_COUNT = 16;
  private static final long CANCELLATION_CHECK_MILLIS = 100;
  private static final long CONFIRMATION_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A round asks every group, so the interval between rounds grows with their number. */
  private static final long INTERVAL_MILLIS_PER_GROUP = 1;

  private static final long MIN_INTERVAL_MILLIS = 100;
  private static final long MAX_INTERVAL_MILLIS = 1000;

  private final FeedContext context;
  private final AcquiredSlot slot;
  private final ChangeCollector collector;
  private final Runnable authorization;
  private final Runnable closeListener;
  private final PgOutputEncoder encoder;
  private final long startLsn;
  private final BlockingQueue<Batch> batches = new ArrayBlockingQueue<>(MAX_QUEUED_BATCH_COUNT);
  private final CancellationScope scope = new CancellationScope(this::throwIfClosed);
  private final CompletableFuture<Void> producer;
  private volatile boolean isClosed;
  private volatile long confirmedTimestamp;

  // Confined to the producer.
  private List<Message> messages = new ArrayList<>();
  private long messageBytes;
  private long confirmationNanos;
  private CompletableFuture<Void> confirmation = CompletableFuture.completedFuture(null);

  /** Confined to the session. */
  private long sentLsn;

  /**
   * Starts to serve {@code slot}.
   *
   * @param authorization fails once the consumer's role may no longer replicate
   * @param closeListener runs last in {@link #close}
   */
  SlotStream(
      FeedContext context,
      AcquiredSlot slot,
      ChangeCollector collector,
      Options options,
      Runnable authorization,
      Runnable closeListener) {
    this.context = context;
    this.slot = slot;
    this.collector = collector;
    this.authorization = authorization;
    this.closeListener = closeListener;
    encoder = new PgOutputEncoder(options.timeZone(), options.isBinary(), this::addMessage);
    startLsn = Lsns.getEndLsn(collector.getTimestamp());
    sentLsn = startLsn;
    confirmationNanos = context.getNowNanos();
    slot.recordSentLsn(startLsn);
    producer =
        CompletableFuture.runAsync(() -> scope.runCancellable(this::runRounds), context.executor());
  }

  private void throwIfClosed() {
    if (isClosed) {
      throw new MuroException(SqlState.QUERY_CANCELED, "the replication stream is closed");
    }
  }

  private void runRounds() {
    while (true) {
      throwIfClosed();
      long startNanos = context.getNowNanos();
      if (tryRunRound()) {
        long intervalMillis =
            Math.clamp(
                context.directory().getLayout().getRoutes().size() * INTERVAL_MILLIS_PER_GROUP,
                MIN_INTERVAL_MILLIS,
                MAX_INTERVAL_MILLIS);
        Duration remainder =
            Duration.ofMillis(intervalMillis).minusNanos(context.getNowNanos() - startNanos);
        if (remainder.isPositive()) {
          Timers.sleepFor(context.environment(), remainder);
        }
      }
    }
  }

  /** Returns whether the next round should wait. */
  private boolean tryRunRound() {
    try {
      startConfirmationIfDue();
      boolean isCurrent = collector.collectRound(encoder);
      queueBatch();
      return isCurrent;
    } catch (SnapshotTooOldException e) {
      awaitConfirmation();
      slot.markLost("the versions after its position were collected");
      slot.checkNotLost();
      throw e;
    } catch (MuroException e) {
      if (e.getSqlState() != SqlState.CANNOT_CONNECT_NOW
          && e.getSqlState() != SqlState.STATEMENT_COMPLETION_UNKNOWN) {
        throw e;
      }
      LOG.info("slot {} waits for an outage: {}", slot.getRecord().name(), e.getMessage());
      return true;
    }
  }

  /** Stores the position beside the rounds, and throws the failure of the previous attempt. */
  private void startConfirmationIfDue() {
    CompletableFuture<Void> previous = confirmation;
    if (previous.isDone()
        && context.getNowNanos() - confirmationNanos >= CONFIRMATION_INTERVAL_NANOS) {
      confirmationNanos = context.getNowNanos();
      confirmation =
          CompletableFuture.runAsync(
              () -> slot.confirmTimestamp(confirmedTimestamp), context.executor());
      Futures.await(previous);
    }
  }

  private void awaitConfirmation() {
    var _ = Futures.await(confirmation.handle((_, _) -> true));
  }

  private void addMessage(Message message) {
    messages.add(message);
    messageBytes += message.content().length();
    if (messageBytes >= BATCH_BYTES) {
      queueBatch();
    }
  }

  private void queueBatch() {
    Batch batch = new Batch(messages, Lsns.getEndLsn(collector.getTimestamp()));
    messages = new ArrayList<>();
    messageBytes = 0;
    try {
      while (!batches.offer(batch, CANCELLATION_CHECK_MILLIS, TimeUnit.MILLISECONDS)) {
        throwIfClosed();
      }
    } catch (InterruptedException e) {
      throw createInterruptionError(e);
    }
  }

  private static MuroException createInterruptionError(InterruptedException cause) {
    Thread.currentThread().interrupt();
    return new MuroException(SqlState.QUERY_CANCELED, "the thread was interrupted", cause);
  }

  @Override
  public long getStartLsn() {
    return startLsn;
  }

  @Override
  public @Nullable Batch pollBatch(Duration timeout) {
    boolean hasProducerEnded = producer.isDone();
    Batch batch;
    try {
      batch = batches.poll(timeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      throw createInterruptionError(e);
    }
    if (batch == null) {
      if (hasProducerEnded) {
        Futures.await(producer);
      }
      return null;
    }
    // After the collection, so that no transaction that follows a revocation is sent.
    authorization.run();
    sentLsn = Math.max(sentLsn, batch.lsn());
    batch.messages().forEach(message -> sentLsn = Math.max(sentLsn, message.lsn()));
    slot.recordSentLsn(sentLsn);
    return batch;
  }

  @Override
  public void confirmLsn(long lsn) {
    confirmedTimestamp = Math.max(confirmedTimestamp, Lsns.toTimestamp(Math.min(lsn, sentLsn)));
  }

  @Override
  public void close() {
    isClosed = true;
    scope.wakeThread();
    CancellationScope.runUncancellable(
        () -> {
          var _ = Futures.await(producer.handle((_, _) -> true));
          awaitConfirmation();
          try {
            slot.confirmTimestamp(confirmedTimestamp);
          } catch (MuroException e) {
            LOG.info(
                "the last position of slot {} is not stored: {}",
                slot.getRecord().name(),
                e.getMessage());
          }
        });
    closeListener.run();
  }
}
