package dev.muro.replica.host;

import dev.muro.common.SpanSets;
import dev.muro.raft.log.Fork;
import dev.muro.raft.log.LogPosition;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.GroupRoute;
import java.util.List;

/**
 * Replaces the routes of a history that a forced recovery has abandoned. Directories never go back
 * to a lower term or generation, so the group's leaseholder must overtake them.
 */
final class AbandonedRoutes {

  private AbandonedRoutes() {}

  /** Takes one step, if {@code replica} leads a forced group whose routes contradict it. */
  static void supersedeRoutes(NodeContext context, HostedReplica replica) {
    Fork fork = replica.getRaftGroup().getFork();
    GroupRoute route = context.directory().findNewestRoute(replica.getGroupId());
    if (fork == null || route == null || !replica.hasLease()) {
      return;
    }
    GroupDescriptor actual = replica.getDescriptor();
    GroupDescriptor listed = route.descriptor();
    List<GroupDescriptor> overlapping =
        context.directory().listNewestRoutes().stream()
            .map(GroupRoute::descriptor)
            .filter(other -> !other.groupId().equals(actual.groupId()))
            .filter(other -> !SpanSets.intersect(other.spans(), actual.spans()).isEmpty())
            .toList();
    if (!isContained(listed, actual)) {
      return;
    }
    if (route.leaderTerm() > replica.getTerm()) {
      long randomBits = context.environment().random().nextLong();
      replica
          .getRaftGroup()
          .campaignAbove(
              Fork.raiseTerm(route.leaderTerm(), /* mayLoseUpdates= */ true, randomBits));
    } else if (overlapping.isEmpty() && !listed.equals(actual)) {
      replica.proposeCommand(new Command.AdvanceGeneration(actual.generation()));
    } else if (!overlapping.isEmpty()
        && overlapping.stream().allMatch(other -> isContained(other, actual))) {
      reclaimSpans(context, replica, overlapping, fork);
    }
  }

  /** With other keys or voters, {@code listed} can have data that {@code actual} lacks. */
  private static boolean isContained(GroupDescriptor listed, GroupDescriptor actual) {
    return listed.hasVoters(actual.voters())
        && listed.spans().stream().allMatch(actual::containsSpan);
  }

  /** First makes sure that the routes of {@code abandoned} are not just outdated. */
  private static void reclaimSpans(
      NodeContext context, HostedReplica replica, List<GroupDescriptor> abandoned, Fork fork) {
    GroupDescriptor actual = replica.getDescriptor();
    // A returning replica of such a group has only abandoned entries.
    Fork emptyFork = new Fork(fork.term(), LogPosition.NONE, null);
    Command command =
        new Command.ReclaimSpans(
            actual.generation(),
            abandoned.stream()
                .map(group -> new GroupDescriptor.MergedFork(group.groupId(), emptyFork))
                .toList());
    context
        .loop()
        .detach(
            context
                .directory()
                .fetchFromAll(actual.voters())
                .thenAccept(
                    answerCount -> {
                      if (2 * answerCount > actual.voters().size()
                          && context.directory().listNewestRoutes().stream()
                              .map(GroupRoute::descriptor)
                              .toList()
                              .containsAll(abandoned)) {
                        replica.proposeCommand(command);
                      }
                    }));
  }
}
