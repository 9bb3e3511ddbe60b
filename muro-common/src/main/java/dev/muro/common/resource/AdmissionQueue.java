package dev.muro.common.resource;

import dev.muro.common.resource.Admission.Permit;
import dev.muro.common.resource.Admission.Refusal;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a node's backlog in front of its loops instead of inside them, where it would delay
 * heartbeats and running transactions. Thread-safe and lock-free.
 *
 * <p>Requests beyond the {@link ConcurrencyLimit} wait in order of arrival, so a pause or a burst
 * refuses nothing. Once one times out in a lasting backlog, the queue <em>sheds</em>: it admits the
 * newest requests, whose clients still wait, and refuses the others early.
 *
 * <p>A session has at most a few requests here, so the limit on sessions bounds the queue.
 */
public final class AdmissionQueue {
  /** A backlog must last this long to start the shedding, which ends this long after a refusal. */
  private static final long OVERLOAD_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long SHEDDING_TIMEOUT_NANOS = Duration.ofMillis(100).toNanos();

  /**
   * Refusals of sessions are this far apart on average. A refusal costs most of a point read, so
   * clients that retry at once could otherwise keep the node busy with refusals alone.
   */
  private static final long REFUSAL_INTERVAL_NANOS = 333_333;

  /** A burst of refusals after a late tick would delay the sessions that run. */
  private static final long MAX_REFUSAL_CREDIT_NANOS = Duration.ofMillis(25).toNanos();

  /** A request that runs for longer waits for something other than the loops. */
  private static final long PERMIT_LIFETIME_NANOS = Duration.ofMillis(500).toNanos();

  /** After this long without a tick, the node loop is behind with its sockets. */
  private static final long OVERDUE_TICK_NANOS = Duration.ofMillis(70).toNanos();

  private static final long DEMAND_WINDOW_NANOS = Duration.ofSeconds(1).toNanos();

  /** In a window. Monitoring and a few administrators' sessions stay below this. */
  private static final int MAX_IDLE_REQUEST_COUNT = 20;

  private record EarlierPermit(Permit permit, long expiryNanos) {}

  private record Waiter(long arrivalNanos, CompletableFuture<Admission> decision) {}

  private final LongSupplier monotonicNanos;
  private final Metrics metrics;
  private final ConcurrencyLimit limit = new ConcurrencyLimit();
  private final Map<AdmissionClass, Deque<Waiter>> queues = new EnumMap<>(AdmissionClass.class);

  /** Each class as often as its weight. */
  private final List<AdmissionClass> rotation = new ArrayList<>();

  private final AtomicInteger rotationIndex = new AtomicInteger();
  private final AtomicInteger waitingCount = new AtomicInteger();
  private final AtomicInteger runningCount = new AtomicInteger();
  private final LongAdder admittedCount = new LongAdder();
  private final LongAdder refusalCount = new LongAdder();
  private volatile Permit currentPermit = new Permit();

  private volatile boolean started;
  private volatile boolean shedding;
  private volatile long lastTickNanos;
  private volatile double demandFactor = 1;
  private volatile boolean isIdle;
  private volatile long overdueTickNanos = OVERDUE_TICK_NANOS;
  private volatile @Nullable Runnable firstRequestListener;

  /** Confined to {@link #runTick}, as are the following fields. */
  private long backlogStartNanos;

  private final Deque<EarlierPermit> earlierPermits = new ArrayDeque<>();
  private int lastWaitingCount;
  private long lastRefusalNanos;

  private long windowStartNanos;

  /** Creates a queue that admits everything until the first {@link #runTick}. */
  public AdmissionQueue(LongSupplier monotonicNanos, Metrics metrics) {
    this.monotonicNanos = monotonicNanos;
    this.metrics = metrics;
    for (AdmissionClass type : AdmissionClass.values()) {
      Deque<Waiter> queue = new ConcurrentLinkedDeque<>();
      queues.put(type, queue);
      rotation.addAll(Collections.nCopies(type.getWeight(), type));
    }
    lastTickNanos = monotonicNanos.getAsLong();
    windowStartNanos = lastTickNanos;
  }

