package dev.muro.replica.recovery;

import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.raft.Configuration;
import dev.muro.raft.SnapshotMetadata;
import dev.muro.raft.log.LogPosition;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.host.lifecycle.StoredReplica;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Orders the surviving copies, and decides which are <em>complete</em>: they provably have every
 * commit to their keys.
 *
 * <p>Generations cannot order the copies of different groups, since a merge continues the target's
 * generation, which can be below the source's. Timestamps follow a key through splits and merges.
 */
final class CopyRanking {
  /** A copy that has rows. */
  record Candidate(NodeId node, StoredReplica replica, CopySummary summary, boolean complete) {
    GroupDescriptor getDescriptor() {
      return replica.descriptor();
    }
  }

  private static final Comparator<Candidate> BY_PREFERENCE =
      Comparator.comparing(Candidate::complete)
          .thenComparingLong(candidate -> candidate.summary().getProgressTimestamp())
          .thenComparingInt(candidate -> candidate.getDescriptor().mergedGroups().size())
          .thenComparingLong(candidate -> candidate.getDescriptor().generation())
          .thenComparingLong(candidate -> candidate.replica().metadata().term())
          .thenComparingLong(candidate -> candidate.replica().metadata().index())
          .thenComparing(candidate -> candidate.getDescriptor().voters().contains(candidate.node()))
          .reversed();

  private final Survey survey;
  private final Map<GroupId, LogPosition> highestPositions;
  private final Map<GroupId, Set<NodeId>> intactNodes = new HashMap<>();

  /** For each group, a copy that has applied its highest position, if one has. */
  private final Map<GroupId, StoredReplica> newestCopies = new HashMap<>();

  /** The highest generation of each group in any directory or copy. */
  private final Map<GroupId, GroupDescriptor> knownGroups = new TreeMap<>();

  /** Those of {@link #knownGroups} that are not known to be merged. */
  private final List<GroupDescriptor> unmergedGroups;

  CopyRanking(Survey survey) {
    this.survey = survey;
    highestPositions = survey.computeHighestPositions();
    // Directories go first and win ties, since a copy's descriptor may be uncommitted.
    survey.knownGroups().forEach(this::recordGroup);
    survey
        .reports()
        .forEach((node, report) -> report.copies().forEach(copy -> recordCopy(node, copy)));
    Set<GroupId> mergedIds = new HashSet<>();
    knownGroups.values().forEach(group -> mergedIds.addAll(group.mergedGroups()));
    unmergedGroups =
        knownGroups.values().stream()
            .filter(group -> !mergedIds.contains(group.groupId()))
            .toList();
  }

  private void recordGroup(GroupDescriptor group) {
    if (!group.spans().isEmpty()) {
      knownGroups.merge(
          group.groupId(),
          group,
          (known, other) -> other.generation() > known.generation() ? other : known);
    }
  }

  private void recordCopy(NodeId node, NodeReport.Copy copy) {
    GroupId groupId = copy.replica().getGroupId();
    recordGroup(copy.replica().descriptor());
    if (copy.intact()) {
      intactNodes.computeIfAbsent(groupId, _ -> new HashSet<>()).add(node);
    }
    if (copy.replica().getPosition().equals(highestPositions.get(groupId))) {
      newestCopies.put(groupId, copy.replica());
    }
  }

  /** Returns the copies, the preferred source of any of its keys first. */
  List<Candidate> rankCopies() {
    Map<StoredReplica, Boolean> completeness = new HashMap<>();
    List<Candidate> candidates = new ArrayList<>();
    survey
        .reports()
        .forEach(
            (node, report) -> {
              for (NodeReport.Copy copy : report.copies()) {
                if (!copy.replica().descriptor().spans().isEmpty()) {
                  candidates.add(
                      new Candidate(
                          node,
                          copy.replica(),
                          copy.summary(),
                          completeness.computeIfAbsent(copy.replica(), this::isComplete)));
                }
              }
            });
    candidates.sort(BY_PREFERENCE);
    return candidates;
  }

  Map<GroupId, GroupDescriptor> getKnownGroups() {
    return knownGroups;
  }

  List<GroupDescriptor> getUnmergedGroups() {
    return unmergedGroups;
  }

  boolean hasAppliedWholeLog(Candidate copy) {
    return copy.replica()
        .getPosition()
        .isAtLeast(
            survey
                .reports()
                .getOrDefault(copy.node(), NodeReport.EMPTY)
                .logEnds()
                .getOrDefault(copy.replica().getGroupId(), LogPosition.NONE));
  }

  /** Returns a term above that of every surviving entry of {@code groupId}. */
  long computeUnusedTerm(GroupId groupId) {
    return Math.max(
            SnapshotMetadata.INITIAL_TERM,
            highestPositions.getOrDefault(groupId, LogPosition.NONE).term())
        + 1;
  }

  private boolean isComplete(StoredReplica copy) {
    GroupDescriptor.Freeze freeze = copy.descriptor().freeze();
    if (freeze == null) {
      return hasAllEntries(copy);
    }
    // The keys of a frozen group have later commits if its target has applied the merge.
    return hasAllEntries(copy)
        && isOnlyKnownOwner(copy.descriptor())
        && unmergedGroups.stream()
            .filter(group -> StoredReplica.listRecordOwners(group).contains(freeze.targetId()))
            .map(group -> newestCopies.get(group.groupId()))
            .anyMatch(target -> target != null && hasAllEntries(target));
  }

  /**
   * Returns whether {@code copy} has applied all that its group has committed. The highest log has
   * if intact voters intersect every majority. It also has if no voter's disk is lost, as after any
   * restart, unless it was left behind by a change that a directory knows of.
   */
  private boolean hasAllEntries(StoredReplica copy) {
    GroupId groupId = copy.getGroupId();
    if (!copy.getPosition().equals(highestPositions.get(groupId))
        || !copy.descriptor().equals(knownGroups.get(groupId))) {
      return false;
    }
    Set<NodeId> intact = intactNodes.getOrDefault(groupId, Set.of());
    Configuration configuration = copy.metadata().configuration();
    return (intersectsMajorities(intact, configuration.voters())
            && intersectsMajorities(intact, configuration.outgoingVoters()))
        || (configuration.getAllVoters().stream()
                .allMatch(voter -> intact.contains(voter) || hasDisk(voter))
            && isOnlyKnownOwner(copy.descriptor()));
  }

  private static boolean intersectsMajorities(Set<NodeId> nodes, List<NodeId> voters) {
    return 2 * voters.stream().filter(nodes::contains).count() >= voters.size();
  }

  private boolean hasDisk(NodeId node) {
    return !survey.reports().getOrDefault(node, NodeReport.EMPTY).diskLost();
  }

  private boolean isOnlyKnownOwner(GroupDescriptor group) {
    return unmergedGroups.stream()
        .filter(other -> other.overlapsSpans(group.spans()))
        .toList()
        .equals(List.of(group));
  }
}
