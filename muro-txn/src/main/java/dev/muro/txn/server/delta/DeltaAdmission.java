package dev.muro.txn.server.delta;

import dev.muro.common.Bytes;
import dev.muro.txn.lock.Lock;
import dev.muro.txn.lock.LockHolder;
import dev.muro.txn.lock.LockMode;
import dev.muro.txn.lock.LockTable;
import dev.muro.txn.protocol.CommitPart;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.protocol.Timeouts;
import dev.muro.txn.protocol.Write;
import dev.muro.txn.server.Call;
import dev.muro.txn.server.GroupContext;
import dev.muro.txn.server.LeaderGate;
import dev.muro.txn.server.LeaderLog;
import dev.muro.txn.server.commit.CommitRows;
import dev.muro.txn.server.commit.LatestRow;
import dev.muro.txn.server.commit.PartLocks;
import dev.muro.txn.server.commit.PrepareTracker;
import dev.muro.txn.state.SortedWrites;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Admits, declines or delays the deltas of a request. One that depends on the outcome of pending
 * deltas waits in a {@link DeltaWaitQueue}, without a lock; see journal/hot-rows.md.
 */
public final class DeltaAdmission {
  /**
   * A delta that has waited this long in a stalled queue asks for a write lock, which ends a
   * deadlock.
   */
  private static final long MAX_UNLOCKED_WAIT_NANOS = 3000 * Timeouts.MILLISECOND;

  /**
   * A commit's other prepares block reads and keep deltas undecided, so it waits only this long.
   */
  private static final long MAX_PREPARE_WAIT_NANOS = 20 * Timeouts.MILLISECOND;

  /** Every replica rewrites all rows of a commit in one step. */
  private static final int MAX_COMMIT_VALUE_BYTES = 8 << 20;

  private final GroupContext group;
  private final LeaderGate gate;
  private final LeaderLog log;
  private final PrepareTracker prepares;
  private final LockTable locks;
  private final DeltaReservations reservations;
  private final Map<Bytes, DeltaWaitQueue> queuesByKey = new HashMap<>();
  private long waiterCount;

  public DeltaAdmission(
      GroupContext group, LeaderGate gate, LeaderLog log, PrepareTracker prepares) {
    this.group = group;
    this.gate = gate;
    this.log = log;
    this.prepares = prepares;
    locks = prepares.getLocks();
    reservations = prepares.getReservations();
  }

  /**
   * Returns the key of the first delta of {@code part} that can't be admitted now, or null.
   *
   * @param results if not null, a copy of the writes, whose deltas are replaced with the new values
   */
  public @Nullable Bytes admitDeltas(
      CommitPart part, LockHolder holder, CommitRows rows, @Nullable List<Write> results) {
    for (int index = 0; index < part.writes().size(); index++) {
      Write write = part.writes().get(index);
      boolean reserved = write.isDelta() && reservations.isReserved(holder, write);
      if (!write.isDelta() || (reserved && results == null)) {
        continue;
      }
      LatestRow row = rows.readRow(write.key());
      Bytes value = row.value();
      if (value == null
          || !(reserved || (!isBlocked(write, holder) && reservations.admitsDelta(write, row)))) {
        return write.key();
      }
      if (results != null) {
        Bytes result =
            row.deltaResult() == null
                ? group.transformer().applyDelta(value, write.getDelta())
                : row.deltaResult();
        results.set(index, new Write(write.key(), result));
      }
    }
    return null;
  }

  /**
   * Returns the key of the delta with which the rows of {@code part} become too large, or null. The
   * {@code exempt} deltas do not count.
   */
  public @Nullable Bytes findExcessDelta(CommitPart part, Set<Write> exempt) {
    if (part.writes().size() <= MAX_COMMIT_VALUE_BYTES / DeltaReservations.MAX_VALUE_BYTES) {
      return null;
    }
    long byteCount = 0;
    for (Write write : SortedWrites.listDeltaCandidates(part.writes())) {
      Bytes value =
          write.isDelta() && !exempt.contains(write) ? log.readLatestValue(write.key()) : null;
      byteCount += value == null ? 0 : value.length();
      if (byteCount > MAX_COMMIT_VALUE_BYTES) {
        return write.key();
      }
    }
    return null;
  }