  /** Returns a permit, or null if the request must {@link #enqueueRequest wait}. */
  public @Nullable Permit tryAdmit(AdmissionClass type) {
    // A remote read ends before the next is decoded, so only the tick shows a backlog of them.
    boolean isLoopBehind =
        !type.isLocal() && monotonicNanos.getAsLong() - lastTickNanos > overdueTickNanos;
    boolean isPrepare = type == AdmissionClass.REMOTE_PREPARE;
    boolean isFirst = isPrepare ? getQueue(type).isEmpty() : waitingCount.get() == 0;
    return !started || (isFirst && !isLoopBehind && hasFreePermit(isPrepare))
        ? issuePermit()
        : null;
  }

  /** Returns the decision, which completes on any thread. The caller may complete it to cancel. */
  public CompletableFuture<Admission> enqueueRequest(AdmissionClass type) {
    Waiter waiter = new Waiter(monotonicNanos.getAsLong(), new CompletableFuture<>());
    waitingCount.incrementAndGet();
    getQueue(type).addLast(waiter);
    admitWaiters();
    return waiter.decision();
  }

  /** Ends the request that got {@code permit}. A permit that is never released expires. */
  public void releasePermit(Permit permit) {
    returnPermit(permit);
    admitWaiters();
  }

  /** Counts a refused request, which may not have reached this queue. */
  public void recordRefusal() {
    refusalCount.increment();
    metrics.countEvent(Event.OVERLOAD_REFUSALS);
  }

  public int getWaitingCount() {
    return waitingCount.get();
  }

  public int getConcurrencyLimit() {
    return limit.getLimit();
  }

  /** Returns the last second's admitted, refused and waiting requests per admitted request. */
  public double getDemandFactor() {
    return demandFactor;
  }

  /** Returns whether the next tick may be late, since hardly any request has arrived lately. */
  public boolean isQuiet() {
    return isIdle && waitingCount.get() == 0 && admittedCount.sum() <= MAX_IDLE_REQUEST_COUNT;
  }

  /**
   * Declares that the next tick is due {@code extraNanos} later than usual. The first request until
   * then runs {@code requestListener}, on its own thread.
   */
  public void deferNextTick(long extraNanos, Runnable requestListener) {
    overdueTickNanos = OVERDUE_TICK_NANOS + extraNanos;
    firstRequestListener = requestListener;
  }

  /** Returns whether hardly any request has arrived in the last second. */
  public boolean isIdle() {
    return isIdle;
  }

  /** Adapts to the loops' present queueing delay, and ends overdue waits. For one thread. */
  public void runTick(long delayNanos) {
    long nowNanos = monotonicNanos.getAsLong();
    long refusalBudget =
        Math.min(nowNanos - lastTickNanos, MAX_REFUSAL_CREDIT_NANOS) / REFUSAL_INTERVAL_NANOS;
    // A backlog that has not grown since the last refusals shows that their clients do not retry.
    if (waitingCount.get() <= lastWaitingCount) {
      refusalBudget *= 2;
    }
    lastTickNanos = nowNanos;
    overdueTickNanos = OVERDUE_TICK_NANOS;
    firstRequestListener = null;
    started = true;
    limit.recordDelay(delayNanos, runningCount.get());
    expirePermits(nowNanos);
    admitWaiters();
    if (waitingCount.get() == 0) {
      backlogStartNanos = nowNanos;
    }
    for (AdmissionClass type : AdmissionClass.values()) {
      refuseOverdue(type, refusalBudget, nowNanos);
    }
    lastWaitingCount = waitingCount.get();
    if (nowNanos - lastRefusalNanos > OVERLOAD_NANOS) {
      shedding = false;
    }
    if (nowNanos - windowStartNanos >= DEMAND_WINDOW_NANOS) {
      long admitted = admittedCount.sumThenReset();
      long unserved = refusalCount.sumThenReset() + waitingCount.get();
      demandFactor = 1 + (double) unserved / Math.max(1, admitted);
      isIdle = admitted + unserved <= MAX_IDLE_REQUEST_COUNT;
      windowStartNanos = nowNanos;
    }
  }

