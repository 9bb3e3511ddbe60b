package dev.muro.allocator.search;

import dev.muro.allocator.workload.Workload;
import dev.muro.common.ClusterTopology;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.cost.Demand;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Predicts the nodes' utilization if one site's present mix had another rate: a dry run. */
public final class CapacityPlan {
  /** A node with a smaller share of the busiest node's work for the site is not listed. */
  private static final double MIN_LISTED_SHARE = 0.05;

  /** The question: {@code site} at {@code operationsPerSecond}, without {@code lostSite}. */
  public record Scenario(SiteId site, double operationsPerSecond, @Nullable SiteId lostSite) {}

  /** The predicted share of the cores of {@code node}. Above 1, requests are refused. */
  public record NodeUtilization(NodeId node, double utilization) {
    public boolean fits() {
      return utilization < 1;
    }
  }

  /** The rate of a site at which {@code node} is the first to be saturated. */
  public record Limit(NodeId node, double operationsPerSecond) {}

  /**
   * How far the present rate of {@code site} can rise.
   *
   * @param standbyLimit the same while {@code standby} serves its clients; null with under 3 sites
   */
  public record Headroom(
      SiteId site,
      double operationsPerSecond,
      @Nullable Limit limit,
      @Nullable SiteId standby,
      @Nullable Limit standbyLimit) {}

  private final ClusterState cluster;
  private final Scenario scenario;
  private final List<GroupWorkload> groups;

  /** Where the clients of the lost site reconnect. */
  private final @Nullable SiteId standby;

  private CapacityPlan(ClusterState cluster, List<GroupWorkload> groups, Scenario scenario) {
    this.cluster = cluster;
    this.scenario = scenario;
    this.groups = groups;
    this.standby =
        scenario.lostSite() == null ? null : cluster.findStandbySite(scenario.lostSite());
  }

  /**
   * Returns the nodes that would carry the site's requests, the busiest first. Empty if the site
   * has no traffic whose mix could be scaled.
   */
  public static List<NodeUtilization> predictUtilization(
      ClusterState cluster, Workload workload, CpuCurves curves, Scenario scenario) {
    double presentRate = workload.computeOperationsPerSecond(scenario.site()::equals);
    if (presentRate == 0) {
      return List.of();
    }
    CapacityPlan plan =
        new CapacityPlan(
            cluster, GroupWorkload.attributeMeasuredWorkload(cluster, workload), scenario);
    Map<NodeId, Double> siteCores = plan.sumSiteCores();
    CpuCurves.Model model = curves.fitModel(cluster);
    return plan
        .sumWork(scenario.operationsPerSecond() / presentRate, 1)
        .getCoresByNode()
        .entrySet()
        .stream()
        .filter(entry -> siteCores.containsKey(entry.getKey()))
        .map(
            entry ->
                new NodeUtilization(
                    entry.getKey(), model.predictUtilization(entry.getKey(), entry.getValue())))
        .sorted(Comparator.comparingDouble(NodeUtilization::utilization).reversed())
        .toList();
  }

  /** Returns the headroom of each site that has requests. */
  public static List<Headroom> listHeadrooms(
      ClusterState cluster, Workload workload, CpuCurves curves) {
    List<GroupWorkload> groups = GroupWorkload.attributeMeasuredWorkload(cluster, workload);
    CpuCurves.Model model = curves.fitModel(cluster);
    List<Headroom> headrooms = new ArrayList<>();
    for (SiteId site : cluster.topology().getSites()) {
      double rate = workload.computeOperationsPerSecond(site::equals);
      if (rate > 0 && cluster.isAvailable(site)) {
        CapacityPlan outage = new CapacityPlan(cluster, groups, new Scenario(site, rate, site));
        headrooms.add(
            new Headroom(
                site,
                rate,
                new CapacityPlan(cluster, groups, new Scenario(site, rate, null)).findLimit(model),
                outage.standby,
                cluster.topology().getSites().size() < 3 ? null : outage.findLimit(model)));
      }
    }
    return headrooms;
  }

  /** A node's work is linear in the site's rate, which the scenario has at its present value. */
  private @Nullable Limit findLimit(CpuCurves.Model model) {
    Map<NodeId, NodeWork.Work> siteWork = sumWork(1, 0).getWorkByNode();
    Map<NodeId, NodeWork.Work> otherWork = sumWork(0, 1).getWorkByNode();
    return siteWork.entrySet().stream()
        .filter(entry -> entry.getValue().computeCores(1) > 0)
        .map(
            entry -> {
              NodeId node = entry.getKey();
              int coreCount = cluster.getResources(node).coreCount();
              return new Limit(
                  node,
                  scenario.operationsPerSecond()
                      * entry
                          .getValue()
                          .computeMaxFactor(
                              otherWork.getOrDefault(node, NodeWork.Work.NONE),
                              coreCount,
                              model.computeCapacityCores(node)));
            })
        .min(Comparator.comparingDouble(Limit::operationsPerSecond))
        .orElse(null);
  }

  /** Returns the work for the site's present requests, at the nodes that do much of it. */
  private Map<NodeId, Double> sumSiteCores() {
    Map<NodeId, Double> cores = sumWork(1, 0).getCoresByNode();
    double minCores = MIN_LISTED_SHARE * cores.values().stream().max(Double::compare).orElse(0.0);
    cores.values().removeIf(value -> value <= minCores);
    return cores;
  }

  /** Returns the work if the site's requests and all others are multiplied by these factors. */
  private NodeWork sumWork(double siteFactor, double otherFactor) {
    NodeWork work = new NodeWork(cluster);
    for (GroupWorkload group : groups) {
      List<Demand> demands =
          group.traffic().demands().stream()
              .map(
                  demand ->
                      demand.scaleTo(
                          findServingSite(demand.origin()),
                          demand.origin().equals(scenario.site()) ? siteFactor : otherFactor))
              .toList();
      findSurvivors(group.state().assignment())
          .ifPresent(
              nodes ->
                  work.addGroup(
                      nodes,
                      new Traffic(demands, List.of(), 0, group.traffic().conflictFraction())));
    }
    return work;
  }

  private SiteId findServingSite(SiteId origin) {
    return standby != null && origin.equals(scenario.lostSite()) ? standby : origin;
  }

  /** A lost leader is succeeded by the copy that is nearest to the displaced clients. */
  private Optional<Assignment> findSurvivors(Assignment assignment) {
    ClusterTopology topology = cluster.topology();
    List<NodeId> voters =
        assignment.voters().stream()
            .filter(node -> !topology.getSiteOf(node).equals(scenario.lostSite()))
            .toList();
    SiteId clientSite = findServingSite(topology.getSiteOf(assignment.leader()));
    return voters.stream()
        .min(
            Comparator.comparing((NodeId node) -> !node.equals(assignment.leader()))
                .thenComparingDouble(
                    node ->
                        cluster
                            .costModel()
                            .network()
                            .getRoundTripSeconds(clientSite, topology.getSiteOf(node))))
        .map(leader -> new Assignment(leader, voters, assignment.readLeaseHolders()));
  }
}
