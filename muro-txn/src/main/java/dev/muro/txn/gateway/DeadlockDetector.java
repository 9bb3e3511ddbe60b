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
import org.jspecify.annotations.Nullable;

/**
 * Decides from the leaders' reports whether a transaction with explicit locks must give them up.
 * The youngest transaction of a cycle blocks an older one and waits itself, so an idle one never
 * must. Confined to the node loop.
 */
final class DeadlockDetector {
  /** After this wait, a cycle is assumed. It is PostgreSQL's default {@code deadlock_timeout}. */
  private static final long TIMEOUT_NANOS = 1000 * Timeouts.MILLISECOND;

  /** A wait that lasts is reported again within this time. */
  private static final long REPORT_NANOS = 2 * Timeouts.HOLD_NANOS;

  private record Wait(GroupId group, long reportedNanos) {}

  private final NodeServices node;

  /** The older transactions that wait for this one. */
  private final Map<TransactionId, Wait> olderWaiters = new LinkedHashMap<>(0);

  /** The older transactions that the running operation waits for. */
  private final Set<TransactionId> olderBlockers = new HashSet<>(0);

  private long blocksUntilNanos = Long.MIN_VALUE;
  private long operationStartNanos;

  DeadlockDetector(NodeServices node) {
    this.node = node;
  }

  void startOperation() {
    operationStartNanos = node.getMonotonicNanos();
    olderBlockers.clear();
  }

  /** Returns whether another transaction has lately waited for this one. */
  boolean hasWaiter() {
    return node.getMonotonicNanos() < blocksUntilNanos;
  }

  /**
   * Returns the group in which the transaction {@code self} closes a deadlock, or null.
   *
   * @param isWaiting whether the last operation is still running
   */
  @Nullable GroupId findDeadlock(
      Request.ReportLockWait report, TransactionId self, boolean isWaiting) {
    long nowNanos = node.getMonotonicNanos();
    boolean isHolder = report.holder().id().equals(self);
    TransactionId other = (isHolder ? report.waiter() : report.holder()).id();
    if (isHolder) {
      blocksUntilNanos = nowNanos + REPORT_NANOS;
    }
    if (isHolder != (report.waiter().compareTo(report.holder()) < 0)) {
      return null;
    }
    if (isHolder) {
      olderWaiters.put(other, new Wait(report.group(), nowNanos));
    } else {
      olderBlockers.add(other);
    }
    olderWaiters.values().removeIf(wait -> nowNanos - wait.reportedNanos() > REPORT_NANOS);
    Wait blocked = olderWaiters.get(other);
    boolean isOverdue = isHolder && nowNanos - operationStartNanos >= TIMEOUT_NANOS;
    return isWaiting && blocked != null && (isOverdue || olderBlockers.contains(other))
        ? blocked.group()
        : null;
  }
}
