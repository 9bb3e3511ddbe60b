package dev.muro.txn.server;

import dev.muro.common.Bytes;
import dev.muro.common.DiskSpace;
import dev.muro.replica.GroupDescriptor;
import dev.muro.txn.lock.Lock;
import dev.muro.txn.lock.LockHolder;
import dev.muro.txn.lock.LockMode;
import dev.muro.txn.lock.LockTable;
import dev.muro.txn.protocol.CommitPart;
import dev.muro.txn.protocol.Condition;
import dev.muro.txn.protocol.Contender;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.PackedWrites;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.protocol.StagedSpan;
import dev.muro.txn.protocol.TransactionId;
import dev.muro.txn.protocol.Write;
import dev.muro.txn.routing.NodeServices;
import dev.muro.txn.state.Command;
import dev.muro.txn.state.SortedWrites;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Serves the requests of read-write transactions at a leader: locked reads and commits. */
final class LockingService {

  private final GroupContext group;
  private final NodeServices node;
  private final LeaderGate gate;
  private final LeaderLog log;
  private final PrepareTracker prepares;
  private final ReadLeaseGranter leases;
  private final LimitAdvancer advancer;
  private final LockTable locks;
  private final LatestReader reader;
  private final DeltaReservations reservations;
  private final LockWaiter waiter;
  private final DeltaAdmission admission;

  /**
   * The commits that wait for log capacity, a split or read leases, and so not in the lock table.
   */
  private final Map<TransactionId, Call> heldCommits = new HashMap<>();

  LockingService(
      GroupContext group,
      LeaderGate gate,
      LeaderLog log,
      PrepareTracker prepares,
      ReadLeaseGranter leases,
      LimitAdvancer advancer) {
    this.group = group;
    this.node = group.node();
    this.gate = gate;
    this.log = log;
    this.prepares = prepares;
    this.leases = leases;
    this.advancer = advancer;
    locks = prepares.getLocks();
    waiter = new LockWaiter(group, gate, prepares);
    admission = new DeltaAdmission(group, gate, log, prepares);
    reservations = prepares.getReservations();
    reader = new LatestReader(group, gate, log, group.replica().getTerm());
  }

  void readLocked(Request.LockedRead request, Call call) {
    List<KeyRange> ranges = request.listRanges();
    List<Lock> requested = new ArrayList<>(ranges.size());
    LockMode mode = request.exclusive() ? LockMode.WRITE : LockMode.SHARED;
    ranges.forEach(range -> requested.add(new Lock(range, mode)));
    acquireLocks(
        request.contender(),
        request.schemaVersion(),
        requested,
        call,
        holder -> dropDeltas(holder, ranges),
        holder -> {
          locks.holdLocks(holder, requested);
          call.sendReply(reader.readRows(request.reads(), holder));
        });
  }

  /** The gateway replaces a delta with an ordinary write when its transaction reads the key. */
  private void dropDeltas(LockHolder holder, List<KeyRange> ranges) {
    for (Write delta : List.copyOf(reservations.listReserved(holder))) {
      if (ranges.contains(KeyRange.ofKey(delta.key()))) {
        reservations.releaseDelta(holder, delta);
        locks.dropDeltaLock(holder, delta.key());
      }
    }
  }

  void lockPart(Request.LockPart request, Call call) {
    lockPart(request, List.of(), call);
  }

  private void lockPart(Request.LockPart request, List<Lock> escalated, Call call) {
    CommitPart part = request.part();
    List<Lock> needed = PartLocks.ofPart(part).listLocks();
    acquireLocks(
        request.contender(),
        request.schemaVersion(),
        concatenate(needed, escalated),
        call,
        _ -> {},
        holder -> {
          if (!validateReads(part, holder, call)) {
            return;
          }
          Bytes failedKey = findAbsentKey(part);
          failedKey = failedKey == null ? admission.admitDeltas(part, holder, null) : failedKey;
          Lock stronger = failedKey == null ? null : findStrongerLock(part, failedKey, escalated);
          if (failedKey != null
              && stronger != null
              && awaitDelta(part, failedKey, holder, false, call, () -> lockPart(request, call))) {
            return;
          }
          if (stronger != null) {
            lockPart(request, concatenate(escalated, List.of(stronger)), call);
          } else if (failedKey != null) {
            holder.endAdmissionWait();
            replyFailedKey(failedKey, call);
          } else {
            holder.endAdmissionWait();
            locks.holdLocks(holder, needed);
            reservations.reserveDeltas(holder, part.writes());
            advancer.requestCeiling(request.readTimestamp());
            group
                .waitList()
                .waitUntil(
                    call,
                    () -> group.getLimits().ceiling() >= request.readTimestamp(),
                    () -> call.sendReply(new Response.Done()));
          }
        });
  }