  /**
   * Arranges a later attempt if {@code key} of {@code part} may have failed only because of pending
   * transactions. Returns false if the failure is certain.
   *
   * @param escalated the locks of this attempt beyond those of {@code part}
   * @param retry gets such locks for the next attempt
   */
  public boolean retryIfUncertain(
      CommitPart part,
      Bytes key,
      List<Lock> escalated,
      LockHolder holder,
      boolean multiGroupCommit,
      Call call,
      Consumer<List<Lock>> retry) {
    Write write =
        SortedWrites.selectRange(part.writes(), KeyRange.ofKey(key)).stream()
            .findFirst()
            .orElse(null);
    // A delta lock admits other pending deltas, and a presence lock a pending insert. The stronger
    // lock waits for their outcomes, and the lock table keeps later requests from overtaking it.
    Lock stronger = Lock.ofKey(key, write == null ? LockMode.SHARED : LockMode.WRITE);
    if (escalated.contains(stronger)
        || (write != null && (!write.isDelta() || isDeclined(write)))) {
      return false;
    }
    if (write == null
        || !mayWaitUnlocked(write)
        || !awaitDecision(write, holder, multiGroupCommit, call, () -> retry.accept(escalated))) {
      holder.recordEscalation();
      retry.accept(PartLocks.concatenate(escalated, List.of(stronger)));
    }
    return true;
  }

  private boolean isBlocked(Write delta, LockHolder holder) {
    DeltaWaitQueue queue = queuesByKey.isEmpty() ? null : queuesByKey.get(delta.key());
    return queue != null
        && !holder.hasEscalated()
        && queue.isClosedTo(holder.getContender().priority());
  }

  /** A lock wait reports a stuck prepare, and ends for a delta that can overlap no other. */
  private boolean mayWaitUnlocked(Write delta) {
    return reservations.canOverlap(delta)
        && log.findPrepares(List.of(KeyRange.ofKey(delta.key())), Long.MAX_VALUE).stream()
            .noneMatch(prepare -> prepares.isStuck(prepare.getCommand().id().transaction()));
  }

  /** Returns whether {@code delta} fails whatever the pending deltas do. */
  private boolean isDeclined(Write delta) {
    return reservations.declinesDelta(delta, log.readLatestValue(delta.key()));
  }

  /**
   * Runs {@code retry} once {@code delta} can be decided, or answers {@code call}. Returns false,
   * with no effect, if its holder has waited too long.
   */
  private boolean awaitDecision(
      Write delta, LockHolder holder, boolean multiGroupCommit, Call call, Runnable retry) {
    long startNanos = holder.continueAdmissionWait(group.node().getMonotonicNanos());
    DeltaWaitQueue queue =
        queuesByKey.computeIfAbsent(
            delta.key(),
            key ->
                new DeltaWaitQueue(group.node(), log, reservations, () -> queuesByKey.remove(key)));
    BooleanSupplier hasWaitedTooLong =
        () ->
            group.node().getMonotonicNanos() - startNanos >= MAX_UNLOCKED_WAIT_NANOS
                && queue.isStalled();
    if (hasWaitedTooLong.getAsBoolean()) {
      // One at a time: each write lock drains the row, so many of them form a convoy.
      queue.recordProgress();
      return false;
    }
    BooleanSupplier tryEnd =
        () -> {
          Response reply = findEndOfWait(holder, multiGroupCommit, call);
          if (reply != null) {
            call.sendReply(reply);
          } else if (hasWaitedTooLong.getAsBoolean()) {
            retry.run();
          } else {
            return false;
          }
          return true;
        };
    queue.addWaiter(
        new DeltaWaitQueue.Waiter(
            delta, holder.getContender().priority(), startNanos, ++waiterCount, tryEnd, retry));
    return true;
  }

  private @Nullable Response findEndOfWait(LockHolder holder, boolean multiGroupCommit, Call call) {
    long nowNanos = group.node().getMonotonicNanos();
    if (!gate.hasLease()) {
      return group.createNotLeader();
    }
    if (!holder.equals(locks.findHolder(holder.getContender().id()))) {
      return new Response.Conflict("an older transaction needed its locks");
    }
    long waitedNanos = nowNanos - holder.continueAdmissionWait(nowNanos);
    if (waitedNanos >= holder.getLockTimeoutNanos()) {
      return new Response.LockTimeout();
    }
    if (call.getRemainingHoldNanos(nowNanos) > 0
        && !(multiGroupCommit && waitedNanos >= MAX_PREPARE_WAIT_NANOS)) {
      return null;
    }
    return multiGroupCommit ? new Response.Blocked() : new Response.Waiting(false);
  }
}
