package dev.muro.server.status;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Bytes;
import dev.muro.engine.advisory.LockClaim;
import dev.muro.server.status.SessionReport.RewriteWait;
import dev.muro.txn.lock.HolderReport;
import dev.muro.txn.protocol.TransactionId;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Which sessions wait for which others. Immutable. */
final class WaitGraph {
  /**
   * Stands for a blocker without a session, such as a job, as for a prepared transaction in
   * PostgreSQL.
   */
  static final int NO_SESSION = 0;

  private final Map<TransactionId, Integer> processIds = new HashMap<>();
  private final Set<Integer> activeProcessIds = new HashSet<>();
  private final Map<Integer, SortedSet<Integer>> blockersByWaiter = new HashMap<>();
  private final Map<Integer, Bytes> awaitedKeys = new HashMap<>();

  WaitGraph(SessionReport report) {
    report.owners().forEach(owner -> processIds.put(owner.transaction(), owner.processId()));
    report.activities().stream()
        .filter(activity -> activity.state().equals("active"))
        .forEach(activity -> activeProcessIds.add(activity.processId()));
    for (HolderReport holder : report.holders()) {
      Integer waiter = findProcessId(holder.transaction());
      if (waiter != null && isWaiting(holder)) {
        SortedSet<Integer> blockers =
            blockersByWaiter.computeIfAbsent(waiter, _ -> new TreeSet<>());
        holder.blockers().forEach(id -> blockers.add(processIds.getOrDefault(id, NO_SESSION)));
        awaitedKeys.put(waiter, requireNonNull(holder.awaitedKey()));
      }
    }
    addAdvisoryWaits(report);
    addRewriteWaits(report);
  }

  private void addRewriteWaits(SessionReport report) {
    Map<Boolean, List<RewriteWait>> waits =
        report.rewriteWaits().stream().collect(Collectors.partitioningBy(RewriteWait::isBlocker));
    for (RewriteWait waiter : requireNonNull(waits.get(false))) {
      for (RewriteWait blocker : requireNonNull(waits.get(true))) {
        if (blocker.phaseVersion() == waiter.phaseVersion()) {
          addBlocker(waiter.processId(), blocker.processId());
        }
      }
    }
  }

  private void addBlocker(int waiterId, int blockerId) {
    if (blockerId != waiterId) {
      blockersByWaiter.computeIfAbsent(waiterId, _ -> new TreeSet<>()).add(blockerId);
    }
  }

  private void addAdvisoryWaits(SessionReport report) {
    Function<LockClaim, Map.Entry<Long, Boolean>> toKey =
        claim -> Map.entry(claim.lock().key(), claim.lock().isPair());
    Map<Map.Entry<Long, Boolean>, List<LockClaim>> holders =
        report.grantedClaims().stream().collect(Collectors.groupingBy(toKey));
    for (LockClaim waiter : report.waitingClaims()) {
      for (LockClaim holder : holders.getOrDefault(toKey.apply(waiter), List.of())) {
        addBlocker(waiter.processId(), holder.processId());
      }
    }
  }

  /**
   * A leader keeps the request of a cancelled statement until its hold ends, so the session must be
   * active.
   */
  boolean isWaiting(HolderReport holder) {
    Integer processId = findProcessId(holder.transaction());
    return !holder.blockers().isEmpty()
        && (processId == null || activeProcessIds.contains(processId));
  }

  @Nullable Integer findProcessId(TransactionId transaction) {
    return processIds.get(transaction);
  }

  List<Integer> listBlockers(int processId) {
    return List.copyOf(blockersByWaiter.getOrDefault(processId, Collections.emptySortedSet()));
  }

  /**
   * Returns a key of the request with which {@code processId} waits, or null if it does not wait.
   */
  @Nullable Bytes findAwaitedKey(int processId) {
    return awaitedKeys.get(processId);
  }
}
