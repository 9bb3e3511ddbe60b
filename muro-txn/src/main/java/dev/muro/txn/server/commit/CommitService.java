package dev.muro.txn.server.commit;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Bytes;
import dev.muro.common.ClusterFeature;
import dev.muro.replica.GroupDescriptor;
import dev.muro.txn.lock.Lock;
import dev.muro.txn.lock.LockHolder;
import dev.muro.txn.lock.LockTable;
import dev.muro.txn.protocol.CommitId;
import dev.muro.txn.protocol.CommitPart;
import dev.muro.txn.protocol.Condition;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.PackedWrites;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.protocol.TransactionId;
import dev.muro.txn.protocol.Write;
import dev.muro.txn.routing.LoadThrottle;
import dev.muro.txn.routing.NodeServices;
import dev.muro.txn.server.Call;
import dev.muro.txn.server.GroupContext;
import dev.muro.txn.server.LeaderGate;
import dev.muro.txn.server.LeaderLog;
import dev.muro.txn.server.LimitAdvancer;
import dev.muro.txn.server.delta.DeltaAdmission;
import dev.muro.txn.server.lease.ReadLeaseGranter;
import dev.muro.txn.server.read.LatestReader;
import dev.muro.txn.state.Command;
import dev.muro.txn.state.SortedWrites;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Serves commits at a leader: it locks and checks a part, and appends its commit or prepare. */
public final class CommitService {
  /** A larger commit counts against the disk budget, also if it has few writes. */
  private static final int MAX_SMALL_COMMIT_BYTES = 256 << 10;

  private final GroupContext group;
  private final NodeServices node;
  private final LeaderGate gate;
  private final LeaderLog log;
  private final PrepareTracker prepares;
  private final ReadLeaseGranter leases;
  private final LimitAdvancer advancer;
  private final LockTable locks;
  private final LatestReader reader;
  private final LockWaiter waiter;
  private final DeltaAdmission admission;
  private final StagingService staging;
  private final LoadAdmission loads;
  private final Runnable wakeListener;

  /**
   * The commits that wait for log capacity, a split or read leases, and so not in the lock table.
   */
  private final Map<TransactionId, Call> heldCommits = new HashMap<>();

  public CommitService(
      GroupContext group,
      LeaderGate gate,
      LeaderLog log,
      PrepareTracker prepares,
      DeltaAdmission admission,
      ReadLeaseGranter leases,
      LimitAdvancer advancer,
      StagingService staging) {
    this.group = group;
    this.node = group.node();
    this.gate = gate;
    this.log = log;
    this.prepares = prepares;
    this.leases = leases;
    this.advancer = advancer;
    this.staging = staging;
    loads = new LoadAdmission(group, log);
    wakeListener = group.waitList()::wakeWaiters;
    locks = prepares.getLocks();
    waiter = new LockWaiter(group, gate, log, prepares);
    this.admission = admission;
    reader = new LatestReader(group, gate, log, prepares.getChains(), group.replica().getTerm());
  }

  public void commit(Request.Commit request, Call call) {
    SmallCommit small =
        request.participants().isEmpty() && locks.findHolder(request.id().transaction()) == null
            ? SmallCommit.tryCreate(request.part())
            : null;
    if (small != null && tryCommitAtOnce(request, small, call)) {
      return;
    }
    if (!LoadThrottle.isLoad(request)) {
      commit(request, List.of(), call);
    } else if (loads.mayStartCommit(request) || prepares.isRefused(request.id())) {
      loads.runCommit(request, () -> commit(request, List.of(), call));
    } else {
      holdCommit(request, call, () -> loads.mayStartCommit(request));
    }
  }

  public void reserveLoad(Request.ReserveLoad request, Call call) {
    loads.reserveLoad(request, call);
  }

  /**
   * Appends {@code commit}, whose transaction has no locks here, if it needs no wait and passes its
   * checks. Otherwise it returns false and leaves {@code call} unanswered.
   */
  boolean tryCommitAtOnce(Request.Commit request, SmallCommit commit, Call call) {
    GroupDescriptor descriptor = group.replica().getDescriptor();
    LockHolder holder = LockTable.createTransientHolder(request.getContender());
    if (findRejection(request, commit.getRanges(), commit.isOwnedBy(descriptor)) != null
        || !isAdmissible(request, commit.getRanges())
        || !locks.isUncontended(holder, commit.getLocks())) {
      return false;
    }
    CommitRows rows =
        new CommitRows(log, commit.takeCurrentRows(descriptor, gate.getPendingWrites().getTable()));
    List<Write> writes = new ArrayList<>(request.part().writes());
    if (reader.applyConditions(request.part(), writes, rows) != null) {
      return false;
    }
    rows.markInserts(writes, List.of());
    List<Write> results = new ArrayList<>(writes);
    if (admission.admitDeltas(request.part(), holder, rows, results) != null) {
      return false;
    }
    long timestamp = node.getClock().nextTimestamp();
    return timestamp <= request.maxTimestamp()
        && appendCommit(request.id(), timestamp, writes, results, rows, call);
  }

