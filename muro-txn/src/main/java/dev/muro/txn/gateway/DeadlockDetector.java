package dev.muro.txn.gateway;

import dev.muro.common.GroupId;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Timeouts;
import dev.muro.txn.protocol.TransactionId;
import dev.muro.txn.routing.NodeServices;
import java.util.HashSet;
import java.util.LinkedHashMap;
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

  /** Ends a probe that has entered a cycle without its victim. */
  private static final int MAX_HOP_COUNT = 1000;

  private record Wait(GroupId group, long reportedNanos) {}

  private final NodeServices node;

  /** The older transactions that wait for this one. */
  private final Map<TransactionId, Wait> olderWaiters = new LinkedHashMap<>(0);

  /** The transactions that the running operation has waited for. */
  private final Set<TransactionId> blockers = new HashSet<>(0);

  private @Nullable TransactionId lastBlocker;
  private long blockedUntilNanos;
  private long blocksUntilNanos = Long.MIN_VALUE;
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
    lastBlocker = null;
  }

  private boolean isWaiting() {
    return operation != null && !operation.isDone();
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
      blockers.add(other);
      lastBlocker = other;
      blockedUntilNanos = nowNanos + REPORT_NANOS;
    } else {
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
    if (blockers.contains(other)) {
      deadlockListener.accept(blocked.group(), self);
    } else {
      forwardProbe(new Request.ProbeDeadlock(blocked.group(), self, self, 0));
    }
  }

  /** Handles {@code probe}, whose target is this transaction. */
  void handleProbe(Request.ProbeDeadlock probe) {
    if (!isWaiting()) {
      return;
    }
    if (probe.target().equals(probe.victim())) {
      deadlockListener.accept(probe.group(), probe.victim());
    } else if (probe.hopCount() < MAX_HOP_COUNT) {
      forwardProbe(probe);
    }
  }

  private void forwardProbe(Request.ProbeDeadlock probe) {
    long nowNanos = node.getMonotonicNanos();
    TransactionId next = nowNanos < blockedUntilNanos ? lastBlocker : null;
    if (next == null && nowNanos - operationStartNanos >= UNEXPLAINED_WAIT_NANOS) {
      next = probe.victim();
    }
    if (next != null) {
      node.sendNotification(
          next.gateway(),
          new Request.ProbeDeadlock(probe.group(), probe.victim(), next, probe.hopCount() + 1));
    }
  }
}
