package dev.muro.planner;

import dev.muro.catalog.TableDescriptor;
import dev.muro.common.ClusterTopology;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.cost.Cost;
import dev.muro.cost.CostModel;
import dev.muro.cost.Objective;
import dev.muro.exec.plan.StagePlacement;
import dev.muro.exec.schedule.CopySource;
import dev.muro.planner.physical.PlanningEnvironment;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.Layout;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;

/** Prices the copies at which a stage can scan a group. */
final class CopyChooser implements CopySource {
  private final Supplier<PlanningEnvironment> environments;

  CopyChooser(Supplier<PlanningEnvironment> environments) {
    this.environments = environments;
  }

  @Override
  public Layout getLayout() {
    return environments.get().layout();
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
      scores.put(node, Objective.ANALYTIC.computeScore(closing.then(scan).then(transfer)));
    }
    double bestScore = Collections.min(scores.values());
    return scores.entrySet().stream()
        .map(entry -> new Copy(entry.getKey(), bestScore > 0 ? entry.getValue() / bestScore : 1))
        .toList();
  }
}
