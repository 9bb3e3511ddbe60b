package dev.muro.pgwire.io;

import dev.muro.common.resource.SessionPriority;
import java.time.Duration;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The idle sessions of one loop whose next request has arrived, but has not been parsed. They start
 * by priority, and then in order of arrival.
 *
 * <p>An overloaded priority <em>sheds</em>: its newest requests start, and its overdue ones are
 * refused, oldest first. Thread-safe and lock-free. See journal/session-overload.md.
 */
@SuppressWarnings("EnumOrdinal") // Indexes a list that is never stored.
final class ArrivalQueue {
  /** The session of an arrival. */
  interface Starter {
    /** Runs the session's next transaction, which fails with 53000 if {@code isRefused}. */
    void startTransaction(boolean isRefused, long waitNanos);
  }

  /**
   * While timely requests wait, refusals get one part in this many of a thread's time. A refusal
   * costs most of a point read, so refusing all of a large excess would leave no time for work.
   * Overdue requests keep their connections meanwhile, which slows their clients.
   */
  static final int REFUSAL_TIME_DIVISOR = 10;

  /** Bounds the credit of a time without refusals, and the debt of a preempted refusal. */
  private static final long MAX_BALANCE_NANOS = Duration.ofMillis(5).toNanos();

  private record Arrival(Starter starter, long arrivalNanos) {
    boolean isOverdue(long nowNanos) {
      return nowNanos - arrivalNanos >= OverloadDetector.MAX_WAIT_NANOS;
    }
  }

  private record Backlog(Deque<Arrival> arrivals, AtomicInteger count, OverloadDetector detector) {}

  private final List<Backlog> backlogs =
      Stream.of(SessionPriority.values())
          .map(
              _ ->
                  new Backlog(
                      new ConcurrentLinkedDeque<>(), new AtomicInteger(), new OverloadDetector()))
          .toList();

  private final LongSupplier monotonicNanos;

  /** A lost update only shifts a refusal. */
  private volatile long nextRefusalNanos;

  /** Confined to {@link #updateState}. */
  private long intervalStartNanos;

  ArrivalQueue(LongSupplier monotonicNanos) {
    this.monotonicNanos = monotonicNanos;
    intervalStartNanos = monotonicNanos.getAsLong();
    nextRefusalNanos = intervalStartNanos;
  }

  void addArrival(SessionPriority priority, Starter starter) {
    Backlog backlog = backlogs.get(priority.ordinal());
    backlog.count().incrementAndGet();
    backlog.arrivals().addLast(new Arrival(starter, monotonicNanos.getAsLong()));
  }

  /** Exact, unlike the count, on which a real-time carrier could spin. */
  boolean hasArrivals() {
    return hasArrivalsFrom(0);
  }

  private boolean hasArrivalsFrom(int priorityIndex) {
    for (int index = priorityIndex; index < backlogs.size(); index++) {
      if (!backlogs.get(index).arrivals().isEmpty()) {
        return true;
      }
    }
    return false;
  }

  int getWaitingCount() {
    int count = 0;
    for (int index = 0; index < backlogs.size(); index++) {
      count += backlogs.get(index).count().get();
    }
    return count;
  }

  boolean isShedding(SessionPriority priority) {
    return backlogs.get(priority.ordinal()).detector().isOverloaded();
  }

  /**
   * Starts a request on the calling thread, or refuses one within the refusals' share of the time.
   * Returns false if it has done neither.
   */
  boolean runNext() {
    long nowNanos = monotonicNanos.getAsLong();
    if (nowNanos - nextRefusalNanos >= 0 && refuseOldest()) {
      long costNanos = (monotonicNanos.getAsLong() - nowNanos) * REFUSAL_TIME_DIVISOR;
      nextRefusalNanos =
          nowNanos
              + Math.max(nextRefusalNanos - nowNanos, -MAX_BALANCE_NANOS)
              + Math.min(costNanos, MAX_BALANCE_NANOS);
      return true;
    }
    for (int index = 0; index < backlogs.size(); index++) {
      Backlog backlog = backlogs.get(index);
      Arrival arrival =
          backlog.detector().isOverloaded()
              ? pollNewest(index, nowNanos)
              : backlog.arrivals().pollFirst();
      if (arrival != null) {
        runArrival(backlog, arrival, /* isRefused= */ false, nowNanos);
        return true;
      }
    }
    return false;
  }

  /** Refuses the oldest overdue request of the shedding priorities, if there is one. */
  boolean refuseOldest() {
    Backlog oldestBacklog = null;
    Arrival oldest = null;
    for (int index = 0; index < backlogs.size(); index++) {
      Backlog backlog = backlogs.get(index);
      Arrival first = backlog.detector().isOverloaded() ? backlog.arrivals().peekFirst() : null;
      if (first != null && (oldest == null || first.arrivalNanos() - oldest.arrivalNanos() <= 0)) {
        oldestBacklog = backlog;
        oldest = first;
      }
    }
    if (oldestBacklog == null || oldest == null) {
      return false;
    }
    long nowNanos = monotonicNanos.getAsLong();
    boolean isRefused =
        oldest.isOverdue(nowNanos) && oldestBacklog.arrivals().removeFirstOccurrence(oldest);
    if (isRefused) {
      runArrival(oldestBacklog, oldest, /* isRefused= */ true, nowNanos);
    }
    return isRefused;
  }

  /**
   * Returns the newest request of a shedding priority. An overdue one starts only in place of a
   * lower priority's, or if another thread has just taken the newest.
   */
  private @Nullable Arrival pollNewest(int priorityIndex, long nowNanos) {
    Deque<Arrival> arrivals = backlogs.get(priorityIndex).arrivals();
    Arrival newest = arrivals.peekLast();
    return newest == null || (newest.isOverdue(nowNanos) && !hasArrivalsFrom(priorityIndex + 1))
        ? null
        : arrivals.pollLast();
  }

  private static void runArrival(
      Backlog backlog, Arrival arrival, boolean isRefused, long nowNanos) {
    backlog.count().decrementAndGet();
    backlog.detector().countRequest(isRefused);
    arrival.starter().startTransaction(isRefused, Math.max(0, nowNanos - arrival.arrivalNanos()));
  }

  /** Starts or ends the shedding. For one thread at a time. */
  void updateState(long nowNanos) {
    if (nowNanos - intervalStartNanos >= OverloadDetector.INTERVAL_NANOS) {
      intervalStartNanos = nowNanos;
      for (Backlog backlog : backlogs) {
        Arrival oldest = backlog.arrivals().peekFirst();
        long waitNanos = oldest == null ? 0 : nowNanos - oldest.arrivalNanos();
        backlog.detector().endInterval(nowNanos, backlog.count().get(), waitNanos);
      }
    }
  }
}