  /** Ends the locks and the waiting requests of {@code transaction}, unless it has prepared. */
  public void releaseTransaction(TransactionId transaction) {
    Call held = heldCommits.remove(transaction);
    if (held != null) {
      held.sendReply(new Response.Conflict("the commit was cancelled"));
    }
    prepares.releaseUnprepared(transaction);
  }

  public void runTick() {
    heldCommits.values().removeIf(Call::isAnswered);
  }

  private void commit(Request.Commit request, List<Lock> escalated, Call call) {
    PartLocks partLocks = PartLocks.ofPart(request.part());
    if (escalated.isEmpty() && tryCommitUnderCoveringLocks(request, partLocks, call)) {
      return;
    }
    List<Lock> whole =
        PartLocks.concatenate(
            PartLocks.chainLocks(partLocks.listLocks(), listChainedKeys(request)), escalated);
    boolean isNarrowed = locks.hasFieldReaders();
    List<Lock> requested = isNarrowed ? narrowLocks(whole, request) : whole;
    long commandCount = log.getCommandCount();
    List<KeyRange> ranges = PartLocks.listRanges(requested);
    if (!admitCommit(request, ranges, call)) {
      return;
    }
    LockHolder holder = locks.openHolder(request.getContender(), node.getMonotonicNanos());
    waiter.awaitLocks(
        holder,
        requested,
        !request.participants().isEmpty(),
        call,
        () -> {
          if (isNarrowed
              && log.getCommandCount() != commandCount
              && !narrowLocks(whole, request).equals(requested)) {
            // The writes replace other values than before the wait.
            commit(request, escalated, call);
          } else if (admitCommit(request, ranges, call)) {
            commitUnderLocks(request, partLocks, escalated, holder, call);
          }
        });
  }

  private List<Lock> narrowLocks(List<Lock> whole, Request.Commit request) {
    return new WriteFields(group.transformer(), log, locks)
        .narrowLocks(whole, request.part(), request.getContender());
  }

  /**
   * Spares a large commit the test of a lock per key if its spans are free. Returns false if they
   * are not.
   */
  private boolean tryCommitUnderCoveringLocks(
      Request.Commit request, PartLocks partLocks, Call call) {
    // A covering lock is compared with all key locks, for which those must be kept sorted.
    if (!(request.part().writes() instanceof PackedWrites packed)
        || locks.getLockedKeyCount() > 2 * packed.size()) {
      return false;
    }
    List<Lock> covering = partLocks.listCoveringLocks(packed);
    List<KeyRange> ranges = PartLocks.listRanges(covering);
    if (gate.findRejection(ranges, request.schemaVersion()) != null || gate.isDraining()) {
      return false;
    }
    if (!admitCommit(request, ranges, call)) {
      return true;
    }
    LockHolder holder = locks.openHolder(request.getContender(), node.getMonotonicNanos());
    boolean available = locks.isAvailable(holder, covering);
    if (available) {
      commitUnderLocks(request, partLocks, List.of(), holder, call);
    }
    return available;
  }

  /** Returns whether the commit can go on now. Otherwise it was rejected or will be retried. */
  private boolean admitCommit(Request.Commit request, List<KeyRange> ranges, Call call) {
    Response rejection = findRejection(request, ranges, /* areOwned= */ false);
    if (rejection != null) {
      call.sendReply(rejection);
      return false;
    }
    if (isAdmissible(request, ranges)) {
      return true;
    }
    holdCommit(request, call, () -> isAdmissible(request, ranges));
    return false;
  }

  private @Nullable Response findRejection(
      Request.Commit request, List<KeyRange> ranges, boolean areOwned) {
    Response rejection = gate.findRejection(ranges, request.schemaVersion(), areOwned);
    if (rejection == null
        && request.appendsEntry()
        && (prepares.isRefused(request.id())
            || request.id().startTimestamp() < advancer.getOutcomeHorizon())) {
      rejection = new Response.Refused();
    }
    if (rejection == null && request.staged() != null) {
      rejection = staging.findStagingRejection(request);
    }
    if (rejection == null && request.appendsEntry() && !hasDiskSpace(request)) {
      rejection = new Response.DiskFull();
    }
    return rejection;
  }

