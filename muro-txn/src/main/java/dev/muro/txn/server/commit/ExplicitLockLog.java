package dev.muro.txn.server.commit;

import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.txn.lock.Lock;
import dev.muro.txn.lock.LockHolder;
import dev.muro.txn.lock.LockMode;
import dev.muro.txn.lock.LockTable;
import dev.muro.txn.protocol.Contender;
import dev.muro.txn.protocol.ReadStamp;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.protocol.Timeouts;
import dev.muro.txn.protocol.TransactionId;
import dev.muro.txn.server.Call;
import dev.muro.txn.server.GroupContext;
import dev.muro.txn.server.LeaderGate;
import dev.muro.txn.server.LeaderLog;
import dev.muro.txn.state.Command;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps a leader's explicit locks in the log, so that they outlast leader changes, splits and
 * merges. A grant does not wait for its entry while the lease excludes another leader.
 *
 * <p>The locks of a silent gateway pass on only after their release is applied. So a holder that a
 * later leader restores has never lost them.
 */
public final class ExplicitLockLog implements LockTable.ExplicitLockListener {
  private static final long PROMISE_NANOS = Timeouts.addDriftMargin(Timeouts.EXPLICIT_LOCK_NANOS);

  /** A gateway that is reachable but answers no probe keeps its locks for this long. */
  private static final long MAX_SILENCE_NANOS = 3000 * Timeouts.MILLISECOND;

  private static final int MAX_REPORTED_BLOCKER_COUNT = 64;

  /** {@code index} is that of its entry, or 0 if that is applied or absent. */
  private record Grant(Command.HoldLocks locks, long index) {}

  private static final class LoggedHolder {
    final List<Grant> grants = new ArrayList<>(1);
    long lastIndex;
    long lastContactNanos;

    /** Whether its release is appended. */
    boolean isExpiring;
  }

  private final GroupContext group;
  private final LeaderGate gate;
  private final LeaderLog log;
  private final LockTable locks;
  private final Map<LockHolder, LoggedHolder> loggedHolders = new LinkedHashMap<>();

  ExplicitLockLog(GroupContext group, LeaderGate gate, LeaderLog log, LockTable locks) {
    this.group = group;
    this.gate = gate;
    this.log = log;
    this.locks = locks;
    locks.setExplicitListener(this);
  }

  /** Takes the locks in the group's records, at the start of the term and after a merge. */
  public void restoreLocks() {
    Map<TransactionId, LoggedHolder> byTransaction = new LinkedHashMap<>();
    loggedHolders.forEach(
        (holder, logged) -> {
          logged.grants.removeIf(grant -> log.isApplied(grant.index()));
          holder.setRestoredSpans(Map.of());
          byTransaction.put(holder.getContender().id(), logged);
        });
    for (Command.HoldLocks stored : group.state().getLocks().listLocks()) {
      LoggedHolder logged =
          byTransaction.computeIfAbsent(stored.contender().id(), _ -> new LoggedHolder());
      logged.grants.add(new Grant(stored, 0));
      logged.lastContactNanos = group.node().getMonotonicNanos();
    }
    byTransaction.values().forEach(this::restoreGrants);
  }

  private void restoreGrants(LoggedHolder logged) {
    Map<ReadStamp, List<Span>> spansByStamp = new HashMap<>();
    LockHolder holder = null;
    for (Grant grant : logged.grants) {
      Command.HoldLocks held = grant.locks();
      holder =
          locks.restoreLocks(held.contender(), listLocks(held), group.node().getMonotonicNanos());
      List<Span> spans = spansByStamp.computeIfAbsent(held.stamp(), _ -> new ArrayList<>());
      held.ranges().forEach(range -> spans.add(range.toSpan()));
    }
    if (holder != null) {
      spansByStamp.replaceAll((_, spans) -> SpanSets.normalize(spans));
      holder.setRestoredSpans(spansByStamp);
      loggedHolders.put(holder, logged);
    }
  }

  private static List<Lock> listLocks(Command.HoldLocks held) {
    LockMode mode = held.isExclusive() ? LockMode.WRITE : LockMode.SHARED;
    return held.ranges().stream()
        .map(range -> new Lock(range, mode))
        .map(lock -> held.locksKey() ? lock.excludePresence() : lock)
        .toList();
  }

  @Override
  public void releaseOrdinaryLocks(LockHolder holder) {
    LoggedHolder logged = loggedHolders.remove(holder);
    locks.releaseHolder(holder);
    if (logged != null) {
      restoreGrants(logged);
    }
  }

  /**
   * Logs the locks that {@code holder} has just taken for {@code request}, and sends {@code rows}.
   */
  void grantLocks(
      Request.LockedRead request,
      boolean locksKey,
      Response.LockedRows rows,
      LockHolder holder,
      Call call) {
    LoggedHolder logged = loggedHolders.computeIfAbsent(holder, _ -> new LoggedHolder());
    Command.HoldLocks held =
        new Command.HoldLocks(
            request.contender(),
            rows.stamp().withoutDependency(),
            request.mode().isExclusive(),
            request.listRanges(),
            locksKey);
    // Without disk space, the locks end with the term, and their gateway's next check fails.
    if (!logged.isExpiring && group.hasDiskSpace()) {
      if (!log.appendCommand(held)) {
        call.sendReply(group.createNotLeader());
        return;
      }
      logged.lastIndex = log.getLastIndex();
    }
    logged.grants.add(new Grant(held, logged.lastIndex));
    locks.markExplicit(holder, listLocks(held));
    promiseLocks(holder, rows, call);
  }

