package dev.muro.replica.host.recovery;

import dev.muro.common.GroupId;
import dev.muro.raft.log.Fork;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.host.Command;
import dev.muro.replica.host.NodeContext;
import dev.muro.replica.host.admin.AdminClient;
import dev.muro.replica.host.admin.AdminProtocol;
import dev.muro.replica.host.admin.AdminProtocol.Outcome;
import dev.muro.replica.host.admin.GroupOperation;
import dev.muro.replica.host.admin.OperationRunner;
import dev.muro.replica.host.admin.SpanDrain;
import dev.muro.replica.host.lifecycle.HostedReplica;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces the routes of a history that a forced recovery has abandoned. Directories never go back
 * to a lower term or generation, so the group's leaseholder must overtake them.
 */
public final class AbandonedRoutes {
  private static final Logger LOG = LoggerFactory.getLogger(AbandonedRoutes.class);

  private final NodeContext context;
  private final AdminClient admin;
  private final OperationRunner operations;
  private final Set<GroupId> runningChecks = new LinkedHashSet<>();

  public AbandonedRoutes(NodeContext context, AdminClient admin, OperationRunner operations) {
    this.context = context;
    this.admin = admin;
    this.operations = operations;
  }

  /** Takes one step, if {@code replica} leads a forced group whose routes contradict it. */
  public void supersedeRoutes(HostedReplica replica) {
    RouteConflict conflict = findConflict(replica);
    if (conflict == null && replica.hasUnfrozenLease()) {
      replica.setContested(false);
    }
    if (conflict == null
        || isSuperseded(replica, conflict)
        || !runningChecks.add(replica.getGroupId())) {
      return;
    }
    context
        .loop()
        .onComplete(
            admin.fetchReplicas(replica.getGroupId(), context.topology().getNodeIds()),
            (replicasByNode, _) -> {
              runningChecks.remove(replica.getGroupId());
              // The answers have replaced any routes that were just outdated.
              if (!conflict.equals(findConflict(replica))) {
                return;
              }
              Command.ReclaimSpans command = conflict.findResolution(replicasByNode);
              if (command != null) {
                // The drain of the released spans needs the lease to resolve their prepares.
                replica.setContested(false);
                resolveConflict(replica, command);
              } else if (!replica.isContested() && conflict.hasOtherLeaseholder(replicasByNode)) {
                LOG.error(
                    "{} stops serving: a forced recovery left it with keys that another group leads: {}",
                    replica.getGroupId(),
                    conflict);
                replica.setContested(true);
              }
            });
  }

  /** A copy that is listed without spans, and has met their leaseholder, must not reclaim them. */
  private static boolean isSuperseded(HostedReplica replica, RouteConflict conflict) {
    return replica.isContested() && conflict.listed().spans().isEmpty();
  }

  private @Nullable RouteConflict findConflict(HostedReplica replica) {
    Fork fork = replica.getRaftGroup().getFork();
    GroupRoute route = context.directory().findNewestRoute(replica.getGroupId());
    if (fork == null || route == null || !replica.hasUnfrozenLease()) {
      return null;
    }
    GroupDescriptor actual = replica.getDescriptor();
    List<GroupDescriptor> overlapping =
        context.directory().listNewestRoutes().stream()
            .map(GroupRoute::descriptor)
            .filter(other -> !other.groupId().equals(actual.groupId()))
            .filter(other -> RouteConflict.overlapsSpans(other, actual.spans()))
            .toList();
    return overlapping.isEmpty()
            && route.descriptor().equals(actual)
            && route.leaderTerm() <= replica.getTerm()
        ? null
        : new RouteConflict(actual, route.descriptor(), overlapping, fork.term());
  }

  private void resolveConflict(HostedReplica replica, Command.ReclaimSpans command) {
    GroupRoute route = context.directory().findNewestRoute(replica.getGroupId());
    if (route != null && route.leaderTerm() > replica.getTerm()) {
      long randomBits = context.environment().random().nextLong();
      replica
          .getRaftGroup()
          .campaignAbove(
              Fork.raiseTerm(route.leaderTerm(), /* mayLoseUpdates= */ true, randomBits));
    } else if (route != null && route.descriptor().generation() > command.expectedGeneration()) {
      // The directories ignore these generations, and follow the next one.
      LongStream.range(command.expectedGeneration(), route.descriptor().generation())
          .forEach(generation -> replica.proposeCommand(new Command.AdvanceGeneration(generation)));
    } else if (command.releasesAllSpans(replica.getDescriptor())) {
      // A replica cannot lose all its spans, so only the route does. The copy stays contested.
      GroupDescriptor listed =
          replica.getDescriptor().withAbandonedGroups(command.groups(), List.of());
      context
          .directory()
          .announceRoutes(List.of(new GroupRoute(listed, context.self(), replica.getTerm())));
    } else {
      LOG.warn(
          "{} supersedes the routes that a forced recovery has abandoned: {}",
          replica.getGroupId(),
          command);
      context
          .loop()
          .detach(
              operations.poll(
                  replica,
                  new AdminProtocol.ListReplicas(replica.getGroupId()),
                  () -> new ReclaimOperation(replica, command, new SpanDrain(context, replica))));
    }
  }

  private record ReclaimOperation(
      HostedReplica replica, Command.ReclaimSpans command, SpanDrain drain)
      implements GroupOperation {
    @Override
    public @Nullable Outcome advance() {
      if (drain.isRunning()) {
        return drain.checkTimeout();
      }
      if (replica.getDescriptor().generation() != command.expectedGeneration()) {
        return new AdminProtocol.Changed(replica.getDescriptor(), 0);
      }
      if (replica.isLeader()) {
        drain.start(command.releasedSpans(), () -> replica.proposeCommand(command));
      }
      return null;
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
}
