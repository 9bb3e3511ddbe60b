package dev.muro.txn.server.commit;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.txn.lock.Lock;
import dev.muro.txn.lock.LockHolder;
import dev.muro.txn.lock.LockTable;
import dev.muro.txn.lock.StagedKeys;
import dev.muro.txn.protocol.CommitPart;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.PackedWrites;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.protocol.StagedSpan;
import dev.muro.txn.protocol.Write;
import dev.muro.txn.routing.NodeServices;
import dev.muro.txn.server.Call;
import dev.muro.txn.server.GroupContext;
import dev.muro.txn.server.LeaderGate;
import dev.muro.txn.server.LeaderLog;
import dev.muro.txn.server.delta.DeltaAdmission;
import dev.muro.txn.server.delta.DeltaReservations;
import dev.muro.txn.server.read.LatestReader;
import dev.muro.txn.state.Command;
import dev.muro.txn.state.SortedWrites;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Locks, checks and replicates the chunks of large transactions at a leader. Their locks last until
 * the transaction ends, so its prepare needs only the spans, which a later leader locks whole.
 */
public final class StagingService {
  /** Beyond this size of the keys of all its large transactions, a group locks their spans. */
  private static final long MAX_KEY_BYTES = 32 << 20;

  private final GroupContext group;
  private final NodeServices node;
  private final LeaderGate gate;
  private final LeaderLog log;
  private final LockTable locks;
  private final LockWaiter waiter;
  private final StagingBarrier barrier;
  private final DeltaAdmission admission;
  private final DeltaReservations reservations;
  private final LatestReader reader;
  private final WriteFields writeFields;

  public StagingService(
      GroupContext group,
      LeaderGate gate,
      LeaderLog log,
      PrepareTracker prepares,
      DeltaAdmission admission) {
    this.group = group;
    this.node = group.node();
    this.gate = gate;
    this.log = log;
    this.admission = admission;
    locks = prepares.getLocks();
    reservations = prepares.getReservations();
    waiter = new LockWaiter(group, gate, log, prepares);
    barrier = new StagingBarrier(locks);
    reader = new LatestReader(group, gate, log, prepares.getChains(), group.replica().getTerm());
    writeFields = new WriteFields(group.transformer(), log, locks);
  }

  /** See {@link dev.muro.replica.ReplicaStateMachine#prepareDrain}. */
  public boolean prepareDrain(List<Span> movedSpans) {
    return barrier.blockSpans(movedSpans, node.getMonotonicNanos());
  }

  public void stageChunk(Request.StagePart request, Call call) {
    stageChunk(request, List.of(), call);
  }

  /** {@code escalated} has the locks that only decide a delta or a condition, and are not held. */
  private void stageChunk(Request.StagePart request, List<Lock> escalated, Call call) {
    node.getChunkQueue().runChunk(() -> lockChunk(request, escalated, call));
  }

  private void lockChunk(Request.StagePart request, List<Lock> escalated, Call call) {
    LockHolder known = locks.findHolder(request.contender().id());
    ChunkLocks needed = listLocks(request, known);
    long grantId = known == null ? 0 : known.getGrantId();
    if (known != null
        && !known.isPrepared()
        && needed.requested().isEmpty()
        && escalated.isEmpty()) {
      LockHolder holder = locks.openHolder(request.contender(), node.getMonotonicNanos());
      stageUnderLocks(request, needed, escalated, holder, call);
    } else if (known != null && known.isWaiting()) {
      // The lock table would displace the request of the holder's other chunk.
      BooleanSupplier hasStoppedWaiting =
          () -> {
            log.scheduleCapacityPoll();
            return !known.isWaiting();
          };
      group
          .waitList()
          .waitUntil(call, hasStoppedWaiting, () -> stageChunk(request, escalated, call));
    } else {
      waiter.acquireLocks(
          request.contender(),
          request.schemaVersion(),
          PartLocks.concatenate(needed.requested(), escalated),
          /* keepsPosition= */ false,
          call,
          _ -> {},
          holder -> {
            if (known == null || holder.getGrantId() == grantId) {
              stageUnderLocks(request, needed, escalated, holder, call);
            } else {
              // Locks that were held, and so not requested, may be lost.
              stageChunk(request, escalated, call);
            }
          });
    }
  }

  /**
   * The locks that a chunk adds.
   *
   * @param deltas the chunk with only its deltas and the reads that are not locked yet
   * @param requested what must be available
   * @param held those of {@code requested} that are held as single locks, on whole values
   */
  private record ChunkLocks(
      CommitPart deltas, List<Lock> requested, List<Lock> held, boolean locksKeys) {}

  private ChunkLocks listLocks(Request.StagePart request, @Nullable LockHolder holder) {
    CommitPart part = request.part();
    CommitPart deltas =
        new CommitPart(
            SortedWrites.listDeltaCandidates(part.writes()).stream()
                .filter(Write::isDelta)
                .toList(),
            part.conditions(),
            part.reads().stream()
                .filter(read -> holder == null || !reader.isLockedSinceRead(read.stamp(), holder))
                .toList());
    List<Lock> held = PartLocks.ofPart(deltas).listLocks();
    List<Lock> requested =
        new ArrayList<>(
            locks.hasFieldReaders()
                ? writeFields.narrowLocks(held, deltas, request.contender())
                : held);
    boolean locksKeys = request.locksKeys() && locks.computeStagedKeyBytes() < MAX_KEY_BYTES;
    StagedKeys keys = holder == null ? null : holder.findStagedKeys();
    if (locksKeys) {
      for (Write write : part.writes()) {
        if (!write.isDelta()) {
          requested.add(PartLocks.toLock(write));
        }
      }
    } else if (keys == null || !keys.locksSpan(request.span())) {
      requested.add(Lock.ofStagedSpan(request.span()));
    }
    return new ChunkLocks(deltas, requested, held, locksKeys);
  }