  /** Sends {@code reply} once the locks of {@code holder} will outlast {@link #PROMISE_NANOS}. */
  void promiseLocks(LockHolder holder, Response reply, Call call) {
    LoggedHolder logged = loggedHolders.get(holder);
    if (logged == null || logged.isExpiring) {
      call.sendReply(Response.Conflict.LOCK_LOST);
      return;
    }
    recordContact(holder);
    group
        .waitList()
        .waitUntil(
            call,
            () -> log.isApplied(logged.lastIndex) || group.replica().hasLeaseFor(PROMISE_NANOS),
            () -> call.sendReply(reply));
  }

  /** Records that the gateway of {@code holder} still runs its transaction. */
  void recordContact(LockHolder holder) {
    LoggedHolder logged = loggedHolders.get(holder);
    if (logged != null) {
      logged.lastContactNanos = group.node().getMonotonicNanos();
    }
  }

  /**
   * Starts to release {@code holder}, whose gateway has not answered, if that is due. Returns false
   * if it has no explicit locks.
   */
  boolean expireHolder(LockHolder holder, boolean isReachable) {
    LoggedHolder logged = loggedHolders.get(holder);
    if (logged == null || holder.isPrepared()) {
      return false;
    }
    long silentNanos = group.node().getMonotonicNanos() - logged.lastContactNanos;
    if (!logged.isExpiring
        && silentNanos >= (isReachable ? MAX_SILENCE_NANOS : PROMISE_NANOS)
        && appendRelease(holder, 0, Long.MAX_VALUE)) {
      logged.isExpiring = true;
      logged.lastIndex = log.getLastIndex();
    }
    return true;
  }

  /** Releases the holders whose expiry is applied. */
  void runTick() {
    for (Map.Entry<LockHolder, LoggedHolder> entry : List.copyOf(loggedHolders.entrySet())) {
      if (entry.getValue().isExpiring
          && log.isApplied(entry.getValue().lastIndex)
          && !entry.getKey().isPrepared()) {
        locks.releaseHolder(entry.getKey());
      }
    }
  }

  void recordRelease(LockHolder holder) {
    if (!loggedHolders.isEmpty() && loggedHolders.remove(holder) != null) {
      appendRelease(holder, 0, Long.MAX_VALUE);
    }
  }

  void recordSavepointRelease(LockHolder holder, Request.ReleaseSavepoint request) {
    LoggedHolder logged = loggedHolders.get(holder);
    if (logged != null) {
      logged.grants.removeIf(
          grant -> request.containsNumber(grant.locks().contender().savepointNumber()));
      appendRelease(holder, request.firstNumber(), request.lastNumber());
    }
  }

  /** A record that outlasts its transaction is restored once more, and ends at the next probe. */
  private boolean appendRelease(LockHolder holder, long firstNumber, long lastNumber) {
    TransactionId transaction = holder.getContender().id();
    return !gate.isClosed()
        && log.appendCommand(new Command.ReleaseLocks(transaction, firstNumber, lastNumber));
  }

  /** Tells the gateway of any {@code waiter} whose request has been held of its blockers. */
  void reportLongWait(LockHolder waiter) {

    // A hot row has hundreds of holders, but those of a deadlock stay after the others have left.
    locks.listBlockers(waiter).stream()
        .sorted(Comparator.comparingLong(LockHolder::getFirstGrantId))
        .limit(MAX_REPORTED_BLOCKER_COUNT)
        .forEach(blocker -> reportLongWait(waiter, blocker));
  }

  private void reportLongWait(LockHolder waiter, LockHolder blocker) {
    Request report =
        new Request.ReportLockWait(
            group.getGroupId(), waiter.getContender(), blocker.getContender());
    NodeId waiterGateway = waiter.getContender().id().gateway();
    NodeId blockerGateway = blocker.getContender().id().gateway();
    group.node().sendNotification(waiterGateway, report);
    if (blocker.isExplicit() && !blockerGateway.equals(waiterGateway)) {
      group.node().sendNotification(blockerGateway, report);
    }
  }

  @Override
  public void reportWait(LockHolder waiter, LockHolder holder) {
    Contender waiting = waiter.getContender();
    Contender holding = holder.getContender();
    Request report = new Request.ReportLockWait(group.getGroupId(), waiting, holding);
    if (holder.isExplicit()) {
      group.node().sendNotification(holding.id().gateway(), report);
    }
    if (waiter.isExplicit() && holding.compareTo(waiting) < 0) {
      group.node().sendNotification(waiting.id().gateway(), report);
    }
  }
}
