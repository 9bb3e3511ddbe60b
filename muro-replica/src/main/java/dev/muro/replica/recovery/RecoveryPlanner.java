package dev.muro.replica.recovery;

import dev.muro.common.Bytes;
import dev.muro.common.ClusterTopology;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.raft.Configuration;
import dev.muro.raft.SnapshotMetadata;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.host.lifecycle.DescriptorTransitions;
import dev.muro.replica.host.lifecycle.StoredReplica;
import dev.muro.replica.recovery.CopyRanking.Candidate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Computes a plan as a pure function of the survivors' reports. */
public final class RecoveryPlanner {
  /**
   * A group before its voters are chosen.
   *
   * @param source null if no copy of its keys remains
   */
  private record Draft(GroupDescriptor descriptor, @Nullable Candidate source) {
    boolean isComplete() {
      return source != null && source.complete();
    }
  }

  private final CopyRanking ranking;
  private final List<Candidate> candidates;
  private final ClusterTopology topology;
  private final VoterChooser voterChooser;
  private final RandomGenerator random;
  private final List<Draft> drafts = new ArrayList<>();

  /** The identifiers of the drafts, and of the groups that they list as merged. */
  private final Set<GroupId> claimedIds = new HashSet<>();

  private List<Span> unassignedSpans = List.of(Span.ALL);

  private RecoveryPlanner(Survey survey) {
    ranking = new CopyRanking(survey);
    candidates = ranking.rankCopies();
    topology = new ClusterTopology(survey.membership());
    voterChooser = new VoterChooser(topology);
    random = new SplittableRandom(survey.membership().clusterId());
  }

  /**
   * Gives each key its best copy.
   *
   * @param allowedNodes tells for a group's spans which nodes may receive a copy
   */
  public static RecoveryPlan computePlan(
      Survey survey, Function<List<Span>, Predicate<NodeId>> allowedNodes) {
    RecoveryPlanner planner = new RecoveryPlanner(survey);
    planner.candidates.forEach(planner::assignKeys);
    planner.assignKeysWithoutCopy();
    List<RecoveryPlan.Loss> losses =
        planner.drafts.stream()
            .filter(draft -> !draft.isComplete())
            .map(planner::describeLoss)
            .toList();
    planner.assignReplacedGroups(!losses.isEmpty());
    Map<GroupId, List<Candidate>> copiesByGroup =
        planner.candidates.stream()
            .collect(Collectors.groupingBy(copy -> copy.replica().getGroupId()));
    List<RecoveryPlan.Group> groups = new ArrayList<>();
    for (Draft draft : planner.drafts) {
      groups.add(
          planner.placeGroup(
              draft,
              copiesByGroup.getOrDefault(draft.descriptor().groupId(), List.of()),
              allowedNodes.apply(draft.descriptor().spans())));
    }
    return new RecoveryPlan(survey.membership(), groups, losses, List.of(), Bytes.EMPTY);
  }

  /**
   * Makes a group of the keys of {@code copy} that no better copy has. It keeps its identifier, and
   * with it the outcomes of its commits, unless a better copy has that identifier.
   */
  private void assignKeys(Candidate copy) {
    GroupDescriptor stored = copy.getDescriptor();
    List<Span> spans = SpanSets.intersect(stored.spans(), unassignedSpans);
    if (spans.isEmpty()) {
      return;
    }
    if (!Collections.disjoint(claimedIds, StoredReplica.listRecordOwners(stored))) {
      addDraft(createGroup(GroupDescriptor.drawGroupId(random), spans, stored.voters()), copy);
    } else if (spans.equals(stored.spans()) && stored.freeze() == null) {
      addDraft(stored, copy);
    } else {
      addDraft(stored.withSpans(spans).withFreeze(null), copy);
    }
  }

  /** Follows the last known layout, so that placement constraints and sizes still fit. */
  private void assignKeysWithoutCopy() {
    List<GroupDescriptor> previousGroups = new ArrayList<>(ranking.getUnmergedGroups());
    previousGroups.add(createGroup(GroupDescriptor.SYSTEM_GROUP, List.of(Span.SYSTEM), List.of()));
    previousGroups.add(
        createGroup(GroupDescriptor.INITIAL_USER_GROUP, List.of(Span.USER), List.of()));
    for (GroupDescriptor previous : previousGroups) {
      List<Span> spans = SpanSets.intersect(previous.spans(), unassignedSpans);
      if (!spans.isEmpty()) {
        GroupId groupId =
            claimedIds.contains(previous.groupId())
                ? GroupDescriptor.drawGroupId(random)
                : previous.groupId();
        addDraft(createGroup(groupId, spans, previous.voters()), null);
      }
    }
  }

  /** Its generation supersedes the initial routes, with which every directory starts. */
  private static GroupDescriptor createGroup(
      GroupId groupId, List<Span> spans, List<NodeId> voters) {
    return new GroupDescriptor(groupId, 1, spans, voters, List.of());
  }