  private void stageUnderLocks(
      Request.StagePart request,
      ChunkLocks needed,
      List<Lock> escalated,
      LockHolder holder,
      Call call) {
    if (!admitChunk(request, escalated, call)
        || !checkPart(request, needed.deltas(), escalated, holder, call)) {
      return;
    }
    List<Write> deltas = needed.deltas().writes();
    PackedWrites plainWrites =
        request.part().writes() instanceof PackedWrites packed
            ? packed
            : PackedWrites.pack(
                request.part().writes().stream().filter(write -> !write.isDelta()).toList());
    locks.holdLocks(holder, needed.held());
    locks.holdChunkLocks(holder, request.span(), needed.locksKeys(), plainWrites, deltas);
    reservations.reserveDeltas(holder, deltas);
    InsertCheck check = InsertCheck.checkInserts(group, log, plainWrites);
    if (check.presentKey() != null) {
      replyWhenApplied(new Response.ConditionFailed(check.presentKey()), call);
    } else if (request.part().writes().isEmpty()) {
      call.sendReply(describeStaging(holder));
    } else if (!log.appendStage(
        new Command.Stage(
            request.contender().id(), SortedWrites.mergeWrites(check.writes(), deltas)),
        call,
        describeStaging(holder))) {
      call.sendReply(group.createNotLeader());
    }
  }

  /** Returns whether the chunk can go on now. Otherwise it was rejected or will be retried. */
  private boolean admitChunk(Request.StagePart request, List<Lock> escalated, Call call) {
    List<KeyRange> ranges = request.listRanges();
    List<Write> writes = request.part().writes();
    Response rejection = gate.findRejection(ranges, request.schemaVersion());
    if (rejection != null || !(writes.isEmpty() || group.hasLoadSpace())) {
      call.sendReply(rejection == null ? new Response.DiskFull() : rejection);
      return false;
    }
    BooleanSupplier admissible =
        () ->
            !gate.overlapsDrain(ranges)
                && !barrier.blocksRequest(request, node.getMonotonicNanos())
                && log.hasLoadCapacity(SortedWrites.computeSizeBytes(writes));
    if (admissible.getAsBoolean()) {
      return true;
    }
    group.waitList().waitUntil(call, admissible, () -> stageChunk(request, escalated, call));
    return false;
  }

  /**
   * Returns whether the reads and conditions of {@code checked} hold, and its deltas are admitted.
   * Otherwise the chunk was rejected or will be retried.
   */
  private boolean checkPart(
      Request.StagePart request,
      CommitPart checked,
      List<Lock> escalated,
      LockHolder holder,
      Call call) {
    Response rejection = reader.validateReads(checked.reads(), holder, locks);
    if (rejection instanceof Response.Waiting) {
      waiter.replyToValidation(rejection, holder, /* multiGroupCommit= */ false, call);
      return false;
    }
    Bytes excessKey = admission.findExcessDelta(checked, reservations.listReserved(holder));
    rejection = excessKey == null ? rejection : new Response.ConditionFailed(excessKey);
    if (rejection != null) {
      call.sendReply(rejection);
      return false;
    }
    CommitRows rows = new CommitRows(log);
    Bytes failedKey = rows.findFailedKey(checked.conditions());
    failedKey = failedKey == null ? admission.admitDeltas(checked, holder, rows, null) : failedKey;
    if (failedKey == null) {
      holder.endAdmissionWait();
    } else if (!admission.retryIfUncertain(
        request.part(),
        failedKey,
        escalated,
        holder,
        /* multiGroupCommit= */ false,
        call,
        stronger -> stageChunk(request, stronger, call))) {
      Bytes value =
          SortedWrites.findIndex(checked.writes(), failedKey) < 0
              ? null
              : log.readLatestValue(failedKey);
      replyWhenApplied(
          value == null
              ? new Response.ConditionFailed(failedKey)
              : new Response.Declined(failedKey, value),
          call);
    }
    return failedKey == null;
  }

  /**
   * The holder stays until the gateway releases it. A later chunk would otherwise get a new grant,
   * which the gateway takes for lost locks if that answer arrives first.
   */
  private void replyWhenApplied(Response refusal, Call call) {
    long index = log.getLastIndex();
    group.waitList().waitUntil(call, () -> log.isApplied(index), () -> call.sendReply(refusal));
  }

  private Response.Staged describeStaging(LockHolder holder) {
    return new Response.Staged(group.replica().getTerm(), holder.getGrantId());
  }

  /** Returns why the staged writes of {@code request} can't commit, or null if they can. */
  @Nullable Response findStagingRejection(Request.Commit request) {
    LockHolder holder = locks.findHolder(request.id().transaction());
    if (holder == null || !describeStaging(holder).equals(request.staged())) {
      return new Response.Refused();
    }
    // No split or merge takes a span away from such a holder, so only a fence can reject it.
    return gate.findRejection(
        holder.getStagedSpans().stream().map(StagedSpan::toRange).toList(),
        request.schemaVersion());
  }
}
