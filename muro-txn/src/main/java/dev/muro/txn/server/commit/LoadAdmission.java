package dev.muro.txn.server.commit;

import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.protocol.Timeouts;
import dev.muro.txn.routing.LoadThrottle;
import dev.muro.txn.routing.NodeServices;
import dev.muro.txn.server.Call;
import dev.muro.txn.server.GroupContext;
import dev.muro.txn.server.LeaderLog;
import dev.muro.txn.state.SortedWrites;

/** Decides when a leader starts a large commit, or lets its gateway send one. */
final class LoadAdmission {
  private static final long MAX_BLOCKING_PAUSE_NANOS = 2 * Timeouts.HOLD_NANOS;

  private final GroupContext group;
  private final NodeServices node;
  private final LoadThrottle throttle;
  private final LeaderLog log;

  LoadAdmission(GroupContext group, LeaderLog log) {
    this.group = group;
    this.log = log;
    node = group.node();
    throttle = node.getLoadThrottle();
  }

  /** Answers {@code call} once the node has room for the commit, and lets that pass a pause. */
  void reserveLoad(Request.ReserveLoad request, Call call) {
    // Each of hundreds of gateways would otherwise ask several times a second.
    Call heldCall =
        new Call(call::sendReply, node.getMonotonicNanos() + LoadThrottle.EXTRA_HOLD_NANOS);
    group
        .waitList()
        .waitUntil(
            heldCall,
            () -> !ownsKey(request) || mayReserve(request),
            () -> {
              if (!ownsKey(request)) {
                heldCall.sendReply(group.createWrongGroup(request.listRanges()));
                return;
              }
              recordPauseUse(request.writeCount(), request.sizeBytes());
              throttle.addReservation(request, node.getMonotonicNanos());
              heldCall.sendReply(new Response.Done());
            });
  }

  private boolean ownsKey(Request.ReserveLoad request) {
    return group.replica().getDescriptor().containsKey(request.key());
  }

  private boolean mayReserve(Request.ReserveLoad request) {
    if ((isPaused() && !mayStartInPause(request.startTimestamp()))
        || !throttle.hasRoomForReservation(node.getMonotonicNanos())) {
      log.scheduleCapacityPoll();
      return false;
    }
    return log.hasLoadCapacity(request.sizeBytes());
  }

  boolean mayStartCommit(Request.Commit request) {
    long startTimestamp = request.id().startTimestamp();
    // Its locks, and the prepares of its other participants, block others for as long as it waits.
    boolean blocksOthers = request.participants().size() > 1 || !request.part().reads().isEmpty();
    boolean passesPause =
        !isPaused()
            || throttle.hasReservation(group.getGroupId(), request.id().transaction())
            || mayStartInPause(startTimestamp)
            || (blocksOthers && isOverdue(startTimestamp) && !group.replica().areAllLoadsPaused());
    if (!passesPause || !throttle.mayStart(node.getMonotonicNanos())) {
      log.scheduleCapacityPoll();
      return false;
    }
    return log.hasLoadCapacity(SortedWrites.computeSizeBytes(request.part().writes()));
  }

  /** Runs {@code commit}, which serves {@code request}, and charges its time. */
  void runCommit(Request.Commit request, Runnable commit) {
    long startNanos = node.getMonotonicNanos();
    if (!throttle.removeReservation(group.getGroupId(), request.id().transaction())) {
      recordPauseUse(
          request.part().writes().size(), SortedWrites.computeSizeBytes(request.part().writes()));
    }
    commit.run();
    throttle.recordCommit(startNanos, node.getMonotonicNanos());
  }

  private void recordPauseUse(int writeCount, long sizeBytes) {
    if (isPaused()) {
      throttle.recordCommitInPause(node.getMonotonicNanos(), writeCount, sizeBytes);
    }
  }

  private boolean isPaused() {
    return group.replica().areLoadsPaused() || group.replica().areAllLoadsPaused();
  }

  private boolean mayStartInPause(long startTimestamp) {
    return isOverdue(startTimestamp) && throttle.mayStartInPause(node.getMonotonicNanos());
  }

  private boolean isOverdue(long startTimestamp) {
    return node.getClock().getTimestamp() - startTimestamp >= MAX_BLOCKING_PAUSE_NANOS;
  }
}