  /** Returns whether {@code request} needs no wait other than for locks. It starts revocations. */
  private boolean isAdmissible(Request.Commit request, List<KeyRange> ranges) {
    return log.hasCapacity(request.part().writes())
        && !gate.overlapsDrain(ranges)
        && revokeLeases(request)
        && (!request.appendsEntry() || gate.coversEarlierReads())
        && passesGuards(request);
  }

  private boolean passesGuards(Request.Commit request) {
    return request.staged() == null
        ? gate.getGuards()
            .admitWrites(request.id().transaction(), request.part().writes(), wakeListener)
        : gate.getGuards().drainGuards(wakeListener);
  }

  private boolean hasDiskSpace(Request.Commit request) {
    List<Write> writes = request.part().writes();
    if (writes.isEmpty() && request.staged() == null) {
      // TRUNCATE frees space, and reads its new table.
      return group.hasLogSpace();
    }
    boolean isLoad =
        LoadThrottle.isLoad(request)
            || SortedWrites.computeSizeBytes(writes) > MAX_SMALL_COMMIT_BYTES;
    return isLoad ? group.hasLoadSpace() : group.hasDiskSpace();
  }

  private List<Bytes> listChainedKeys(Request.Commit request) {
    return request.participants().isEmpty() || request.staged() != null
        ? List.of()
        : PrepareChains.listChainedKeys(
            request.part(), locks.findHolder(request.id().transaction()));
  }

  private boolean revokeLeases(Request.Commit request) {
    List<Write> writes = request.part().writes();
    return request.staged() == null
        ? writes.isEmpty() || leases.excludeKeys(writes)
        : leases.revokeLeases();
  }

  private void holdCommit(Request.Commit request, Call call, BooleanSupplier admissible) {
    heldCommits.put(request.id().transaction(), call);
    group
        .waitList()
        .waitUntil(
            call,
            admissible,
            () -> {
              if (heldCommits.remove(request.id().transaction(), call)) {
                commit(request, call);
              }
            });
  }

  private void commitUnderLocks(
      Request.Commit request,
      PartLocks partLocks,
      List<Lock> escalated,
      LockHolder holder,
      Call call) {
    CommitPart part = request.part();
    Response rejection = reader.validateReads(part.reads(), holder, locks);
    if (rejection != null) {
      waiter.replyToValidation(rejection, holder, !request.participants().isEmpty(), call);
      return;
    }
    Bytes excessKey = admission.findExcessDelta(part, Set.of());
    if (excessKey != null) {
      waiter.replyWithoutEntry(new Response.ConditionFailed(excessKey), 0, 0, holder, call);
      return;
    }
    List<Write> writes =
        part.writes() instanceof PackedWrites ? part.writes() : new ArrayList<>(part.writes());
    CommitRows rows = new CommitRows(log);
    Condition failed = reader.applyConditions(part, writes, rows);
    Bytes failedKey = failed == null ? null : failed.key();
    List<Write> results = null;
    if (failedKey == null && writes instanceof PackedWrites packed) {
      InsertCheck check = InsertCheck.checkInserts(group, log, packed);
      failedKey = check.presentKey();
      writes = check.writes();
    } else if (failedKey == null) {
      rows.markInserts(writes, listChainedKeys(request));
      results = request.participants().isEmpty() ? new ArrayList<>(writes) : null;
      failedKey = admission.admitDeltas(part, holder, rows, results);
    }

    if (failedKey != null) {
      if (!admission.retryIfUncertain(
          part,
          failedKey,
          escalated,
          holder,
          !request.participants().isEmpty(),
          call,
          stronger -> commit(request, stronger, call))) {
        replyFailedKey(
            failedKey, failed == null && !(writes instanceof PackedWrites), holder, call);
      }
    } else if (!request.appendsEntry()) {
      replyValidated(request, holder, call);
    } else {
      long timestamp = node.getClock().nextTimestamp();
      if (timestamp > request.maxTimestamp()) {
        waiter.replyWithoutEntry(new Response.Refused(), 0, 0, holder, call);
      } else if (request.participants().isEmpty()) {
        if (appendCommit(request.id(), timestamp, writes, results, rows, call)) {
          locks.releaseHolder(holder);
        } else {
          call.sendReply(group.createNotLeader());
        }
      } else {
        appendPrepare(request, timestamp, writes, partLocks, holder, call);
      }
    }
  }

