package dev.muro.allocator.search;

import dev.muro.allocator.policy.PlacementConstraint;
import dev.muro.allocator.workload.Workload;
import dev.muro.catalog.Family;
import dev.muro.common.GroupId;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.cost.Cost;
import dev.muro.cost.Placement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The layout that the search aims at, regardless of when its moves would pay back: a dry run. */
public final class LayoutProposal {
  /**
   * Some keys of the group {@code groupId}, with the cost of one second of their transactions.
   *
   * @param copiedBytes an estimate; for a range of rows, in proportion to its requests
   */
  public record Part(
      GroupId groupId,
      List<Span> spans,
      Placement current,
      Placement proposed,
      long copiedBytes,
      Cost currentCost,
      Cost proposedCost) {}

  private final RoundContext round;
  private final List<Part> parts = new ArrayList<>();

  private LayoutProposal(RoundContext round) {
    this.round = round;
  }

  /** Returns parts that cover all groups of {@code cluster}. It changes no history. */
  public static List<Part> proposeLayout(ClusterState cluster, Workload workload) {
    return proposeLayout(cluster, workload, Margins.DEFAULT);
  }

  /** Returns the rate of the operations that the parts' costs cover, with announced peaks. */
  public static double computeOperationsPerSecond(ClusterState cluster, Workload workload) {
    return GroupWorkload.computeOperationsPerSecond(cluster, workload);
  }

  static List<Part> proposeLayout(ClusterState cluster, Workload workload, Margins margins) {
    RoundContext.Times times = new RoundContext.Times(0, 0, workload.durationSeconds());
    LayoutProposal proposal =
        new LayoutProposal(
            new RoundContext(
                cluster, workload, new MoveHistories(SearchMemory.EMPTY, 0), times, margins));
    proposal.round.groups.forEach(proposal::proposeRanges);
    return proposal.parts;
  }

  private void proposeRanges(GroupWorkload group) {
    GroupState state = group.state();
    List<Span> remainder = state.spans();
    if (group.traffic().isSignificant()) {
      Placement best = round.createOptions(group).findBestForWhole().target();
      for (Fragmenter.Part part :
          new Fragmenter(round.cluster, round.getSearch(state), round.histories.census)
              .findParts(state, group.observations(), best)) {
        proposePlacement(selectPart(group, part.spans()));
        remainder = SpanSets.subtract(remainder, part.spans());
      }
    }
    proposePlacement(selectPart(group, remainder));
  }

  private void proposePlacement(GroupWorkload group) {
    GroupOptions options = round.createOptions(group);
    Placement current = options.getCurrent();
    PlacementConstraint constraint = round.getConstraint(group.state());
    if (!constraint.equals(PlacementConstraint.NONE) && !constraint.isSatisfiedBy(current)) {
      addPart(
          group,
          round
              .getSearch(group.state())
              .findCompliant(current, options.getDemand())
              .orElse(current));
      return;
    }
    MoveOption whole = options.findBestForWhole();
    Placement target = options.hasEvidence() && whole.gain() > 0 ? whole.target() : current;
    MoveOption option = options.considerPartialCopies(whole);
    if (option.remainingSpans().isEmpty()) {
      addPart(group, target);
    } else {
      addPart(
          selectPart(group, SpanSets.subtract(group.state().spans(), option.remainingSpans())),
          option.target());
      proposePlacement(selectPart(group, option.remainingSpans()));
    }
  }

  private void addPart(GroupWorkload group, Placement target) {
    GroupState state = group.state();
    PlacementSearch search = round.getSearch(state);
    Placement current = state.assignment().toPlacement(round.topology);
    GroupDemand demand = new GroupDemand(group.traffic(), state.sizeBytes(), Map.of());
    parts.add(
        new Part(
            state.id(),
            state.spans(),
            current,
            target,
            (long) search.estimateMigration(current, target, state.sizeBytes()).wideAreaBytes(),
            search.estimateWorkload(current, demand),
            search.estimateWorkload(target, demand)));
  }

  /** Returns {@code spans} of {@code group} as if they had been split off. */
  private GroupWorkload selectPart(GroupWorkload group, List<Span> spans) {
    GroupState state = group.state();
    if (spans.equals(state.spans())) {
      return group;
    }
    List<Observation> observations =
        group.observations().stream()
            .filter(
                observation -> SpanSets.findContaining(spans, observation.access().key()) != null)
            .toList();
    Families families = round.cluster.families();
    Map<Integer, List<Span>> wholeSpans = families.cutByKeySpace(state.spans());
    Map<Family, List<Observation>> partObservations = families.groupByFamily(observations);
    Map<Family, List<Observation>> wholeObservations = families.groupByFamily(group.observations());
    Map<Integer, Long> bytesByKeySpace = new TreeMap<>();
    families
        .cutByKeySpace(spans)
        .forEach(
            (id, partSpans) -> {
              Family family = families.getFamily(id);
              double share =
                  partSpans.equals(wholeSpans.get(id))
                      ? 1
                      : partObservations.getOrDefault(family, List.of()).size()
                          / Math.max(1.0, wholeObservations.getOrDefault(family, List.of()).size());
              bytesByKeySpace.put(
                  id, Math.round(share * state.bytesByKeySpace().getOrDefault(id, 0L)));
            });
    long sizeBytes = bytesByKeySpace.values().stream().mapToLong(Long::longValue).sum();
    return GroupWorkload.of(
        new GroupState(state.id(), spans, state.assignment(), sizeBytes, bytesByKeySpace),
        observations);
  }
}
