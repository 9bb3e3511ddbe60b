package dev.muro.replica.host.admin;

import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.raft.FollowerStatus;
import dev.muro.raft.Proposal;
import dev.muro.replica.GroupAdminException.Reason;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.host.Command;
import dev.muro.replica.host.NodeContext;
import dev.muro.replica.host.admin.AdminProtocol.Failed;
import dev.muro.replica.host.admin.AdminProtocol.Outcome;
import dev.muro.replica.host.lifecycle.HostedReplica;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Drains and freezes the source of a merge; {@link MergeCoordinator} does the rest. On success the
 * replica ends, and the client finds the result in the routes of the answer.
 */
final class MergeOperation implements GroupOperation {
  private final NodeContext context;
  private final HostedReplica replica;
  private final GroupId targetId;
  private final List<NodeId> absentVoters;
  private final SpanDrain drain;
  private boolean started;

  MergeOperation(NodeContext context, HostedReplica replica, AdminProtocol.Merge request) {
    this.context = context;
    this.replica = replica;
    targetId = request.targetId();
    absentVoters = request.absentVoters();
    drain = new SpanDrain(context, replica);
  }

  @Override
  public @Nullable Outcome advance() {
    if (drain.isRunning()) {
      return drain.checkTimeout();
    }
    if (!replica.isLeader()) {
      return null;
    }
    // One attempt only, because each one blocks the source.
    if (started) {
      return new Failed(
          Reason.UNAVAILABLE,
          "target " + targetId + " changed during the merge, or a voter did not confirm it");
    }
    GroupRoute target = context.directory().findNewestRoute(targetId);
    if (target == null) {
      return new Failed(Reason.GENERATION_MISMATCH, "target " + targetId + " is unknown or merged");
    }
    Failed obstacle = findObstacle(target.descriptor());
    if (obstacle == null) {
      started = true;
      GroupDescriptor source = replica.getDescriptor();
      drain.start(source.spans(), () -> proposeFreeze(source, target.descriptor()));
    }
    return obstacle;
  }

  private @Nullable Failed findObstacle(GroupDescriptor target) {
    GroupDescriptor source = replica.getDescriptor();
    if (source.groupId().equals(targetId)
        || List.of(source.groupId(), targetId).contains(GroupDescriptor.SYSTEM_GROUP)) {
      return new Failed(Reason.INVALID_REQUEST, "a merge needs two different user groups");
    }
    if (!source.hasVoters(target.voters())) {
      return new Failed(
          Reason.INVALID_REQUEST,
          "the source has voters " + source.voters() + ", but the target " + target.voters());
    }
    if (target.freeze() != null) {
      return new Failed(Reason.UNAVAILABLE, "target " + targetId + " is being merged itself");
    }
    for (FollowerStatus follower : replica.getRaftGroup().getFollowers()) {
      boolean lagging =
          follower.needsSnapshot()
              || follower.silenceNanos() > MergeParticipant.CATCH_UP_TIMEOUT_NANOS;
      if ((lagging && !absentVoters.contains(follower.node()))
          || !source.voters().contains(follower.node())) {
        return new Failed(
            Reason.UNAVAILABLE, "member " + follower.node() + " is silent, behind or a learner");
      }
    }
    return null;
  }

  private Proposal proposeFreeze(GroupDescriptor source, GroupDescriptor target) {
    long handoffTimestamp = replica.getStateMachine().getHandoffTimestamp();
    return replica.proposeFreeze(
        new Command.Freeze(
            source.generation(),
            new GroupDescriptor.Freeze(targetId, target.generation(), handoffTimestamp)),
        absentVoters);
  }

  @Override
  public void close() {
    drain.close();
  }

  @Override
  public boolean hasPendingProposal() {
    return drain.hasPendingProposal();
  }
}
