package dev.muro.allocator.search;

import dev.muro.allocator.workload.KeyAccess;
import dev.muro.allocator.workload.OperationSample;
import dev.muro.allocator.workload.Workload;
import dev.muro.common.Bytes;
import dev.muro.common.ClusterTopology;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.common.Span;
import dev.muro.cost.Cost;
import dev.muro.cost.Placement;
import dev.muro.cost.PlacementCosts;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * One round of {@link AllocationSearch}. For each group without a pending move it tries, in this
 * order: repair, splitting, and a better placement that has passed the payback test.
 */
final class SearchRound {
  /** The most moves that copy data at once, in the whole cluster. */
  private static final int MAX_CONCURRENT_COPY_MOVES = 8;

  /** A placement must lower the score by this fraction, which exceeds round-trip jitter. */
  private static final double MIN_RELATIVE_GAIN = 0.02;

  /** If copying is justified only after this long, a move that copies nothing goes first. */
  private static final double INTERIM_MOVE_SECONDS = 30;

  /** The samples that show whether clients have come back to a site that was unavailable. */
  private static final double RECENT_SECONDS = 3;

  /** A group that is being placed is split if its leader needs more shares of a node than this. */
  private static final double MAX_NEW_LEADER_SHARES = 1.1;

  /** The same for any other group. The difference exceeds the sampling noise. */
  private static final double MAX_LEADER_SHARES = 1.6;

  /** What the pacer allows one copy, on any link. */
  private static final double MAX_COPY_BYTES_PER_SECOND = 60e6;

  private static final Comparator<GroupWorkload> BUSIEST_FIRST =
      Comparator.comparingDouble(group -> -group.traffic().getRequestsPerSecond());

  private final ClusterState cluster;
  private final ClusterTopology topology;
  private final Workload workload;
  private final MoveHistories histories;
  private final double nowSeconds;
  private final double elapsedSeconds;
  private final PlacementSearch search;
  private final Fragmenter fragmenter;
  private final NodeChooser nodeChooser;
  private final Families families;
  private final List<GroupWorkload> groups;
  private final NodeLoads loads;
  private int copyMoveCount;

  SearchRound(
      ClusterState cluster,
      Workload workload,
      MoveHistories histories,
      double nowSeconds,
      double elapsedSeconds) {
    this.cluster = cluster;
    this.topology = cluster.topology();
    this.workload = workload;
    this.histories = histories;
    this.nowSeconds = nowSeconds;
    this.elapsedSeconds = elapsedSeconds;
    List<SiteId> availableSites =
        cluster.costModel().network().getSites().stream().filter(cluster::isAvailable).toList();
    this.search =
        new PlacementSearch(new PlacementCosts(cluster.createOutageCostModel()), availableSites);
    this.families = new Families(cluster.families());
    this.fragmenter = new Fragmenter(cluster, families, search);
    this.groups = attributeWorkload();
    this.loads = new NodeLoads(cluster, groups);
    this.nodeChooser = new NodeChooser(cluster, loads);
  }

  List<Decision> run() {
    List<GroupWorkload> idleGroups = new ArrayList<>();
    for (GroupWorkload group : groups) {
      Action pending = cluster.pendingMoves().get(group.state().id());
      Assignment assignment = group.state().assignment();
      if (pending == null) {
        idleGroups.add(group);
      } else if (pending instanceof Action.Reassign(Assignment target)) {
        copyMoveCount += assignment.voters().containsAll(target.voters()) ? 0 : 1;
      }
    }
    List<Decision> decisions = new ArrayList<>();
    List<GroupWorkload> intactGroups = new ArrayList<>();
    RepairPlanner repairPlanner = new RepairPlanner(cluster, search, nodeChooser);
    // Per copied byte, small and frequently written groups protect the most updates.
    List<GroupWorkload> repairOrder = new ArrayList<>(idleGroups);
    repairOrder.sort(Comparator.comparingDouble(SearchRound::computeBytesPerCommit));
    for (GroupWorkload group : repairOrder) {
      Optional<Assignment> repair = repairPlanner.findRepair(group.state());
      if (repair.isEmpty()) {
        intactGroups.add(group);
      } else if (copyMoveCount < MAX_CONCURRENT_COPY_MOVES) {
        decisions.add(
            reassignGroup(group, repair.get(), Decision.Kind.REPAIR, "a copy's node is dead", 0));
      }
    }
    intactGroups.sort(BUSIEST_FIRST);
    intactGroups.forEach(group -> optimizeGroup(group).ifPresent(decisions::add));
    return decisions;
  }

