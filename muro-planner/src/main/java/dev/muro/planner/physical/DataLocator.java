package dev.muro.planner.physical;

import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.common.ClusterTopology;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.exec.plan.CopyPreference;
import dev.muro.exec.schedule.NodeLoads;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.Layout;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;

/** Finds the nodes and the bytes that a read touches, in the environment's layout. */
final class DataLocator {
  /** The share of a segment without a quantile, in quantiles. */
  private static final double MIN_SEGMENT_WEIGHT = 0.05;

  private record PartPair(int keySpaceId, int hostKeySpaceId, CopyPreference copies) {}

  private final Map<PartPair, Double> remoteShares = new HashMap<>();
  private final PlanningEnvironment environment;
  private final Estimator estimator;

  DataLocator(PlanningEnvironment environment, Estimator estimator) {
    this.environment = environment;
    this.estimator = estimator;
  }

  /** Returns each node's share of a scan of {@code table} in {@code keySpaceIds}. */
  Map<NodeId, Double> computeScanShares(
      TableDescriptor table, List<Integer> keySpaceIds, CopyPreference copies) {
    return computeShares(table, keySpaceIds, route -> listCopies(route, copies));
  }

  /** Returns the share of the rows of {@code table} in {@code keySpaceId} that each node leads. */
  Map<NodeId, Double> computeLeaderShares(TableDescriptor table, int keySpaceId) {
    return computeShares(table, List.of(keySpaceId), route -> List.of(route.leader()));
  }

  /** The shares of a table that a node stores itself, and that only other sites store. */
  record Locality(double nodeShare, double remoteShare) {}

  /**
   * Returns where each of {@code readers} finds the rows of {@code table} in {@code keySpaceIds}.
   */
  List<Locality> listLocalities(
      TableDescriptor table, List<Integer> keySpaceIds, Collection<NodeId> readers) {
    ClusterTopology topology = environment.topology();
    Map<NodeId, Double> nodeShares = new HashMap<>();
    Map<SiteId, Double> siteShares = new HashMap<>();
    for (int keySpaceId : keySpaceIds) {
      computeGroupShares(table, keySpaceId)
          .forEach(
              (groupId, groupShare) -> {
                double share = groupShare / keySpaceIds.size();
                List<NodeId> voters =
                    Objects.requireNonNull(environment.layout().findGroup(groupId))
                        .descriptor()
                        .voters();
                voters.forEach(node -> nodeShares.merge(node, share, Double::sum));
                voters.stream()
                    .map(topology::getSiteOf)
                    .distinct()
                    .forEach(site -> siteShares.merge(site, share, Double::sum));
              });
    }
    return readers.stream()
        .map(
            node ->
                new Locality(
                    Math.min(1, nodeShares.getOrDefault(node, 0.0)),
                    Math.max(0, 1 - siteShares.getOrDefault(topology.getSiteOf(node), 0.0))))
        .toList();
  }

  /** Returns the longest round trip between a copy that scans {@code keySpaceId} and its leader. */
  double computeLeaderRoundTripSeconds(int keySpaceId, CopyPreference copies) {
    double seconds = 0;
    for (Layout.Segment segment :
        environment.layout().partitionSpan(StorageKeys.createSpan(keySpaceId))) {
      NodeId leader = segment.route().leader();
      for (NodeId node : listCopies(segment.route(), copies)) {
        seconds = Math.max(seconds, node.equals(leader) ? 0 : getRoundTripSeconds(node, leader));
      }
    }
    return seconds;
  }

  private Map<NodeId, Double> computeShares(
      TableDescriptor table,
      List<Integer> keySpaceIds,
      Function<GroupRoute, List<NodeId>> readers) {
    Map<NodeId, Double> shares = new TreeMap<>();
    for (int keySpaceId : keySpaceIds) {
      computeGroupShares(table, keySpaceId)
          .forEach(
              (groupId, share) -> {
                List<NodeId> nodes =
                    readers.apply(Objects.requireNonNull(environment.layout().findGroup(groupId)));
                nodes.forEach(
                    node ->
                        shares.merge(node, share / nodes.size() / keySpaceIds.size(), Double::sum));
              });
    }
    return shares;
  }