  private void replyFailedKey(Bytes key, Call call) {
    Bytes value = log.readLatestValue(key);
    if (value == null) {
      call.sendReply(new Response.ConditionFailed(key));
      return;
    }
    long index = log.findOverlay(KeyRange.ofKey(key)).index();
    group
        .waitList()
        .waitUntil(
            call,
            () -> log.isApplied(index),
            () -> call.sendReply(new Response.Declined(key, value)));
  }

  private @Nullable Bytes findAbsentKey(CommitPart part) {
    for (Condition condition : part.conditions()) {
      if (condition.present() && log.readLatestValue(condition.key()) == null) {
        return condition.key();
      }
    }
    return null;
  }

  /**
   * Returns the lock under which the failure of {@code key} would be certain, or null if it is. A
   * delta lock admits other pending deltas, and a presence lock a pending insert. The stronger lock
   * waits for their outcomes, and the lock table keeps later requests from overtaking it.
   */
  private @Nullable Lock findStrongerLock(CommitPart part, Bytes key, List<Lock> escalated) {
    List<Write> written = SortedWrites.selectRange(part.writes(), KeyRange.ofKey(key));
    boolean certain =
        !written.isEmpty()
            && (!written.getFirst().isDelta() || admission.isDeclined(written.getFirst()));
    Lock stronger = Lock.ofKey(key, written.isEmpty() ? LockMode.SHARED : LockMode.WRITE);
    return certain || escalated.contains(stronger) ? null : stronger;
  }

  /** Applies {@link DeltaAdmission#awaitDecision} if {@code part} has a delta on {@code key}. */
  private boolean awaitDelta(
      CommitPart part,
      Bytes key,
      LockHolder holder,
      boolean multiGroupCommit,
      Call call,
      Runnable retry) {
    List<Write> written = SortedWrites.selectRange(part.writes(), KeyRange.ofKey(key));
    return !written.isEmpty()
        && admission.awaitDecision(written.getFirst(), holder, multiGroupCommit, call, retry);
  }

  private static List<Lock> concatenate(List<Lock> first, List<Lock> second) {
    return second.isEmpty() ? first : Stream.concat(first.stream(), second.stream()).toList();
  }

  /**
   * Runs {@code onAvailable} once nothing conflicts with the locks, or else answers {@code call}.
   */
  private void acquireLocks(
      Contender contender,
      long schemaVersion,
      List<Lock> requested,
      Call call,
      Consumer<LockHolder> beforeRequest,
      Consumer<LockHolder> onAvailable) {
    List<KeyRange> ranges = PartLocks.listRanges(requested);
    Runnable retry =
        () -> acquireLocks(contender, schemaVersion, requested, call, beforeRequest, onAvailable);
    if (!gate.admitRead(ranges, schemaVersion, call, retry)) {
      return;
    }
    LockHolder holder = locks.openHolder(contender, node.getMonotonicNanos());
    if (holder.isPrepared()) {
      call.sendReply(new Response.Conflict("the request arrived after its transaction's prepare"));
      return;
    }
    beforeRequest.accept(holder);
    waiter.awaitLocks(
        holder,
        requested,
        /* multiGroupCommit= */ false,
        call,
        () -> {
          if (gate.admitRead(ranges, schemaVersion, call, retry)) {
            onAvailable.accept(holder);
          }
        });
  }

  void stageChunk(Request.Stage request, Call call) {
    LockHolder known = locks.findHolder(request.contender().id());
    if (known != null && !known.isPrepared() && known.getStagedSpans().contains(request.span())) {
      // The lock table would displace the holder's request for its next span.
      stageUnderLock(
          request, locks.openHolder(request.contender(), node.getMonotonicNanos()), call);
    } else {
      acquireLocks(
          request.contender(),
          request.schemaVersion(),
          List.of(Lock.ofStagedSpan(request.span())),
          call,
          _ -> {},
          holder -> stageUnderLock(request, holder, call));
    }
  }