  private static double computeBytesPerCommit(GroupWorkload group) {
    return group.state().sizeBytes() / (1 + group.traffic().getCommitsPerSecond());
  }

  /** Returns every group with the accesses to its spans. */
  private List<GroupWorkload> attributeWorkload() {
    record OwnedSpan(Span span, List<Observation> observations) {}
    NavigableMap<Bytes, OwnedSpan> spansByStart = new TreeMap<>();
    List<List<Observation>> observationsByGroup = new ArrayList<>();
    for (GroupState group : cluster.groups()) {
      List<Observation> observations = new ArrayList<>();
      observationsByGroup.add(observations);
      group
          .spans()
          .forEach(span -> spansByStart.put(span.start(), new OwnedSpan(span, observations)));
    }
    int sampleIndex = 0;
    for (Workload.Batch batch : workload.batches()) {
      if (!cluster.isAvailable(batch.origin())) {
        // Those clients are gone, or report from another site now.
        continue;
      }
      for (OperationSample sample : batch.samples()) {
        double ratePerSecond = sample.weight() / workload.durationSeconds();
        for (KeyAccess access : sample.accesses()) {
          Map.Entry<Bytes, OwnedSpan> owner = spansByStart.floorEntry(access.key());
          if (owner != null && owner.getValue().span().contains(access.key())) {
            Observation observation =
                new Observation(
                    sampleIndex, batch.origin(), batch.receivedAtSeconds(), ratePerSecond, access);
            owner.getValue().observations().add(observation);
          }
        }
        sampleIndex++;
      }
    }
    return IntStream.range(0, cluster.groups().size())
        .mapToObj(i -> GroupWorkload.of(cluster.groups().get(i), observationsByGroup.get(i)))
        .toList();
  }

  private Optional<Decision> optimizeGroup(GroupWorkload group) {
    GroupState state = group.state();
    if (cluster.policy().paused() || cluster.heldGroups().contains(state.id())) {
      return Optional.empty();
    }
    MoveHistory history = histories.getHistory(state);
    Placement current = state.assignment().toPlacement(topology);
    history.recordUnavailableSites(current, cluster::isAvailable, nowSeconds);
    if (!group.traffic().isSignificant()) {
      history.clearOpportunity();
      return Optional.empty();
    }
    // A group with read leases serves a returning site by another lease.
    if (history.hasRecentOutage() && current.readLeaseSites().isEmpty()) {
      GroupWorkload recent = selectRecentWorkload(group);
      Placement returned = recent.traffic().isSignificant() ? findBest(recent, current) : current;
      if (!returned.leader().equals(current.leader())
          && history.wasUnavailable(returned.leader())) {
        return considerPlacement(recent, history, current, returned, history::isReturnConfirmed);
      }
    }
    Placement best = findBest(group, current);
    // During an outage, displaced clients look like a part of their own, and a split is permanent.
    List<Fragmenter.Part> parts =
        hasUnavailableCopy(current)
            ? List.of()
            : fragmenter.findParts(state, group.observations(), best);
    if (!parts.isEmpty()) {
      return considerSplit(state, history, current, parts);
    }
    Optional<Decision> balancing = considerBalancing(group, history, current, best);
    if (balancing.isPresent()) {
      return balancing;
    }
    if (best.leader().equals(current.leader())) {
      history.recordProvenLeader(current.leader(), elapsedSeconds);
    }
    return considerPlacement(
        group, history, current, best, () -> history.isConfirmed(current, nowSeconds));
  }

