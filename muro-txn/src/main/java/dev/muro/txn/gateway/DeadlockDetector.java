package dev.muro.txn.gateway;

import dev.muro.common.GroupId;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Timeouts;
import dev.muro.txn.protocol.TransactionId;
import dev.muro.txn.routing.NodeServices;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One transaction's part in finding the deadlocks that no wound ends. In each, an older transaction
 * waits for explicit locks. Their holder then sends a probe along the waits that leaders have
 * reported, and gives up if it returns. Confined to the node loop.
 */
final class DeadlockDetector {
  /**
   * An operation that lasts this long without a reported blocker counts as closing the cycle. It
   * may wait outside the lock table, as for the admission of a delta.
   */
  private static final long UNEXPLAINED_WAIT_NANOS = 5000 * Timeouts.MILLISECOND;

  /** A wait that lasts is reported again within this time. */
  private static final long REPORT_NANOS = 2 * Timeouts.HOLD_NANOS;

  /** The probes of one victim pass at most this often, which bounds branches and other cycles. */
  private static final long PROBE_INTERVAL_NANOS = Timeouts.HOLD_NANOS / 2;

  private record Wait(GroupId group, long reportedNanos) {}

  private final NodeServices node;

  /** The older transactions that wait for this one. */
  private final Map<TransactionId, Wait> olderWaiters = new LinkedHashMap<>(0);

  /**
   * The transactions that the running operation waits for, with the times of their last reports.
   */
  private final Map<TransactionId, Long> blockers = new LinkedHashMap<>(0);

  /** When the last probe of each victim was forwarded. */
  private final Map<TransactionId, Long> probeNanos = new LinkedHashMap<>(0);

  private long blocksUntilNanos = Long.MIN_VALUE;

  /** Until then, a report can be of a wait for a lock that has been released. */
  private long ignoresWaitersUntilNanos = Long.MIN_VALUE;

  private long operationStartNanos;
  private @Nullable CompletableFuture<?> operation;
  private BiConsumer<GroupId, TransactionId> deadlockListener = (_, _) -> {};

  DeadlockDetector(NodeServices node) {
    this.node = node;
  }

  /** Sets the receiver of the group in which this transaction closes a deadlock, and of its id. */
  void setDeadlockListener(BiConsumer<GroupId, TransactionId> listener) {
    deadlockListener = listener;
  }

  /** Records a read or a commit, which runs until {@code result} is done. */
  void startOperation(CompletableFuture<?> result) {
    operation = result;
    operationStartNanos = node.getMonotonicNanos();
    blockers.clear();
  }

  /** Forgets the waiters, since some locks were released. Those that remain are reported again. */
  void recordRelease() {
    olderWaiters.clear();
    ignoresWaitersUntilNanos = node.getMonotonicNanos() + Timeouts.HOLD_NANOS;
  }

  private boolean isWaiting() {
    return operation != null && !operation.isDone();
  }

  /** Returns whether no operation is running, and none has started within {@code nanos}. */
  boolean isIdleFor(long nanos) {
    return !isWaiting() && node.getMonotonicNanos() - operationStartNanos >= nanos;
  }

  /** Returns whether another transaction has lately waited for this one. */
  boolean hasWaiter() {
    return node.getMonotonicNanos() < blocksUntilNanos;
  }

  /** Handles {@code report}, in which this transaction is {@code self}. */
  void recordWait(Request.ReportLockWait report, TransactionId self) {
    long nowNanos = node.getMonotonicNanos();
    boolean isHolder = report.holder().id().equals(self);
    TransactionId other = (isHolder ? report.waiter() : report.holder()).id();
    if (!isHolder) {
      blockers.put(other, nowNanos);
    } else if (nowNanos >= ignoresWaitersUntilNanos) {
      blocksUntilNanos = nowNanos + REPORT_NANOS;
      if (report.waiter().compareTo(report.holder()) < 0) {
        olderWaiters.put(other, new Wait(report.group(), nowNanos));
      }
    }
    olderWaiters.values().removeIf(wait -> nowNanos - wait.reportedNanos() > REPORT_NANOS);
    Wait blocked = olderWaiters.get(other);
    if (blocked == null || !isWaiting()) {
      return;
    }
    if (blockers.containsKey(other)) {
      deadlockListener.accept(blocked.group(), self);
    } else {
      forwardProbe(new Request.ProbeDeadlock(blocked.group(), self, self));
    }
  }

  /** Handles {@code probe}, whose target is this transaction. */
  void handleProbe(Request.ProbeDeadlock probe) {
    if (!isWaiting()) {
      return;
    }
    if (probe.target().equals(probe.victim())) {
      deadlockListener.accept(probe.group(), probe.victim());
    } else {
      forwardProbe(probe);
    }
  }

  private void forwardProbe(Request.ProbeDeadlock probe) {
    long nowNanos = node.getMonotonicNanos();
    probeNanos.values().removeIf(nanos -> nowNanos - nanos >= PROBE_INTERVAL_NANOS);
    blockers.values().removeIf(nanos -> nowNanos - nanos > REPORT_NANOS);
    Set<TransactionId> targets =
        blockers.isEmpty() && nowNanos - operationStartNanos >= UNEXPLAINED_WAIT_NANOS
            ? Set.of(probe.victim())
            : blockers.keySet();
    if (!targets.isEmpty() && probeNanos.putIfAbsent(probe.victim(), nowNanos) == null) {
      for (TransactionId target : List.copyOf(targets)) {
        node.sendNotification(
            target.gateway(), new Request.ProbeDeadlock(probe.group(), probe.victim(), target));
      }
    }
  }
}