  private void stageUnderLock(Request.Stage request, LockHolder holder, Call call) {
    List<KeyRange> ranges = request.listRanges();
    Response rejection = gate.findRejection(ranges, request.schemaVersion());
    if (rejection != null || !hasDiskSpace()) {
      call.sendReply(rejection == null ? new Response.DiskFull() : rejection);
      return;
    }
    BooleanSupplier admissible =
        () -> !gate.overlapsDrain(ranges) && log.hasCapacity(request.writes());
    if (!admissible.getAsBoolean()) {
      group.waitList().waitUntil(call, admissible, () -> stageChunk(request, call));
      return;
    }
    if (!holder.getStagedSpans().contains(request.span())) {
      locks.holdLocks(holder, List.of(Lock.ofStagedSpan(request.span())));
      holder.getStagedSpans().add(request.span());
    }
    InsertCheck check = InsertCheck.checkInserts(group, log, (PackedWrites) request.writes());
    if (check.presentKey() != null) {
      replyWithoutEntry(
          new Response.ConditionFailed(check.presentKey()), log.getLastIndex(), 0, holder, call);
    } else if (!log.appendStage(
        new Command.Stage(request.contender().id(), check.writes()),
        call,
        describeStaging(holder))) {
      call.sendReply(group.createNotLeader());
    }
  }

  private Response.Staged describeStaging(LockHolder holder) {
    return new Response.Staged(group.replica().getTerm(), holder.getGrantId());
  }

  /** Returns why the staged writes of {@code request} can't commit, or null if they can. */
  private @Nullable Response findStagingRejection(Request.Commit request) {
    LockHolder holder = locks.findHolder(request.id().transaction());
    if (holder == null || !describeStaging(holder).equals(request.staged())) {
      return new Response.Refused();
    }
    // No split or merge takes a span away from such a holder, so only a fence can reject it.
    return gate.findRejection(
        holder.getStagedSpans().stream().map(StagedSpan::toRange).toList(),
        request.schemaVersion());
  }

  void commit(Request.Commit request, Call call) {
    commit(request, List.of(), call);
  }

