package dev.muro.txn.lock;

import dev.muro.common.Bytes;
import dev.muro.txn.protocol.Timeouts;
import dev.muro.txn.protocol.TransactionId;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Collects the holders of a node's lock tables, with bounded work. Confined to the node loop. */
public final class LockSurvey {
  /**
   * A request is out of the table between the end of its hold and its repetition by the gateway.
   */
  private static final long MAX_RESEND_NANOS = 500 * Timeouts.MILLISECOND;

  private static final int MAX_SAMPLED_LOCKS_PER_HOLDER = 128;

  /** The locks and blockers of one survey. That many take the node loop about a millisecond. */
  private static final int MAX_ENTRY_COUNT = 20_000;

  private final long nowNanos;
  private final boolean includesHeldLocks;
  private final List<HolderReport> reports = new ArrayList<>();
  private int entryCount;

  /** Without {@code includesHeldLocks}, it reports only the holders that wait. */
  public LockSurvey(long nowNanos, boolean includesHeldLocks) {
    this.nowNanos = nowNanos;
    this.includesHeldLocks = includesHeldLocks;
  }

  public List<HolderReport> getReports() {
    return reports;
  }

  void addHolder(LockHolder holder, LockIndex heldLocks, LockTable table) {
    if (entryCount >= MAX_ENTRY_COUNT) {
      return;
    }
    List<TransactionId> blockers =
        findBlockers(holder, table).stream().map(blocker -> blocker.getContender().id()).toList();
    List<Lock> held =
        includesHeldLocks ? heldLocks.sampleLocks(holder, MAX_SAMPLED_LOCKS_PER_HOLDER) : List.of();
    if (!blockers.isEmpty() || !held.isEmpty()) {
      entryCount += blockers.size() + held.size();
      Bytes awaitedKey = blockers.isEmpty() ? null : holder.awaitedLocks.getFirst().range().start();
      reports.add(new HolderReport(holder.getContender().id(), held, blockers, awaitedKey));
    }
  }

  private Set<LockHolder> findBlockers(LockHolder holder, LockTable table) {
    if (holder.awaitedLocks.isEmpty()
        || (holder.request == null && nowNanos - holder.lastActiveNanos > MAX_RESEND_NANOS)) {
      return Set.of();
    }
    Set<LockHolder> conflicts = table.findConflicts(holder, holder.awaitedLocks);
    return conflicts.isEmpty() && holder.blocker != null ? Set.of(holder.blocker) : conflicts;
  }
}
