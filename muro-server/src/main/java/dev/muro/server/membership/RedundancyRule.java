package dev.muro.server.membership;

import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.GroupRoute;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Decides whether a node may give up its data, from what the other members report. */
final class RedundancyRule {
  /**
   * The copies of one running member.
   *
   * @param unreliable whether it has lost its disk or has found damage
   * @param targetRoutes the groups in which the asking node votes
   */
  record Report(
      NodeId node, boolean unreliable, List<GroupRoute> targetRoutes, List<Copy> copies) {}

  /** One replica. If it is {@code intact}, its log has all that it ever helped to commit. */
  record Copy(GroupDescriptor descriptor, long lastIndex, boolean intact) {}

  private RedundancyRule() {}

  /**
   * Returns why the node must keep its data, or empty if each of its groups has a current majority
   * without it.
   *
   * @param commitIndexes what the node's own files show as committed, or null if that is unknown
   */
  static Optional<String> findRefusal(
      Collection<Report> reports, @Nullable Map<GroupId, Long> commitIndexes) {
    Map<GroupId, Map<NodeId, Copy>> copiesByGroup = new HashMap<>();
    List<Span> uncoveredSpans = List.of(Span.ALL);
    Set<GroupDescriptor> groups = new LinkedHashSet<>();
    Set<GroupId> mergedGroups = new HashSet<>();
    for (Report report : reports) {
      report.targetRoutes().forEach(route -> groups.add(route.descriptor()));
      for (Copy copy : report.unreliable() ? List.<Copy>of() : report.copies()) {
        copiesByGroup
            .computeIfAbsent(copy.descriptor().groupId(), _ -> new HashMap<>())
            .put(report.node(), copy);
        mergedGroups.addAll(copy.descriptor().mergedGroups());
        uncoveredSpans = SpanSets.subtract(uncoveredSpans, copy.descriptor().spans());
      }
    }
    // Those keys may belong to a group of this node that no running member knows.
    if (!uncoveredSpans.isEmpty()) {
      return Optional.of("some keys have no copy at any other running, undamaged node");
    }
    return groups.stream()
        // Only a voter that has missed the merge still knows such a group.
        .filter(group -> !mergedGroups.contains(group.groupId()))
        .filter(
            group ->
                !hasCurrentMajority(
                    group,
                    copiesByGroup.getOrDefault(group.groupId(), Map.of()),
                    reports,
                    commitIndexes))
        .findFirst()
        .map(group -> "group " + group.groupId().value() + " has no current majority without it");
  }

  /**
   * Voters that have all restarted become intact only once this node answers them. So they also
   * count if one of their logs reaches its commit index, which a rolled-back pair does not. A voter
   * that has missed the group's split then counts like one with an empty log.
   */
  private static boolean hasCurrentMajority(
      GroupDescriptor group,
      Map<NodeId, Copy> copiesByNode,
      Collection<Report> reports,
      @Nullable Map<GroupId, Long> commitIndexes) {
    List<Copy> copies =
        group.voters().stream().map(copiesByNode::get).filter(Objects::nonNull).toList();
    int majority = group.voters().size() / 2 + 1;
    if (copies.stream().filter(Copy::intact).count() >= majority) {
      return true;
    }
    long commitIndex =
        commitIndexes == null ? Long.MAX_VALUE : commitIndexes.getOrDefault(group.groupId(), 0L);
    long laggingCount =
        reports.stream()
            .filter(report -> !report.unreliable() && group.voters().contains(report.node()))
            .filter(report -> !copiesByNode.containsKey(report.node()))
            .filter(report -> report.copies().stream().anyMatch(copy -> precedesGroup(copy, group)))
            .count();
    return copies.size() + laggingCount >= majority
        && copies.stream().anyMatch(copy -> copy.lastIndex() >= commitIndex);
  }

  private static boolean precedesGroup(Copy copy, GroupDescriptor group) {
    return copy.descriptor().generation() < group.generation()
        && !SpanSets.intersect(copy.descriptor().spans(), group.spans()).isEmpty();
  }
}