  private void replyFailedKey(Bytes key, boolean isDelta, LockHolder holder, Call call) {
    gate.getGuards().endAdmission();
    Bytes value = isDelta ? log.readLatestValue(key) : null;
    long index = isDelta ? log.findOverlay(KeyRange.ofKey(key)).index() : log.getLastIndex();
    waiter.replyWithoutEntry(
        value == null ? new Response.ConditionFailed(key) : new Response.Declined(key, value),
        index,
        0,
        holder,
        call);
  }

  private void replyValidated(Request.Commit request, LockHolder holder, Call call) {
    CommitPart part = request.part();
    // Later writers must be ordered after everything that this transaction read in any group.
    long timestamp = request.readTimestamp();
    advancer.requestCeiling(timestamp);
    long dependencyIndex =
        part.conditions().isEmpty()
            ? part.reads().stream()
                .mapToLong(read -> read.stamp().dependencyIndex())
                .max()
                .orElse(0)
            : log.getLastIndex();
    waiter.replyWithoutEntry(
        new Response.Committed(timestamp), dependencyIndex, timestamp, holder, call);
  }

  /**
   * Returns false if the log rejects the commit.
   *
   * @param results the new values in place of the deltas of {@code writes}, or null if those are
   *     packed
   */
  private boolean appendCommit(
      CommitId id,
      long timestamp,
      List<Write> writes,
      @Nullable List<Write> results,
      CommitRows rows,
      Call call) {
    List<Write> logged =
        results == null ? writes : evaluateWrites(timestamp, writes, results, rows);
    if (!log.appendCommit(
        new Command.Commit(id, timestamp, logged),
        results == null
            ? PendingEntry.Writes.of(writes)
            : new PendingEntry.Writes(results, writes, logged),
        call)) {
      return false;
    }
    gate.getGuards().endAdmission();
    prepares.getReservations().commitDeltas(writes, id, timestamp);
    return true;
  }

  /**
   * Returns {@code writes} as the log gets them. The replicas read only for the unevaluated ones.
   */
  private List<Write> evaluateWrites(
      long timestamp, List<Write> writes, List<Write> results, CommitRows rows) {
    boolean mayEvaluate =
        writes.size() <= CommitRows.MAX_ROW_COUNT && node.isActive(ClusterFeature.EVALUATED_WRITES);
    long threshold = group.getLimits().collectionThreshold();
    List<Write> logged = new ArrayList<>(writes.size());
    for (int index = 0; index < writes.size(); index++) {
      Write write = writes.get(index);
      Write result = results.get(index);
      Write evaluated =
          mayEvaluate && LatestRow.mayEvaluate(result)
              ? rows.readRow(result.key())
                  .tryEvaluate(requireNonNull(result.value()), timestamp, threshold)
              : null;
      if (evaluated != null) {
        logged.add(evaluated);
      } else if (write.isDelta()) {
        Bytes delta = group.transformer().stripConditions(write.getDelta());
        logged.add(new Write(write.key(), delta, Write.Kind.DELTA));
      } else {
        logged.add(write);
      }
    }
    return logged;
  }

  private void appendPrepare(
      Request.Commit request,
      long timestamp,
      List<Write> writes,
      PartLocks partLocks,
      LockHolder holder,
      Call call) {
    List<Bytes> chainedKeys = listChainedKeys(request);
    Command.Prepare prepare =
        new Command.Prepare(
            request.id(),
            timestamp,
            request.priority(),
            request.schemaVersion(),
            request.participants(),
            writes,
            partLocks.listProtectedRanges(),
            partLocks.presentKeys(),
            request.staged() == null ? List.of() : List.copyOf(holder.getStagedSpans()),
            chainedKeys.isEmpty() ? 0 : request.maxTimestamp());

    Call voteCall =
        chainedKeys.isEmpty() ? call : prepares.getChains().withholdVote(request.id(), call, true);
    if (log.appendPrepare(prepare, holder.findStagedKeys(), voteCall)) {
      gate.getGuards().endAdmission();
      prepares.openPrepare(prepare);
      if (!chainedKeys.isEmpty()) {
        prepares.getChains().addLink(prepare, chainedKeys, timestamp);
        locks.passOnLocks(
            holder, chainedKeys.stream().filter(prepares.getChains()::mayGrow).toList());
      }
      return;
    }
    call.sendReply(group.createNotLeader());
  }
}
