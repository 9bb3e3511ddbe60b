package dev.muro.txn.server.read;

import dev.muro.common.NodeId;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.protocol.SnapshotMode;
import dev.muro.txn.routing.KeyOwnership;
import dev.muro.txn.routing.NodeServices;
import dev.muro.txn.server.Call;
import dev.muro.txn.server.GroupContext;
import java.util.List;

/** Serves lock-free reads without the leader's lease: under a read lease, or when closed. */
public final class FollowerSnapshots {
  private final GroupContext group;
  private final LocalCopy copy;
  private final SnapshotExecutor executor;
  private long lastClosedIndex;

  public FollowerSnapshots(GroupContext group, LocalCopy copy) {
    this.group = group;
    this.copy = copy;
    executor = new SnapshotExecutor(group);
  }

  /** Serves {@code request} in {@code mode}, which is not {@code STALE}, or redirects it. */
  public void readSnapshot(Request.SnapshotRead request, SnapshotMode mode, Call call) {
    long leaseBound = copy.getLeaseHolder().getBound(request.listRanges());
    long timestamp =
        mode == SnapshotMode.PICK
            ? copy.getLeaseHolder().pickTimestamp(leaseBound)
            : request.timestamp();
    boolean leased = leaseBound > 0 && timestamp <= leaseBound;
    if (leased || (mode == SnapshotMode.EXACT && timestamp <= copy.getClosedTimestamp())) {
      executeReads(request, mode, timestamp, call);
      return;
    }
    NodeId leader = group.replica().getLeaderHint();
    NodeServices node = group.node();
    if (mode != SnapshotMode.EXACT
        || isStalled()
        || leader == null
        || leader.equals(node.getSelf())
        || !node.isReachable(leader)) {
      call.sendReply(group.createNotLeader());
      return;
    }
    node.sendRequest(
        leader,
        new Request.CloseTimestamp(group.getGroupId(), timestamp),
        response -> {
          if (response instanceof Response.Closed closed) {
            readWhenApplied(request, closed, call);
          } else {
            call.sendReply(group.createNotLeader());
          }
        });
  }

  /** Returns whether this copy lags and cannot catch up, so that each read would time out. */
  private boolean isStalled() {
    return !copy.isDiscarded()
        && group.replica().getAppliedIndex() < lastClosedIndex
        && group.replica().isLogBlocked();
  }

  private void readWhenApplied(Request.SnapshotRead request, Response.Closed closed, Call call) {
    lastClosedIndex = closed.index();
    if (isStalled()) {
      call.sendReply(group.createNotLeader());
      return;
    }
    group
        .waitList()
        .waitUntil(
            call,
            () -> group.replica().getAppliedIndex() >= closed.index(),
            () -> true,
            () -> {
              copy.recordClosed(closed);
              executeReads(request, SnapshotMode.EXACT, closed.timestamp(), call);
            });
  }

  private void executeReads(
      Request.SnapshotRead request, SnapshotMode mode, long timestamp, Call call) {
    Response fenced = group.state().getFences().findRejection(request, mode);
    if (copy.isDiscarded()
        || !KeyOwnership.ownsAll(group.replica().getDescriptor(), request.listRanges())) {
      call.sendReply(group.createNotLeader());
    } else if (fenced != null) {
      call.sendReply(fenced);
    } else {
      // A revocation's answer carries this clock, so the next write is ordered after this read.
      group.node().getClock().observeTimestamp(timestamp);
      executor.executeReads(
          request, mode, timestamp, List.of(), call, () -> replyUncertain(request, call));
    }
  }

  private void replyUncertain(Request.SnapshotRead request, Call call) {
    boolean coversAllKeys = copy.getLeaseHolder().getBound(group.listOwnedRanges()) > 0;
    long leaseBound = copy.getLeaseHolder().getBound(request.listRanges());
    call.sendReply(
        leaseBound > 0
            ? new Response.Uncertain(
                copy.getLeaseHolder().pickTimestamp(leaseBound),
                coversAllKeys
                    ? group.replica().getDescriptor().generation()
                    : Response.Uncertain.UNSETTLED)
            : group.createNotLeader());
  }
}
