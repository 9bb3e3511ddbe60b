package dev.muro.txn.server.delta;

import dev.muro.common.Bytes;
import dev.muro.txn.protocol.Timeouts;
import dev.muro.txn.protocol.Write;
import dev.muro.txn.routing.NodeServices;
import dev.muro.txn.server.LeaderLog;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;

/**
 * The deltas of one key that can be neither admitted nor declined yet, oldest first. Later deltas
 * may overtake them.
 *
 * <p>On a busy row at its limit, deltas in both directions are always pending, so none is ever
 * declined and the queue would grow without bound. It therefore <em>closes</em> after a long wait:
 * transactions that begin later wait until the deltas of all older ones are decided. Since ages are
 * the same in every group, closed queues do not deadlock.
 */
final class DeltaWaitQueue {
  private static final long MAX_OPEN_WAIT_NANOS = 2000 * Timeouts.MILLISECOND;

  /** Polling bounds the work of a queue, however often its row changes. */
  private static final long MIN_POLL_INTERVAL_NANOS = 4 * Timeouts.MILLISECOND;

  private static final long POLL_NANOS_PER_WAITER = Timeouts.MILLISECOND / 4;

  /** Longer than a commit across the slowest links. */
  private static final long STALL_NANOS = 500 * Timeouts.MILLISECOND;

  /** The time in which a gateway repeats a request whose hold has ended. */
  private static final long RESEND_NANOS = 100 * Timeouts.MILLISECOND;

  private static final long OPEN = Long.MAX_VALUE;

  /**
   * A waiting delta.
   *
   * @param startNanos when its holder began to wait, which a repeated request keeps
   * @param tryEnd answers the request and returns true if it may wait no longer
   * @param retry repeats the request
   */
  record Waiter(
      Write delta,
      long priority,
      long startNanos,
      long sequence,
      BooleanSupplier tryEnd,
      Runnable retry) {}

  private final NodeServices node;
  private final LeaderLog log;
  private final DeltaReservations reservations;

  private final Runnable emptyListener;
  private final NavigableSet<Waiter> waiters =
      new TreeSet<>(Comparator.comparingLong(Waiter::priority).thenComparingLong(Waiter::sequence));
  private long closedTimestamp = OPEN;
  private long decisionNanos = Long.MIN_VALUE;

  /**
   * Until then, an older transaction may be missing from {@link #waiters}, so the queue stays
   * closed.
   */
  private long resendDeadlineNanos = Long.MIN_VALUE;

  /**
   * Creates a queue that polls until it is empty and stalled, and then calls {@code emptyListener}.
   */
  DeltaWaitQueue(
      NodeServices node, LeaderLog log, DeltaReservations reservations, Runnable emptyListener) {
    this.node = node;

    this.log = log;
    this.reservations = reservations;
    this.emptyListener = emptyListener;
    node.schedule(MIN_POLL_INTERVAL_NANOS, this::pollWaiters);
  }

  /** Returns whether no delta has lately been decided or has asked for a write lock. */
  boolean isStalled() {
    return decisionNanos <= node.getMonotonicNanos() - STALL_NANOS;
  }

  void recordProgress() {
    decisionNanos = node.getMonotonicNanos();
  }

  void addWaiter(Waiter waiter) {
    waiters.add(waiter);
  }

  /** Returns whether a transaction with {@code priority} must wait even if its delta fits. */
  boolean isClosedTo(long priority) {
    return priority > closedTimestamp;
  }

  private void pollWaiters() {
    long nowNanos = node.getMonotonicNanos();
    for (Waiter waiter : List.copyOf(waiters)) {
      if (waiters.getFirst().priority() > closedTimestamp && nowNanos >= resendDeadlineNanos) {
        closedTimestamp = OPEN;
      }
      if (waiter.tryEnd().getAsBoolean()) {
        waiters.remove(waiter);
        if (!isClosedTo(waiter.priority())) {
          resendDeadlineNanos = nowNanos + RESEND_NANOS;
        }
      } else if (isDecidable(waiter)) {
        waiters.remove(waiter);
        if (!isClosedTo(waiter.priority())) {
          recordProgress();
        }
        waiter.retry().run();
      }
    }
    if (waiters.isEmpty() && nowNanos >= resendDeadlineNanos) {
      closedTimestamp = OPEN;
      if (isStalled()) {
        emptyListener.run();
        return;
      }
    } else if (closedTimestamp == OPEN
        && !waiters.isEmpty()
        && nowNanos - waiters.getFirst().startNanos() >= MAX_OPEN_WAIT_NANOS) {
      closedTimestamp = node.getClock().getTimestamp();
    }
    node.schedule(
        Math.max(MIN_POLL_INTERVAL_NANOS, waiters.size() * POLL_NANOS_PER_WAITER),
        this::pollWaiters);
  }

  /** A decline leaves nothing pending, so a closed queue need not delay it. */
  private boolean isDecidable(Waiter waiter) {
    Bytes value = log.readLatestValue(waiter.delta().key());
    return reservations.declinesDelta(waiter.delta(), value)
        || (value != null
            && !isClosedTo(waiter.priority())
            && reservations.admitsDelta(waiter.delta(), value));
  }
}
