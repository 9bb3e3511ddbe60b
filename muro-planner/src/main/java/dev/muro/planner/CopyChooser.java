package dev.muro.planner;

import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.ClusterTopology;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.common.Span;
import dev.muro.cost.Cost;
import dev.muro.cost.CostModel;
import dev.muro.cost.Objective;
import dev.muro.exec.plan.StagePlacement;
import dev.muro.exec.schedule.CopySource;
import dev.muro.planner.physical.PlanningEnvironment;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.Layout;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** Prices the copies at which a stage can scan a group. */
final class CopyChooser implements CopySource {
  /**
   * A scan with more core time is priced without delays. They overlap its work, and would
   * concentrate it on the few copies near the gateway.
   */
  private static final double LARGE_SCAN_CPU_SECONDS = 0.05;

  /** A schedule asks for the load of each copy of each group, and that takes time per site. */
  private record ReservedLoads(CostModel model, Map<SiteId, Double> bySite) {}

  private final Supplier<PlanningEnvironment> environments;
  private volatile @Nullable ReservedLoads reservedLoads;

  CopyChooser(Supplier<PlanningEnvironment> environments) {
    this.environments = environments;
  }

  @Override
  public Layout getLayout() {
    return environments.get().layout();
  }

  @Override
  public double getSiteUtilization(NodeId node) {
    return environments.get().getSiteUtilization(node);
  }

  @Override
  public double getReservedLoad(NodeId node) {
    PlanningEnvironment environment = environments.get();
    ReservedLoads cached = reservedLoads;
    if (cached == null || !cached.model().equals(environment.costModel())) {
      cached = new ReservedLoads(environment.costModel(), new ConcurrentHashMap<>());
      reservedLoads = cached;
    }
    return cached
        .bySite()
        .computeIfAbsent(
            environment.topology().getSiteOf(node), _ -> environment.getReservedLoad(node));
  }

  @Override
  public double estimateStoredBytes(TableDescriptor table) {
    return environments.get().statistics().getStatistics(table).storedBytes();
  }

  @Override
  public List<Copy> listCopies(StagePlacement.AtData placement, GroupRoute route, double share) {
    PlanningEnvironment environment = environments.get();
    CostModel model = environment.costModel();
    ClusterTopology topology = environment.topology();
    SiteId gatewaySite = topology.getSiteOf(environment.gateway());
    ToDoubleFunction<NodeId> gatewayDelay =
        node ->
            model.estimateRoundTrip(gatewaySite, topology.getSiteOf(node), 0, 0).responseSeconds();
    List<NodeId> voters = route.descriptor().voters();
    List<NodeId> nodes =
        switch (placement.copies()) {
          case CHEAPEST -> voters;
          case LEADER -> List.of(route.leader());
          case NEAREST ->
              List.of(Collections.min(voters, Comparator.comparingDouble(gatewayDelay)));
        };
    Cost scan =
        model.estimateScan(
            share * placement.scannedRowCount(), share * estimateStoredBytes(placement.table()));
    Map<NodeId, Double> scores = new LinkedHashMap<>();
    for (NodeId node : nodes) {
      SiteId site = topology.getSiteOf(node);
      // A follower serves a fresh timestamp only after it has asked its leader to close it.
      Cost closing =
          node.equals(route.leader())
              ? Cost.ZERO
              : model.estimateRoundTrip(site, topology.getSiteOf(route.leader()), 0, 0);
      Cost transfer =
          model.estimateRoundTrip(gatewaySite, site, 0, share * placement.outputBytes());
      Cost idleTrip = model.estimateRoundTrip(gatewaySite, site, 0, 0);
      double delayScore = Objective.ANALYTIC.computeScore(closing.then(idleTrip));
      double score = Objective.ANALYTIC.computeScore(closing.then(scan).then(transfer));
      scores.put(
          node, scan.cpuSeconds() > share * LARGE_SCAN_CPU_SECONDS ? score - delayScore : score);
    }
    double bestScore = Collections.min(scores.values());
    List<Copy> copies = new ArrayList<>();
    scores.forEach(
        (node, score) -> copies.add(new Copy(node, bestScore > 0 ? score / bestScore : 1)));
    voters.stream()
        .filter(node -> !nodes.contains(node))
        .forEach(node -> copies.add(new Copy(node, Copy.STANDBY_COST)));
    return preferCompleteCopies(copies, placement, route, environment.layout());
  }

  /**
   * A node that lacks one of the scanned parts can use no column block, and reads over the network.
   */
  private static List<Copy> preferCompleteCopies(
      List<Copy> copies, StagePlacement.AtData placement, GroupRoute route, Layout layout) {
    Set<NodeId> completeNodes = new HashSet<>(route.descriptor().voters());
    for (Span span : route.descriptor().spans()) {
      Span scanned = span.intersect(StorageKeys.createSpan(placement.keySpaceId()));
      if (scanned != null) {
        for (int part : placement.partKeySpaceIds()) {
          layout
              .partitionSpan(StorageKeys.translateSpan(scanned, part))
              .forEach(segment -> completeNodes.retainAll(segment.route().descriptor().voters()));
        }
      }
    }
    return copies.stream()
        .map(
            copy ->
                completeNodes.isEmpty() || completeNodes.contains(copy.node())
                    ? copy
                    : new Copy(copy.node(), Copy.INCOMPLETE_COST))
        .toList();
  }
}