  private void commit(Request.Commit request, List<Lock> escalated, Call call) {
    PartLocks partLocks = PartLocks.ofPart(request.part());
    if (escalated.isEmpty() && tryCommitUnderCoveringLocks(request, partLocks, call)) {
      return;
    }
    List<Lock> requested = concatenate(partLocks.listLocks(), escalated);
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
          if (admitCommit(request, ranges, call)) {
            commitUnderLocks(request, partLocks, escalated, holder, call);
          }
        });
  }

  /**
   * Spares a large commit the test of a lock per key if its spans are free. Returns false if they
   * are not.
   */
  private boolean tryCommitUnderCoveringLocks(
      Request.Commit request, PartLocks partLocks, Call call) {
    if (!(request.part().writes() instanceof PackedWrites packed)) {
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
    Response rejection = gate.findRejection(ranges, request.schemaVersion());
    if (rejection == null
        && request.appendsEntry()
        && (prepares.isRefused(request.id())
            || request.id().startTimestamp() < advancer.getOutcomeHorizon())) {
      rejection = new Response.Refused();
    }
    if (rejection == null && request.staged() != null) {
      rejection = findStagingRejection(request);
    }
    if (rejection == null && request.appendsEntry() && !hasDiskSpace()) {
      rejection = new Response.DiskFull();
    }
    if (rejection != null) {
      call.sendReply(rejection);
      return false;
    }
    boolean writes = !request.part().writes().isEmpty() || request.staged() != null;
    BooleanSupplier admissible =
        () ->
            !gate.overlapsDrain(ranges)
                && log.hasCapacity(request.part().writes())
                && (!writes || leases.revokeLeases())
                && (!request.appendsEntry() || gate.coversEarlierReads());
    if (admissible.getAsBoolean()) {
      return true;
    }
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
    return false;
  }

  /** Ends the locks and the waiting requests of {@code transaction}, unless it has prepared. */
  void releaseTransaction(TransactionId transaction) {
    Call held = heldCommits.remove(transaction);
    if (held != null) {
      held.sendReply(new Response.Conflict("the commit was cancelled"));
    }
    prepares.releaseUnprepared(transaction);
  }

  void runTick() {
    heldCommits.values().removeIf(Call::isAnswered);
  }

  /** The system group may use the reserve, so that an operator can still drop a table. */
  private boolean hasDiskSpace() {
    boolean system = group.getGroupId().equals(GroupDescriptor.SYSTEM_GROUP);
    return group
        .replica()
        .getQuorumDiskSpace()
        .isAtLeast(system ? DiskSpace.LOW : DiskSpace.AVAILABLE);
  }

  private void commitUnderLocks(
      Request.Commit request,
      PartLocks partLocks,
      List<Lock> escalated,
      LockHolder holder,
      Call call) {
    CommitPart part = request.part();
    if (!validateReads(part, holder, call)) {
      return;
    }
    Bytes excessKey = admission.findExcessDelta(part);
    if (excessKey != null) {
      replyWithoutEntry(new Response.ConditionFailed(excessKey), 0, 0, holder, call);
      return;
    }
    List<Write> writes =
        part.writes() instanceof PackedWrites ? part.writes() : new ArrayList<>(part.writes());
    Condition failed = reader.applyConditions(part, writes);
    Bytes failedKey = failed == null ? null : failed.key();
    List<Write> results = null;
    if (failedKey == null && writes instanceof PackedWrites packed) {
      InsertCheck check = InsertCheck.checkInserts(group, log, packed);
      failedKey = check.presentKey();
      writes = check.writes();
    } else if (failedKey == null) {
      results = request.participants().isEmpty() ? new ArrayList<>(writes) : null;
      failedKey = admission.admitDeltas(part, holder, results);
    }
    if (failedKey != null) {
      Lock stronger = findStrongerLock(part, failedKey, escalated);

      if (stronger != null
          && awaitDelta(
              part,
              failedKey,
              holder,
              !request.participants().isEmpty(),
              call,
              () -> commit(request, call))) {
        return;
      }
      if (stronger == null) {
        // The caller repeats a declined delta by itself before it reports anything.
        long index = failed == null && !(writes instanceof PackedWrites) ? 0 : log.getLastIndex();
        replyWithoutEntry(new Response.ConditionFailed(failedKey), index, 0, holder, call);
      } else {
        commit(request, concatenate(escalated, List.of(stronger)), call);
      }
      return;
    }
    if (!request.appendsEntry()) {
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
      replyWithoutEntry(
          new Response.Committed(timestamp), dependencyIndex, timestamp, holder, call);
      return;
    }
    long timestamp = node.getClock().nextTimestamp();
    if (request.participants().isEmpty()) {
      if (results != null) {
        writes.replaceAll(
            write ->
                write.isDelta()
                    ? new Write(
                        write.key(),
                        group.transformer().stripConditions(write.getDelta()),
                        Write.Kind.DELTA)
                    : write);
      }
      if (log.appendCommit(
          new Command.Commit(request.id(), timestamp, writes),
          results == null ? writes : results,
          call)) {
        reservations.commitDeltas(writes, request.id(), timestamp);
        locks.releaseHolder(holder);
        return;
      }
    } else {
      Command.Prepare prepare =
          new Command.Prepare(
              request.id(),
              timestamp,
              request.priority(),
              request.schemaVersion(),
              request.participants(),
              writes,
              partLocks.readRanges(),
              partLocks.presentKeys(),
              request.staged() == null ? List.of() : List.copyOf(holder.getStagedSpans()));
      if (log.appendPrepare(prepare, call)) {
        prepares.openPrepare(prepare);
        return;
      }
    }
    call.sendReply(group.createNotLeader());
  }

  /** Returns whether the reads of {@code part} are unchanged. If not, {@code call} is rejected. */
  private boolean validateReads(CommitPart part, LockHolder holder, Call call) {
    if (!reader.areUnchanged(part.reads(), holder)) {
      call.sendReply(new Response.Conflict("a row that it read was changed concurrently"));
      locks.releaseHolder(holder);
      return false;
    }
    return true;
  }

  /** Sends a result that appends nothing, once {@code index} and {@code ceiling} are applied. */
  private void replyWithoutEntry(
      Response reply, long index, long ceiling, LockHolder holder, Call call) {
    locks.releaseHolder(holder);
    group
        .waitList()
        .waitUntil(
            call,
            () -> log.isApplied(index) && group.getLimits().ceiling() >= ceiling,
            () -> call.sendReply(reply));
  }
}
