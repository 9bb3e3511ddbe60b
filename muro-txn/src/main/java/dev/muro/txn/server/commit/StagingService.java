package dev.muro.txn.server.commit;

import dev.muro.common.Span;
import dev.muro.txn.lock.Lock;
import dev.muro.txn.lock.LockHolder;
import dev.muro.txn.lock.LockTable;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.PackedWrites;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.protocol.StagedSpan;
import dev.muro.txn.routing.NodeServices;
import dev.muro.txn.server.Call;
import dev.muro.txn.server.GroupContext;
import dev.muro.txn.server.LeaderGate;
import dev.muro.txn.server.LeaderLog;
import dev.muro.txn.state.Command;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Locks and replicates the chunks of large transactions at a leader. */
public final class StagingService {
  private final GroupContext group;
  private final NodeServices node;
  private final LeaderGate gate;
  private final LeaderLog log;
  private final LockTable locks;
  private final LockWaiter waiter;
  private final StagingBarrier barrier;

  public StagingService(
      GroupContext group, LeaderGate gate, LeaderLog log, PrepareTracker prepares) {
    this.group = group;
    this.node = group.node();
    this.gate = gate;
    this.log = log;
    locks = prepares.getLocks();
    waiter = new LockWaiter(group, gate, log, prepares);
    barrier = new StagingBarrier(locks);
  }

  /** See {@link dev.muro.replica.ReplicaStateMachine#prepareDrain}. */
  public boolean prepareDrain(List<Span> movedSpans) {
    return barrier.blockSpans(movedSpans, node.getMonotonicNanos());
  }

  public void stageChunk(Request.Stage request, Call call) {
    LockHolder known = locks.findHolder(request.contender().id());
    if (known != null && !known.isPrepared() && known.getStagedSpans().contains(request.span())) {
      // The lock table would displace the holder's request for its next span.
      stageUnderLock(
          request, locks.openHolder(request.contender(), node.getMonotonicNanos()), call);
    } else {
      waiter.acquireLocks(
          request.contender(),
          request.schemaVersion(),
          List.of(Lock.ofStagedSpan(request.span())),
          /* keepsPosition= */ false,
          call,
          _ -> {},
          holder -> stageUnderLock(request, holder, call));
    }
  }

  private void stageUnderLock(Request.Stage request, LockHolder holder, Call call) {
    List<KeyRange> ranges = request.listRanges();
    Response rejection = gate.findRejection(ranges, request.schemaVersion());
    if (rejection != null || !group.hasLoadSpace()) {
      call.sendReply(rejection == null ? new Response.DiskFull() : rejection);
      return;
    }
    BooleanSupplier admissible =
        () ->
            !gate.overlapsDrain(ranges)
                && !barrier.blocksRequest(request, node.getMonotonicNanos())
                && log.hasLoadCapacity(request.writes());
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
      // The holder stays until the gateway releases it. A later chunk would otherwise get a new
      // grant, which the gateway takes for lost locks if that answer arrives first.
      Response refusal = new Response.ConditionFailed(check.presentKey());
      long index = log.getLastIndex();
      group.waitList().waitUntil(call, () -> log.isApplied(index), () -> call.sendReply(refusal));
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