  /**
   * Spreads the group's load over the nodes of its sites. A group that has yet to reach its home
   * site is split first, so that each part is copied once, to its own node.
   */
  private Optional<Decision> considerBalancing(
      GroupWorkload group, MoveHistory history, Placement current, Placement best) {
    GroupState state = group.state();
    boolean intact =
        state.assignment().voters().stream().noneMatch(cluster.suspectNodes()::contains);
    boolean staysAtLeader = best.leader().equals(current.leader());
    double shareCount = loads.countLeaderShares(state);
    List<List<Span>> parts =
        intact
                && shareCount > (history.isUnsettled() ? MAX_NEW_LEADER_SHARES : MAX_LEADER_SHARES)
                && best.leader().equals(loads.getHomeSite(state))
                && (staysAtLeader || !history.hasProvenLeader())
            ? LoadSplitter.findParts(group, families, (int) Math.ceil(shareCount))
            : List.of();
    Optional<NodeChooser.Rebalancing> rebalancing =
        staysAtLeader && computeSignificantGain(group, current, best) == 0
            ? nodeChooser.findRebalancing(state, history.isSettling())
            : Optional.empty();
    history.recordImbalance(!parts.isEmpty() || rebalancing.isPresent(), elapsedSeconds);
    if (!history.isImbalanceConfirmed(
        loads.getPresentLoad(state.assignment().leader()) > NodeLoads.URGENT_LOAD)) {
      return Optional.empty();
    }
    if (!parts.isEmpty()) {
      history.recordLoadSplit();
      histories.recordSplit(history, parts);
      String reason =
          String.format(
              Locale.ROOT,
              "spread over %d nodes of %s: at a peak its leader would need %.1f nodes",
              parts.size() + 1,
              topology.getSiteName(best.leader()),
              shareCount);
      return Optional.of(
          new Decision(state.id(), Decision.Kind.SPLIT, new Action.Split(parts), reason, 0));
    }
    if (rebalancing.isEmpty()
        || history.getImbalanceSeconds() < state.sizeBytes() / MAX_COPY_BYTES_PER_SECOND
        || copyMoveCount >= MAX_CONCURRENT_COPY_MOVES) {
      return Optional.empty();
    }
    history.recordRebalancing();
    NodeId busyNode = rebalancing.get().busyNode();
    String reason =
        String.format(
            Locale.ROOT,
            "relieve %s, whose planned load is %.0f%% of its CPU cap",
            topology.getNode(busyNode).name(),
            100 * rebalancing.get().busyLoad());
    return Optional.of(
        reassignGroup(group, rebalancing.get().target(), Decision.Kind.REBALANCE, reason, 0));
  }

  /** A silent node in an available site keeps the group's copies where they are. */
  private Placement findBest(GroupWorkload group, Placement current) {
    boolean hasFailedNode =
        group.state().assignment().voters().stream()
            .filter(cluster.suspectNodes()::contains)
            .anyMatch(node -> cluster.isAvailable(topology.getSiteOf(node)));
    return hasFailedNode
        ? search.findBestWithoutCopying(current, group.traffic())
        : search.findBest(current, group.traffic(), group.state().sizeBytes());
  }

  private GroupWorkload selectRecentWorkload(GroupWorkload group) {
    double rateFactor = Math.max(1, workload.durationSeconds() / RECENT_SECONDS);
    List<Observation> recent =
        group.observations().stream()
            .filter(observation -> nowSeconds - observation.receivedAtSeconds() < RECENT_SECONDS)
            .map(observation -> observation.multiplyRate(rateFactor))
            .toList();
    return GroupWorkload.of(group.state(), recent);
  }

  private Optional<Decision> considerSplit(
      GroupState group, MoveHistory history, Placement current, List<Fragmenter.Part> parts) {
    double gain = parts.stream().mapToDouble(Fragmenter.Part::gain).sum();
    Set<MoveHistory.Shape> shapes =
        parts.stream().map(part -> MoveHistory.Shape.of(part.target())).collect(Collectors.toSet());
    history.recordOpportunity(shapes, gain, elapsedSeconds, workload.durationSeconds());
    if (!history.isConfirmed(current, nowSeconds)) {
      return Optional.empty();
    }
    history.clearOpportunity();
    Action split = new Action.Split(parts.stream().map(Fragmenter.Part::spans).toList());
    String reason =
        parts.stream()
            .map(Fragmenter.Part::description)
            .collect(Collectors.joining(", ", "place separately: ", ""));
    return Optional.of(new Decision(group.id(), Decision.Kind.SPLIT, split, reason, gain));
  }

