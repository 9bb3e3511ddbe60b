package dev.muro.txn.lock;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Bytes;
import dev.muro.txn.api.FieldLock;
import dev.muro.txn.lock.LockHolder.RequestKind;
import dev.muro.txn.protocol.Contender;
import dev.muro.txn.protocol.PackedWrites;
import dev.muro.txn.protocol.StagedSpan;
import dev.muro.txn.protocol.TransactionId;
import dev.muro.txn.protocol.Write;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The locks of one group in one term. It has no I/O and no timers.
 *
 * <p>Waiting requests are granted oldest first. An older request wounds a younger holder at once if
 * the two wait for each other, and otherwise only after {@link #allowWounding}: on a hot row most
 * holders release within a millisecond, and wounding them would only cause retries. Newcomers don't
 * overtake the oldest waiting request, so shared locks can't starve an exclusive one.
 *
 * <p>A wound takes explicit locks only if the two wait for each other. Any other wait for them is
 * reported to their gateway, which alone knows whether that transaction waits elsewhere.
 *
 * <p>Losing an unprepared holder's locks is always safe, because commits validate their reads.
 */
public final class LockTable {
  /** Acts for the holders that {@linkplain LockHolder#isExplicit have or await explicit locks}. */
  public interface ExplicitLockListener {
    /** Gets a waiter that may wound and one of its blockers, if either is such a holder. */
    void reportWait(LockHolder waiter, LockHolder holder);

    /** Releases {@code holder}, and restores its explicit locks under a new holder. */
    void releaseOrdinaryLocks(LockHolder holder);
  }

  private static final Comparator<LockHolder> OLDEST_FIRST =
      Comparator.comparing(LockHolder::getContender)
          .thenComparingLong(holder -> holder.firstGrantId);

  /** Bounds the work of {@link #isUncontended}, since the awaited locks have no index. */
  private static final int MAX_COMPARISON_COUNT = 1024;

  private final Consumer<LockHolder> preparedWoundListener;
  private final Consumer<LockHolder> releaseListener;
  private @Nullable ExplicitLockListener explicitListener;
  private final Map<TransactionId, LockHolder> holders = new LinkedHashMap<>();
  private final LockIndex heldLocks = new LockIndex();

  /** The explicit ones among {@link #heldLocks}. */
  private final LockIndex explicitLocks = new LockIndex();

  /** The holders that may have a shared lock on only some fields. */
  private final Set<LockHolder> fieldReaders = new HashSet<>();

  private final NavigableSet<LockHolder> waiting = new TreeSet<>(OLDEST_FIRST);

  /** The members of {@link #waiting} that have no blocker and must be evaluated. */
  private final NavigableSet<LockHolder> runnable = new TreeSet<>(OLDEST_FIRST);

  /**
   * The holders that wait for just one exclusive lock. Each waits behind the next older one, so a
   * release evaluates only the oldest.
   */
  private final Map<Lock, NavigableSet<LockHolder>> queuesByLock = new HashMap<>();

  /** The oldest waiting holder, if {@link #reservedLocks} has been built for its request. */
  private @Nullable LockHolder reservationOwner;

  private LockIndex reservedLocks = new LockIndex();
  private long lastGrantId;
  private boolean evaluating;

  /**
   * Creates an empty table.
   *
   * @param preparedWoundListener gets the prepared holders that an older request would wound
   * @param releaseListener gets each released holder, before its locks pass on
   */
  public LockTable(
      Consumer<LockHolder> preparedWoundListener, Consumer<LockHolder> releaseListener) {
    this.preparedWoundListener = preparedWoundListener;
    this.releaseListener = releaseListener;
  }

  /** Returns the holder of {@code contender}, creating it if necessary. */
  public LockHolder openHolder(Contender contender, long nowNanos) {
    LockHolder holder =
        holders.computeIfAbsent(contender.id(), id -> new LockHolder(contender, ++lastGrantId));
    holder.lastActiveNanos = nowNanos;
    holder.lastRequestNanos = nowNanos;
    holder.savepointNumber = contender.savepointNumber();
    holder.isWoundingForbidden = false;
    holder.requestKind = RequestKind.ORDINARY;
    if (holder.lockTimeoutNanos != contender.lockTimeoutNanos()) {
      // The request is not a repetition of the last one, whose wait may have been abandoned.
      holder.endWait();
      holder.endAdmissionWait();
    }
    holder.lockTimeoutNanos = contender.lockTimeoutNanos();
    return holder;
  }

  /** Returns a holder for a request that takes no lock, and so need not be in any table. */
  public static LockHolder createTransientHolder(Contender contender) {
    return new LockHolder(contender, 0);
  }

  public void setExplicitListener(ExplicitLockListener listener) {
    explicitListener = listener;
  }

  /** Protects {@code locks}, which {@code holder} has just taken, from wounds. */
  public void markExplicit(LockHolder holder, List<Lock> locks) {
    holder.markExplicit();
    locks.forEach(lock -> explicitLocks.addLock(holder, lock));
  }

  /** Makes the next request of {@code holder} wait only for the present holders' explicit locks. */
  public void beginExclusion(LockHolder holder) {
    holder.requestKind = RequestKind.EXCLUSION;
    if (holder.awaitedLocks.isEmpty()) {
      holder.lastAwaitedGrantId = lastGrantId;
    }
  }

  /** Returns the holders for which the latest request of {@code holder} must wait. */
  Set<LockHolder> findConflicts(LockHolder holder, List<Lock> locks) {
    if (holder.requestKind != RequestKind.EXCLUSION) {
      return heldLocks.findConflicts(holder, locks);
    }
    Set<LockHolder> conflicts = explicitLocks.findConflicts(holder, locks);
    conflicts.removeIf(other -> other.firstGrantId > holder.lastAwaitedGrantId);
    return conflicts;
  }

  /** Takes {@code locks}, which another leader has granted, whatever they conflict with. */
  public LockHolder restoreLocks(Contender contender, List<Lock> locks, long nowNanos) {
    LockHolder present = holders.get(contender.id());
    LockHolder holder = present == null ? openHolder(contender, nowNanos) : present;
    long latestNumber = holder.savepointNumber;
    holder.savepointNumber = contender.savepointNumber();
    holdLocks(holder, locks);
    markExplicit(holder, locks);
    holder.savepointNumber = Math.max(latestNumber, contender.savepointNumber());
    return holder;
  }

  public @Nullable LockHolder findHolder(TransactionId id) {
    return holders.get(id);
  }

  /** Returns the number of held locks on single keys. */
  public long countKeyLocks() {
    return heldLocks.countKeyLocks();
  }

  /**
   * Returns whether a holder waits for just {@code lock}, which is exclusive, or for its
   * {@linkplain Lock#excludePresence stronger form}.
   */
  public boolean hasQueue(Lock lock) {
    if (queuesByLock.isEmpty()) {
      return false;
    }
    Lock key = toQueueKey(lock);
    return queuesByLock.containsKey(key) || queuesByLock.containsKey(key.excludePresence());
  }

  /** The writers of a key share a queue, whatever their fields. */
  private static Lock toQueueKey(Lock lock) {
    return lock.withFields(FieldLock.ALL_FIELDS);
  }

  /** Returns false only if no shared lock is on just some fields. */
  public boolean hasFieldReaders() {
    return !fieldReaders.isEmpty();
  }

  /** Returns whether its fields can decide if a write of {@code key} by {@code writer} waits. */
  public boolean hasFieldReader(Contender writer, Bytes key) {
    if (!hasFieldReaders()) {
      return false;
    }
    LockHolder holder = holders.getOrDefault(writer.id(), createTransientHolder(writer));
    Lock lock = Lock.ofKey(key, LockMode.WRITE);
    return heldLocks.findConflicts(holder, List.of(lock)).size()
        > heldLocks.findConflicts(holder, List.of(lock.withFields(0))).size();
  }

  /** Adds all holders to {@code survey}. */
  public void reportHolders(LockSurvey survey) {
    holders.values().forEach(holder -> survey.addHolder(holder, heldLocks, this));
  }

  /** Returns the holders without a commit that have had no request since {@code nanos}. */
  public List<LockHolder> listIdleHolders(long nanos) {
    return holders.values().stream()
        .filter(holder -> holder.lastRequestNanos <= nanos && holder.request == null)
        .filter(holder -> !holder.prepared && holder.getStagedSpans().isEmpty())
        .toList();
  }

  /** Returns a copy of the list of holders. */
  public List<LockHolder> listHolders() {
    return List.copyOf(holders.values());
  }

  /** Returns whether a request of {@code holder} for {@code locks} would be granted at once. */
  public boolean isAvailable(LockHolder holder, List<Lock> locks) {
    return waiting.isEmpty() && !evaluating && findConflicts(holder, locks).isEmpty();
  }

  /** Returns true only if {@code locks} conflict with no other holder's held or awaited locks. */
  public boolean isUncontended(LockHolder holder, List<Lock> locks) {
    long comparisonCount = 0;
    for (LockHolder other : waiting) {
      List<Lock> awaited =
          other.requestKind == RequestKind.EXCLUSION
              ? List.of()
              : requireNonNull(other.request).locks();
      comparisonCount += (long) awaited.size() * locks.size();
      if (comparisonCount > MAX_COMPARISON_COUNT
          || awaited.stream().anyMatch(lock -> locks.stream().anyMatch(lock::conflictsWith))) {
        return false;
      }
    }
    return findConflicts(holder, locks).isEmpty();
  }

  /** Queues {@code request}. Its callback runs inside this call if nothing conflicts. */
  public void requestLocks(LockHolder holder, LockRequest request) {
    if (isAvailable(holder, request.locks())) {
      request.onAvailable().run();
      return;
    }
    LockRequest displaced = stopWaiting(holder);
    holder.request = request;
    holder.awaitedLocks = request.locks();
    holder.mayWound = false;
    waiting.add(holder);
    runnable.add(holder);
    if (displaced != null) {
      displaced.onDisplaced().run();
    }
    evaluateRunnable();
  }

  /** Takes {@code locks}, which must have just been reported as available. */
  public void holdLocks(LockHolder holder, List<Lock> locks) {
    holder.grantedLockCount += locks.size();
    for (Lock lock : locks) {
      heldLocks.addLock(holder, lock);
      if (lock.fields() != FieldLock.ALL_FIELDS && lock.mode().isShared()) {
        fieldReaders.add(holder);
      }
    }
  }

  /** Takes the write lock of each of {@code writes}, without an object per key. Once per holder. */
  public void holdWriteLocks(LockHolder holder, PackedWrites writes) {
    heldLocks.addWriteLocks(holder, writes);
  }

  /**
   * Takes the locks of the {@code writes} of a staged chunk in {@code span}: on their keys if
   * {@code locksKeys}, and else on the span. It only records the {@code deltas}, which have their
   * own.
   */
  public void holdChunkLocks(
      LockHolder holder,
      StagedSpan span,
      boolean locksKeys,
      PackedWrites writes,
      List<Write> deltas) {
    StagedKeys keys = holder.getOrCreateStagedKeys();
    if (!holder.getStagedSpans().contains(span)) {
      holder.getStagedSpans().add(span);
    }
    if (locksKeys) {
      keys.writes.addChunk(writes);
      keys.deltas.addChunk(deltas);
      heldLocks.addStagedLocks(holder, keys);
    } else if (!keys.locksSpan(span)) {
      keys.lockedSpans.add(span.toRange());
      holdLocks(holder, List.of(Lock.ofStagedSpan(span)));
    }
  }

  /** Returns the size of the keys that {@link #holdChunkLocks} has recorded for all holders. */
  public long computeStagedKeyBytes() {
    return heldLocks.computeStagedKeyBytes();
  }

  /**
   * Drops the delta locks of {@code holder} on {@code keys}. Two holders that kept theirs while
   * they ask for the value would deadlock. Waiting requests are evaluated with the holder's next
   * one.
   */
  public void dropDeltaLocks(LockHolder holder, Set<Bytes> keys) {
    heldLocks.removeKeyLocks(holder, keys, LockMode.DELTA);
    wakeDependents(holder);
  }

  /** Lets {@link LockMode#CHAINED} requests for {@code keys} follow the prepared {@code holder}. */
  public void passOnLocks(LockHolder holder, List<Bytes> keys) {
    for (Bytes key : keys) {
      heldLocks.addLock(holder, Lock.ofKey(key, LockMode.PASSED_ON));
    }
    heldLocks.removeKeyLocks(holder, keys, LockMode.CHAINED);
    heldLocks.removeKeyLocks(holder, keys, LockMode.WRITE);
    wakeDependents(holder);
    evaluateRunnable();
  }

  /** Protects {@code holder} from being wounded. */
  public void markPrepared(LockHolder holder) {
    holder.prepared = true;
  }

  /** Returns whether {@code request} of {@code holder} still waits. */
  public boolean isWaiting(LockHolder holder, LockRequest request) {
    return holder.request != null && holder.request.onAvailable().equals(request.onAvailable());
  }

  /**
   * Returns the holders of the locks that {@code holder} awaits, and the request that it is behind.
   */
  public Set<LockHolder> listBlockers(LockHolder holder) {
    Set<LockHolder> blockers =
        new LinkedHashSet<>(findConflicts(holder, requireNonNull(holder.request).locks()));
    if (holder.blocker != null) {
      blockers.add(holder.blocker);
    }
    return blockers;
  }

  /** Lets the waiting request of {@code holder} wound the younger holders that block it. */
  public void allowWounding(LockHolder holder) {
    holder.mayWound = !holder.isWoundingForbidden;
    detachFromBlocker(holder);
    runnable.add(holder);
    evaluateRunnable();
  }

  /** Drops the waiting request of {@code holder} without a callback. Its held locks stay. */
  public void cancelRequest(LockHolder holder) {
    stopWaiting(holder);
    evaluateRunnable();
  }

  /**
   * Drops the locks and the waiting request of {@code holder} whose savepoint numbers are {@code
   * released}, unless its commit has begun.
   *
   * @param deltaListener gets the keys whose delta locks stay, before the other locks pass on
   */
  public void releaseSavepointLocks(
      LockHolder holder, LongPredicate released, Consumer<Set<Bytes>> deltaListener) {
    if (holder.prepared || holder.savepointNumber == 0 || !holder.getStagedSpans().isEmpty()) {
      return;
    }
    if (heldLocks.removeSavepointLocks(holder, released)) {
      explicitLocks.removeSavepointLocks(holder, released);
      holder.grantId = ++lastGrantId;
      holder.retainChainedKeys(heldLocks.listKeys(holder, LockMode.CHAINED));
      deltaListener.accept(heldLocks.listKeys(holder, LockMode.DELTA));
    }
    passOnReleasedLocks(holder, released.test(holder.savepointNumber) ? stopWaiting(holder) : null);
  }

  /** Removes {@code holder} with its locks and its waiting request. Idempotent. */
  public void releaseHolder(LockHolder holder) {
    if (!holder.equals(holders.get(holder.getContender().id()))) {
      return;
    }
    holders.remove(holder.getContender().id());
    heldLocks.removeLocks(holder);
    explicitLocks.removeLocks(holder);
    fieldReaders.remove(holder);
    releaseListener.accept(holder);
    passOnReleasedLocks(holder, stopWaiting(holder));
  }

  private void passOnReleasedLocks(LockHolder holder, @Nullable LockRequest displaced) {
    wakeDependents(holder);
    if (displaced != null) {
      displaced.onDisplaced().run();
    }
    evaluateRunnable();
  }

  private @Nullable LockRequest stopWaiting(LockHolder holder) {
    LockRequest request = holder.request;
    if (request != null) {
      holder.request = null;
      waiting.remove(holder);
      runnable.remove(holder);
      detachFromBlocker(holder);
      leaveQueue(holder, request);
    }
    if (holder.equals(reservationOwner)) {
      clearReservation();
    }
    return request;
  }

  private void clearReservation() {
    if (reservationOwner != null) {
      wakeDependents(reservationOwner);
      reservationOwner = null;
      reservedLocks = new LockIndex();
    }
  }

  private static void detachFromBlocker(LockHolder holder) {
    if (holder.blocker != null) {
      holder.blocker.dependents.remove(holder);
      holder.blocker = null;
    }
  }

  private void wakeDependents(LockHolder holder) {
    for (LockHolder dependent : holder.dependents) {
      dependent.blocker = null;
      runnable.add(dependent);
    }
    holder.dependents.clear();
  }

  /** Callbacks reenter the table, so only the outermost call evaluates. */
  private void evaluateRunnable() {
    if (evaluating) {
      return;
    }
    evaluating = true;
    try {
      while (!runnable.isEmpty()) {
        evaluateRequest(runnable.removeFirst());
      }
    } finally {
      evaluating = false;
    }
  }

  private void evaluateRequest(LockHolder holder) {
    LockRequest request = requireNonNull(holder.request);
    LockHolder blocker = null;
    Set<LockHolder> conflicts = findConflicts(holder, request.locks());
    Set<LockHolder> explicitConflicts =
        conflicts.stream().anyMatch(LockHolder::isExplicit)
            ? explicitLocks.findConflicts(holder, request.locks())
            : Set.of();
    for (LockHolder other : conflicts) {
      boolean isProtected = explicitConflicts.contains(other);
      boolean wounds =
          OLDEST_FIRST.compare(holder, other) < 0
              && ((holder.mayWound && !isProtected) || holder.equals(other.blocker));
      if (wounds && !other.prepared) {
        if (other.isExplicit() && !isProtected) {
          requireNonNull(explicitListener).releaseOrdinaryLocks(other);
        } else {
          releaseHolder(other);
        }
        continue;
      }
      if (wounds) {
        preparedWoundListener.accept(other);
      } else if (holder.mayWound && !other.prepared && (isProtected || holder.isExplicit())) {
        requireNonNull(explicitListener).reportWait(holder, other);
      }
      blocker = other;
    }
    if (blocker == null) {
      blocker = findReservationConflict(holder, request);
      if (blocker != null && blocker.isWoundingForbidden && holder.mayWound) {
        // It holds no lock, but its reservation can still close a cycle of waits.
        blocker.isWoundingForbidden = false;
        allowWounding(blocker);
      }
    }
    if (blocker == null) {
      stopWaiting(holder);
      request.onAvailable().run();
      return;
    }
    blocker = joinQueue(holder, request, blocker);
    holder.blocker = blocker;
    blocker.dependents.add(holder);
    if (holder.equals(blocker.blocker) && OLDEST_FIRST.compare(blocker, holder) < 0) {
      // A two-party deadlock that the younger side closed: let the older side wound it now.
      detachFromBlocker(blocker);
      runnable.add(blocker);
    }
  }

  /** Returns the holder that {@code holder} should wait for in place of {@code blocker}. */
  private LockHolder joinQueue(LockHolder holder, LockRequest request, LockHolder blocker) {
    Lock lock = toQueueKey(request.locks().getFirst());
    if (request.locks().size() > 1
        || !lock.conflictsWith(lock)
        || holder.requestKind == RequestKind.EXCLUSION) {
      return blocker;
    }
    NavigableSet<LockHolder> queue =
        queuesByLock.computeIfAbsent(lock, _ -> new TreeSet<>(OLDEST_FIRST));
    queue.add(holder);
    holder.queue = queue;
    LockHolder older = queue.lower(holder);
    // A holder that upgrades its lock goes first.
    return older == null || heldLocks.findConflicts(older, List.of(lock)).contains(holder)
        ? blocker
        : older;
  }

  private void leaveQueue(LockHolder holder, LockRequest request) {
    NavigableSet<LockHolder> queue = holder.queue;
    if (queue != null) {
      holder.queue = null;
      queue.remove(holder);
      if (queue.isEmpty()) {
        queuesByLock.remove(toQueueKey(request.locks().getFirst()));
      }
      wakeDependents(holder);
    }
  }

  private @Nullable LockHolder findReservationConflict(LockHolder holder, LockRequest request) {
    if (holder.requestKind == RequestKind.EXCLUSION) {
      return null;
    }
    LockHolder oldest =
        waiting.stream()
            .filter(waiter -> waiter.requestKind != RequestKind.EXCLUSION)
            .findFirst()
            .orElse(holder);
    if (oldest.equals(holder)) {
      return null;
    }
    if (!oldest.equals(reservationOwner)) {
      clearReservation();
      reservationOwner = oldest;
      requireNonNull(oldest.request).locks().forEach(lock -> reservedLocks.addLock(oldest, lock));
    }
    // A holder for which the oldest request waits must be able to end.
    return reservedLocks.findConflicts(holder, request.locks()).isEmpty()
            || heldLocks.blocksAny(holder, reservedLocks)
        ? null
        : oldest;
  }

  public int getLockedKeyCount() {
    return heldLocks.getLockedKeyCount();
  }
}