  private void addDraft(GroupDescriptor descriptor, @Nullable Candidate source) {
    drafts.add(new Draft(descriptor, source));
    claimedIds.addAll(StoredReplica.listRecordOwners(descriptor));
    unassignedSpans = SpanSets.subtract(unassignedSpans, descriptor.spans());
  }

  /**
   * Lists the groups that no longer exist as merged into the system group, which then refuses the
   * prepares that name them. With {@code hasLoss}, its generation rises in any case, so that no
   * follower keeps a copy without the plan's system commands.
   */
  private void assignReplacedGroups(boolean hasLoss) {
    Set<GroupId> replacedIds = new TreeSet<>(List.of(GroupDescriptor.INITIAL_USER_GROUP));
    ranking
        .getKnownGroups()
        .values()
        .forEach(group -> replacedIds.addAll(StoredReplica.listRecordOwners(group)));
    candidates.forEach(
        copy -> copy.summary().partners().forEach(partner -> replacedIds.add(partner.groupId())));
    replacedIds.removeAll(claimedIds);
    if (hasLoss || !replacedIds.isEmpty()) {
      drafts.replaceAll(
          draft ->
              draft.descriptor().containsKey(Span.SYSTEM.start())
                  ? new Draft(
                      draft
                          .descriptor()
                          .withKeysAndMergedGroups(
                              draft.descriptor().spans(), List.copyOf(replacedIds)),
                      draft.source())
                  : draft);
    }
  }

  private RecoveryPlan.Loss describeLoss(Draft damaged) {
    long closedTimestamp =
        damaged.source() == null ? 0 : damaged.source().summary().closedTimestamp();
    Set<GroupId> formerOwnerIds = new HashSet<>();
    ranking.getKnownGroups().values().stream()
        .filter(group -> group.overlapsSpans(damaged.descriptor().spans()))
        .forEach(group -> formerOwnerIds.addAll(StoredReplica.listRecordOwners(group)));
    List<RecoveryPlan.Sharer> sharers = new ArrayList<>();
    for (Draft other : drafts) {
      if (other.source() != null && other.isComplete()) {
        List<CopySummary.Partner> partners =
            other.source().summary().partners().stream()
                .filter(partner -> partner.timestampBound() > closedTimestamp)
                .filter(
                    partner ->
                        formerOwnerIds.contains(partner.groupId()) || isUnknown(partner.groupId()))
                .toList();
        if (!partners.isEmpty()) {
          sharers.add(
              new RecoveryPlan.Sharer(
                  other.descriptor().spans(),
                  partners.stream().mapToInt(CopySummary.Partner::undecidedCount).sum()));
        }
      }
    }
    return new RecoveryPlan.Loss(damaged.descriptor().spans(), closedTimestamp, sharers);
  }

  /** Such a group was split off in entries that are lost. */
  private boolean isUnknown(GroupId groupId) {
    return !claimedIds.contains(groupId) && !ranking.getKnownGroups().containsKey(groupId);
  }

  private RecoveryPlan.Group placeGroup(
      Draft draft, List<Candidate> copies, Predicate<NodeId> isAllowed) {
    Candidate source = draft.source();
    List<NodeId> holders = new ArrayList<>();
    if (source != null) {
      holders.add(source.node());
      if (draft.descriptor().equals(source.getDescriptor()) && ranking.hasAppliedWholeLog(source)) {
        copies.stream()
            .filter(copy -> canFollow(copy, source))
            .forEach(copy -> holders.add(copy.node()));
      }
    }
    List<NodeId> voters =
        voterChooser.chooseVoters(holders, draft.descriptor().voters(), isAllowed);
    Configuration configuration = Configuration.ofVoters(voters);
    long lastIndex =
        source == null ? SnapshotMetadata.INITIAL_INDEX : source.replica().metadata().index();
    return new RecoveryPlan.Group(
        new StoredReplica(
            DescriptorTransitions.applyConfiguration(draft.descriptor(), configuration),
            new SnapshotMetadata(
                lastIndex + 1,
                ranking.computeUnusedTerm(draft.descriptor().groupId()),
                configuration)),
        source == null ? voters.getFirst() : source.node(),
        source == null
            ? new RecoveryPlan.NoCopy()
            : new RecoveryPlan.LocalCopy(
                source.replica().getGroupId(), source.replica().getPosition(), source.summary()),
        holders.stream().skip(1).filter(voters::contains).toList());
  }

  /**
   * Returns whether {@code copy} can catch up from {@code source} by Raft. Entries of one term come
   * from one leader, so it is a prefix. It learns the new voters by probing the members that it
   * knows, and waits for each learner.
   */
  private boolean canFollow(Candidate copy, Candidate source) {
    SnapshotMetadata state = copy.replica().metadata();
    return !copy.node().equals(source.node())
        && copy.getDescriptor().equals(source.getDescriptor())
        && copy.getDescriptor().voters().contains(copy.node())
        && state.term() == source.replica().metadata().term()
        && state.index() <= source.replica().metadata().index()
        && state.configuration().isVoter(source.node())
        && topology.getNodeIds().containsAll(state.configuration().learners())
        && ranking.hasAppliedWholeLog(copy);
  }
}