  /**
   * Returns the share of rows that a task at {@code hostKeySpaceId} must read from another site.
   */
  double getRemoteShare(
      TableDescriptor table, int keySpaceId, int hostKeySpaceId, CopyPreference copies) {
    return remoteShares.computeIfAbsent(
        new PartPair(keySpaceId, hostKeySpaceId, copies),
        _ -> computeRemoteShare(table, keySpaceId, hostKeySpaceId, copies));
  }

  private double computeRemoteShare(
      TableDescriptor table, int keySpaceId, int hostKeySpaceId, CopyPreference copies) {
    Layout layout = environment.layout();
    List<Bytes> suffixes = estimator.getStatistics(table).suffixQuantiles();
    if (suffixes.isEmpty()) {
      suffixes =
          layout
              .partitionSpan(StorageKeys.createSpan(keySpaceId, StorageKeys.ALL_SUFFIXES))
              .stream()
              .map(segment -> StorageKeys.getSuffix(segment.span().start()))
              .toList();
    }
    double remoteCount = 0;
    for (Bytes suffix : suffixes) {
      List<NodeId> voters =
          layout.locateKey(StorageKeys.createKey(keySpaceId, suffix)).descriptor().voters();
      GroupRoute host = layout.locateKey(StorageKeys.createKey(hostKeySpaceId, suffix));
      if (!voters.equals(host.descriptor().voters())) {
        List<SiteId> sites = voters.stream().map(environment.topology()::getSiteOf).toList();
        List<NodeId> readers = listCopies(host, copies);
        remoteCount +=
            (double)
                    readers.stream()
                        .filter(node -> !sites.contains(environment.topology().getSiteOf(node)))
                        .count()
                / readers.size();
      }
    }
    return remoteCount / suffixes.size();
  }

  /** Returns the node that serves each group of {@code keySpaceIds}; the leader if several do. */
  Map<GroupId, NodeId> listCopiesByGroup(List<Integer> keySpaceIds, CopyPreference copies) {
    Map<GroupId, NodeId> nodes = new TreeMap<>();
    for (int keySpaceId : keySpaceIds) {
      for (Layout.Segment segment :
          environment.layout().partitionSpan(StorageKeys.createSpan(keySpaceId))) {
        List<NodeId> chosen = listCopies(segment.route(), copies);
        nodes.put(
            segment.route().getGroupId(),
            chosen.size() == 1 ? chosen.getFirst() : segment.route().leader());
      }
    }
    return nodes;
  }

  private Map<GroupId, Double> computeGroupShares(TableDescriptor table, int keySpaceId) {
    List<Layout.Segment> segments =
        environment
            .layout()
            .partitionSpan(StorageKeys.createSpan(keySpaceId, StorageKeys.ALL_SUFFIXES));
    List<Bytes> quantiles = estimator.getStatistics(table).suffixQuantiles();
    double totalWeight = quantiles.size() + MIN_SEGMENT_WEIGHT * segments.size();
    Map<GroupId, Double> shares = new TreeMap<>();
    int position = 0;
    for (Layout.Segment segment : segments) {
      Bytes end = StorageKeys.getSuffix(segment.span().end());
      int start = position;
      while (position < quantiles.size() && quantiles.get(position).compareTo(end) < 0) {
        position++;
      }
      shares.merge(
          segment.route().getGroupId(),
          (position - start + MIN_SEGMENT_WEIGHT) / totalWeight,
          Double::sum);
    }
    return shares;
  }

  /** As in a schedule, the other copies replace those that are busy. */
  private List<NodeId> listCopies(GroupRoute route, CopyPreference copies) {
    List<NodeId> voters = route.descriptor().voters();
    List<NodeId> idleNodes =
        NodeLoads.removeBusyNodes(
            voters,
            node ->
                Math.max(environment.getSiteUtilization(node), environment.getReservedLoad(node)));
    List<NodeId> preferred =
        switch (copies) {
          case LEADER -> List.of(route.leader());
          case CHEAPEST -> idleNodes;
          case NEAREST ->
              List.of(
                  Collections.min(
                      voters,
                      Comparator.comparingDouble(
                          node -> getRoundTripSeconds(environment.gateway(), node))));
        };
    return idleNodes.containsAll(preferred) ? preferred : idleNodes;
  }

  private double getRoundTripSeconds(NodeId source, NodeId destination) {
    ClusterTopology topology = environment.topology();
    return environment
        .costModel()
        .network()
        .getRoundTripSeconds(topology.getSiteOf(source), topology.getSiteOf(destination));
  }
}
