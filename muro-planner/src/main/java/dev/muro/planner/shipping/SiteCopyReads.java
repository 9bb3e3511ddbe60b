package dev.muro.planner.shipping;

import dev.muro.common.Bytes;
import dev.muro.common.ClusterTopology;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.common.Span;
import dev.muro.cost.Cost;
import dev.muro.cost.CostModel;
import dev.muro.cost.Objective;
import dev.muro.planner.StatementPlan;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.Layout;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import dev.muro.txn.api.WorkloadSample;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Finds the short queries that gain from the copies in the gateway's site. An adaptive snapshot
 * reads at leaders, and takes a round trip for each round of lookups. A fixed one takes two in all:
 * for its timestamp, and for the copies to catch up with it. Thread-safe. See
 * journal/shared-rows.md.
 */
public final class SiteCopyReads {
  /** A query with fewer rounds cannot save a round trip. */
  private static final int MIN_ROUND_COUNT = 3;

  /** One execution in this many measures whether the rounds still leave the site. */
  private static final int MEASUREMENT_INTERVAL = 32;

  /** The weight of the newest measurement in a plan's gain. */
  private static final double SMOOTHING = 0.5;

  /** The mean score that the copies would have saved an execution. */
  private record Gain(double score, int remainingExecutionCount) {}

  private final ClusterTopology topology;
  private final SiteView localSite;
  private final Supplier<Layout> layouts;
  private final Supplier<CostModel> costModels;

  /** Only plans with a gain. A change of the layout replaces them. */
  private final Map<StatementPlan, Gain> gains = Collections.synchronizedMap(new WeakHashMap<>());

  /** Creates the chooser of the gateway {@code self}. */
  public SiteCopyReads(
      ClusterTopology topology,
      NodeId self,
      Supplier<Layout> layouts,
      Supplier<CostModel> costModels) {
    this.topology = topology;
    this.localSite = SiteView.of(topology, self);
    this.layouts = layouts;
    this.costModels = costModels;
  }

  /** Returns whether this execution of {@code plan} should take a fixed snapshot. */
  public boolean prefersCopies(StatementPlan plan) {
    Gain gain =
        hasSeveralRounds(plan)
            ? gains.computeIfPresent(
                plan, (_, old) -> new Gain(old.score(), old.remainingExecutionCount() - 1))
            : null;
    return gain != null && gain.remainingExecutionCount() >= 0;
  }

  /** Makes all copies catch up with {@code snapshot} at once, and not one round after another. */
  public void prepareCopies(StatementPlan plan, KvSnapshot snapshot) {
    // A failure recurs in the reads that need its group.
    var _ = snapshot.read(List.copyOf(mapRemoteGroups(plan).values()));
  }

  /** Returns the adaptive {@code snapshot} of {@code plan}, whose closing updates its gain. */
  public KvSnapshot measureRounds(StatementPlan plan, KvSnapshot snapshot) {
    return hasSeveralRounds(plan) ? new MeasuredSnapshot(plan, snapshot) : snapshot;
  }

  private static boolean hasSeveralRounds(StatementPlan plan) {
    return plan.getPhysicalPlan().accesses().size() >= MIN_ROUND_COUNT;
  }

  /** Returns one read in each group of {@code plan} that the site cannot read freshly by itself. */
  private Map<GroupRoute, ReadRequest> mapRemoteGroups(StatementPlan plan) {
    Layout layout = layouts.get();
    Map<GroupRoute, ReadRequest> reads = new LinkedHashMap<>();
    for (Span span : plan.getReadSpans()) {
      for (Layout.Segment segment : layout.partitionSpan(span)) {
        if (!localSite.servesGroup(segment.route())) {
          reads.putIfAbsent(segment.route(), new ReadRequest.Get(segment.span().start()));
        }
      }
    }
    return reads;
  }

  private Cost estimateRoundTrips(SiteId site, List<GroupRoute> routes) {
    CostModel model = costModels.get();
    return Cost.ofParallel(
        routes.stream()
            .map(route -> model.estimateRoundTrip(site, topology.getSiteOf(route.leader()), 0, 0))
            .toList());
  }

  private void recordExecution(StatementPlan plan, Cost remoteRounds) {
    List<GroupRoute> routes = List.copyOf(mapRemoteGroups(plan).keySet());
    if (!routes.stream().allMatch(localSite::hasCopy)) {
      gains.remove(plan);
      return;
    }
    double score =
        Objective.TRANSACTIONAL.computeScore(remoteRounds)
            - Objective.TRANSACTIONAL.computeScore(
                estimateRoundTrips(localSite.site(), routes).times(2));
    gains.compute(
        plan,
        (_, old) -> {
          double mean = old == null ? score : old.score() + SMOOTHING * (score - old.score());
          // The first measurement may be of unusual parameters, so a second one follows it at once.
          return mean > 0 ? new Gain(mean, old == null ? 0 : MEASUREMENT_INTERVAL - 1) : null;
        });
  }

  /** Prices the rounds of one execution that leave the site. Confined to the session's thread. */
  final class MeasuredSnapshot extends ForwardingSnapshot {
    private final StatementPlan plan;
    private Cost remoteRounds = Cost.ZERO;
    private int remoteRoundCount;

    MeasuredSnapshot(StatementPlan plan, KvSnapshot snapshot) {
      super(snapshot);
      this.plan = plan;
    }

    @Override
    public CompletableFuture<List<ReadResult>> read(List<ReadRequest> requests) {
      addRound(
          localSite,
          requests.stream().map(request -> request.getReadSpan(ReadResult.EMPTY).start()));
      return delegate.read(requests);
    }

    /** Records that the leader of {@code target} has run the query in {@code rounds}. */
    void recordShipment(GroupRoute target, List<WorkloadSample.ReadRound> rounds) {
      addRoundTrips(localSite, List.of(target));
      SiteView targetSite = SiteView.of(topology, target.leader());
      rounds.forEach(
          round ->
              addRound(
                  targetSite,
                  Stream.concat(round.keys().stream(), round.spans().stream().map(Span::start))));
    }

    private void addRound(SiteView reader, Stream<Bytes> keys) {
      addRoundTrips(
          reader,
          keys.map(layouts.get()::locateKey)
              .filter(route -> !reader.servesGroup(route))
              .distinct()
              .toList());
    }

    private void addRoundTrips(SiteView reader, List<GroupRoute> routes) {
      if (!routes.isEmpty()) {
        remoteRounds = remoteRounds.then(estimateRoundTrips(reader.site(), routes));
        remoteRoundCount++;
      }
    }

    @Override
    public boolean confirmsReads() {
      return delegate.confirmsReads();
    }

    @Override
    public void close() {
      super.close();
      if (remoteRoundCount >= MIN_ROUND_COUNT || gains.containsKey(plan)) {
        recordExecution(plan, remoteRounds);
      }
    }
  }
}