  /** Beyond {@code budget}, only another node must be answered by its timeout. */
  private void refuseOverdue(AdmissionClass type, long budget, long nowNanos) {
    Deque<Waiter> queue = getQueue(type);
    int count = 0;
    for (Waiter oldest = queue.peekFirst(); oldest != null; oldest = queue.peekFirst()) {
      long timeoutNanos =
          isShedding(type) && count < budget ? SHEDDING_TIMEOUT_NANOS : type.getTimeoutNanos();
      if (nowNanos - oldest.arrivalNanos() < timeoutNanos || (count >= budget && type.isLocal())) {
        break;
      }
      if (queue.removeFirstOccurrence(oldest)) {
        waitingCount.decrementAndGet();
        count++;
        oldest.decision().complete(chooseRefusal(nowNanos));
      }
    }
  }

  private Refusal chooseRefusal(long nowNanos) {
    if (!shedding && nowNanos - backlogStartNanos < OVERLOAD_NANOS) {
      return Refusal.POSTPONED;
    }
    shedding = true;
    lastRefusalNanos = nowNanos;
    recordRefusal();
    return Refusal.OVERLOADED;
  }

  /** Concurrent calls may exceed the limit by one each, which is harmless. */
  private void admitWaiters() {
    while (waitingCount.get() > 0
        && hasFreePermit(!getQueue(AdmissionClass.REMOTE_PREPARE).isEmpty())) {
      Waiter waiter = pollWaiter();
      if (waiter == null) {
        return;
      }
      waitingCount.decrementAndGet();
      metrics.recordDuration(
          Timing.ADMISSION_WAIT, monotonicNanos.getAsLong() - waiter.arrivalNanos());
      Permit permit = issuePermit();
      if (!waiter.decision().complete(permit)) {
        returnPermit(permit);
      }
    }
  }

  private @Nullable Waiter pollWaiter() {
    Waiter waiter = null;
    int index = rotationIndex.get();
    for (int step = 0; step < rotation.size() && waiter == null; step++) {
      index = (index + 1) % rotation.size();
      AdmissionClass type = selectQueue(rotation.get(index));
      waiter = isShedding(type) ? getQueue(type).pollLast() : getQueue(type).pollFirst();
    }
    rotationIndex.set(index);
    return waiter;
  }

  /** Returns the class that gets the turn of {@code type}. */
  private AdmissionClass selectQueue(AdmissionClass type) {
    if (type.isLocal()) {
      for (AdmissionClass local : AdmissionClass.LOCAL_CLASSES) {
        if (!getQueue(local).isEmpty()) {
          return local;
        }
      }
    }
    return type;
  }

  private Permit issuePermit() {
    Permit permit = currentPermit;
    if (permit.holderCount.incrementAndGet() > 0) {
      runningCount.incrementAndGet();
    }
    admittedCount.increment();
    Runnable listener = firstRequestListener;
    if (listener != null) {
      firstRequestListener = null;
      listener.run();
    }
    return permit;
  }

  /**
   * Prepares may exceed the limit. Two nodes could otherwise give all permits to their own
   * transactions, whose prepares then wait at the other node.
   */
  private boolean hasFreePermit(boolean hasPrepare) {
    return runningCount.get() < limit.getLimit() + (hasPrepare ? limit.getPrepareReserve() : 0);
  }

  private void returnPermit(Permit permit) {
    if (permit.holderCount.getAndDecrement() > 0) {
      runningCount.decrementAndGet();
    }
  }

  private void expirePermits(long nowNanos) {
    earlierPermits.add(new EarlierPermit(currentPermit, nowNanos + PERMIT_LIFETIME_NANOS));
    currentPermit = new Permit();
    while (nowNanos - earlierPermits.element().expiryNanos() >= 0) {
      runningCount.addAndGet(
          -earlierPermits.remove().permit().holderCount.getAndSet(Permit.EXPIRED));
    }
  }

  /** A refused prepare wastes the work of the other groups, so prepares keep their order. */
  private boolean isShedding(AdmissionClass type) {
    return shedding && type != AdmissionClass.REMOTE_PREPARE;
  }

  private Deque<Waiter> getQueue(AdmissionClass type) {
    return Objects.requireNonNull(queues.get(type));
  }
}