  private Optional<Decision> considerPlacement(
      GroupWorkload group,
      MoveHistory history,
      Placement current,
      Placement best,
      BooleanSupplier isConfirmed) {
    double gain = computeSignificantGain(group, current, best);
    if (gain == 0) {
      history.clearOpportunity();
      return Optional.empty();
    }
    history.recordOpportunity(
        Set.of(MoveHistory.Shape.of(best)), gain, elapsedSeconds, workload.durationSeconds());
    if (!isConfirmed.getAsBoolean()) {
      return Optional.empty();
    }
    Assignment assignment = group.state().assignment();
    List<NodeId> reusableVoters = nodeChooser.listReusableVoters(assignment, best);
    Placement reusable =
        new Assignment(assignment.leader(), reusableVoters, List.of()).toPlacement(topology);
    // Ski rental: copy once the forgone savings equal the price. A gain is expected to last as
    // long again as it has lasted, so it must also have lasted as long as the copy takes.
    Cost migration = search.estimateMigration(reusable, best, group.state().sizeBytes());
    // Replacing an unavailable copy is a repair done early, so only the duration counts.
    double price = isEarlyRepair(current, best) ? 0 : PlacementSearch.computePrice(migration);
    double waitSeconds =
        Math.max(
            (price - history.getForgoneScore()) / gain,
            migration.responseSeconds() - history.getOpportunitySeconds());
    if (waitSeconds <= 0) {
      boolean throttled =
          !reusable.copies().containsAll(best.copies())
              && copyMoveCount >= MAX_CONCURRENT_COPY_MOVES;
      return throttled ? Optional.empty() : moveGroup(group, history, current, best);
    }
    if (waitSeconds > INTERIM_MOVE_SECONDS && reusableVoters.equals(assignment.voters())) {
      return moveGroup(
          group, history, current, search.findBestWithoutCopying(current, group.traffic()));
    }
    return Optional.empty();
  }

  private boolean isEarlyRepair(Placement current, Placement target) {
    return target.copies().size() == current.copies().size()
        && hasUnavailableCopy(current)
        && !hasUnavailableCopy(target);
  }

  private boolean hasUnavailableCopy(Placement placement) {
    return !placement.copies().stream().allMatch(cluster::isAvailable);
  }

  /** Returns the fall of the score from {@code current} to {@code target}, or 0 if negligible. */
  private double computeSignificantGain(GroupWorkload group, Placement current, Placement target) {
    long sizeBytes = group.state().sizeBytes();
    double currentScore = search.computeScore(current, group.traffic(), sizeBytes);
    double gain = currentScore - search.computeScore(target, group.traffic(), sizeBytes);
    return gain >= Math.max(PlacementSearch.MIN_GAIN, MIN_RELATIVE_GAIN * currentScore) ? gain : 0;
  }

  private Optional<Decision> moveGroup(
      GroupWorkload group, MoveHistory history, Placement current, Placement target) {
    double gain = computeSignificantGain(group, current, target);
    Assignment assignment = nodeChooser.assignNodes(group.state(), target).orElse(null);
    if (gain == 0 || assignment == null) {
      return Optional.empty();
    }
    history.recordMove(current, target, nowSeconds);
    String reason = describeMove(group.traffic(), current, target);
    return Optional.of(
        reassignGroup(
            group,
            assignment,
            Decision.Kind.ofReassignment(group.state().assignment(), assignment),
            reason,
            gain));
  }

  private Decision reassignGroup(
      GroupWorkload group, Assignment target, Decision.Kind kind, String reason, double gain) {
    loads.moveLoad(group.state(), group.state().assignment(), target);
    copyMoveCount += kind.copiesData() ? 1 : 0;
    return new Decision(group.state().id(), kind, new Action.Reassign(target), reason, gain);
  }

  private String describeMove(Traffic traffic, Placement current, Placement target) {
    return String.format(
        Locale.ROOT,
        "%s -> %s: %.0f requests/s, %.0f%% from %s, %.0f commits/s",
        describePlacement(current),
        describePlacement(target),
        traffic.getRequestsPerSecond(),
        100 * traffic.getShareOf(target.leader()),
        topology.getSiteName(target.leader()),
        traffic.getCommitsPerSecond());
  }

  private String describePlacement(Placement placement) {
    return String.format(
        Locale.ROOT,
        "leader %s, copies %s, %d read leases",
        topology.getSiteName(placement.leader()),
        placement.copies().stream().map(topology::getSiteName).toList(),
        placement.readLeaseSites().size());
  }
}
