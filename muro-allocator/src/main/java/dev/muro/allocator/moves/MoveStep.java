package dev.muro.allocator.moves;

import dev.muro.allocator.search.Action;
import dev.muro.allocator.search.Assignment;
import dev.muro.common.ClusterTopology;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.Layout;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * One call of {@code GroupAdmin} on the way to an action's result. The next step depends only on
 * the action and the group's present state, so any allocator can resume any move.
 */
public sealed interface MoveStep {
  /** Splits each group of {@code spansByGroup}, all at once. */
  record SplitOff(Map<GroupDescriptor, List<Span>> spansByGroup) implements MoveStep {}

  record ChangeReplicas(List<NodeId> voters) implements MoveStep {}

  record TransferLeader(NodeId leader) implements MoveStep {}

  record SetReadLeases(List<NodeId> holders) implements MoveStep {}

  record MergeFrom(GroupId sourceId) implements MoveStep {}

  record Done() implements MoveStep {}

  /** Returns the step that brings {@code group} closer to the result of {@code action}. */
  static MoveStep findNext(
      Action action,
      GroupRoute group,
      Layout layout,
      ClusterTopology topology,
      Predicate<NodeId> isReachable) {
    return switch (action) {
      case Action.Merge(GroupId sourceId) ->
          layout.findGroup(sourceId) == null ? new Done() : new MergeFrom(sourceId);
      case Action.Rewrite _ ->
          throw new IllegalArgumentException("action " + action + " has no group steps");
      case Action.Split(List<List<Span>> parts) -> findSplitStep(parts, layout);
      case Action.Reassign(Assignment target) ->
          findReassignStep(target, group, topology, isReachable);
    };
  }

  /** Each group gives up half of its parts, so n parts take log n steps. */
  private static MoveStep findSplitStep(List<List<Span>> parts, Layout layout) {
    Map<GroupDescriptor, List<Span>> spansByGroup = new LinkedHashMap<>();
    groupUnsplitParts(parts, layout)
        .forEach(
            (group, owned) ->
                spansByGroup.put(
                    group,
                    SpanSets.normalize(
                        owned.stream().skip(owned.size() / 2).flatMap(List::stream).toList())));
    return spansByGroup.isEmpty() ? new Done() : new SplitOff(spansByGroup);
  }

  /** Groups the {@code parts} that lie within a larger group by that group. */
  static Map<GroupDescriptor, List<List<Span>>> groupUnsplitParts(
      List<List<Span>> parts, Layout layout) {
    Map<GroupDescriptor, List<List<Span>>> partsByGroup = new LinkedHashMap<>();
    for (List<Span> part : parts) {
      GroupDescriptor owner = layout.locateKey(part.getFirst().start()).descriptor();
      if (part.stream().allMatch(owner::containsSpan) && !part.equals(owner.spans())) {
        partsByGroup.computeIfAbsent(owner, _ -> new ArrayList<>()).add(part);
      }
    }
    return partsByGroup;
  }

  /**
   * The leader moves first, after at most one copy, because it brings most of the gain. The other
   * copies then come from the new leader, which is near them.
   */
  private static MoveStep findReassignStep(
      Assignment target,
      GroupRoute group,
      ClusterTopology topology,
      Predicate<NodeId> isReachable) {
    List<NodeId> voters = group.descriptor().voters();
    List<NodeId> holders = group.descriptor().readLeaseHolders();
    if (!target.readLeaseHolders().containsAll(holders)) {
      return new SetReadLeases(
          holders.stream().filter(target.readLeaseHolders()::contains).toList());
    }
    if (!voters.contains(target.leader()) && !voters.stream().allMatch(isReachable)) {
      // An interim set could keep the unreachable voter, and would wait for it.
      return createFinalChange(target);
    }
    if (!voters.contains(target.leader())) {
      SiteId site = topology.getSiteOf(target.leader());
      List<NodeId> interimVoters = new ArrayList<>(voters);
      // The site rule allows a second copy in a site only in exchange for the first.
      voters.stream()
          .filter(voter -> !target.voters().contains(voter))
          .filter(voter -> !voter.equals(group.leader()) || topology.getSiteOf(voter).equals(site))
          .min(Comparator.comparing(voter -> !topology.getSiteOf(voter).equals(site)))
          .ifPresent(interimVoters::remove);
      // The first voter takes over from a leader that is removed.
      interimVoters.addFirst(target.leader());
      // A second change that copies nothing could not count on a voter that was lost meanwhile.
      return interimVoters.size() > target.voters().size()
              && interimVoters.containsAll(target.voters())
          ? createFinalChange(target)
          : new ChangeReplicas(interimVoters);
    }
    if (!group.leader().equals(target.leader())) {
      return new TransferLeader(target.leader());
    }
    if (!Set.copyOf(voters).equals(Set.copyOf(target.voters()))) {
      return new ChangeReplicas(target.voters());
    }
    return holders.containsAll(target.readLeaseHolders())
        ? new Done()
        : new SetReadLeases(target.readLeaseHolders());
  }

  private static MoveStep createFinalChange(Assignment target) {
    return new ChangeReplicas(
        Stream.concat(Stream.of(target.leader()), target.voters().stream()).distinct().toList());
  }
}
