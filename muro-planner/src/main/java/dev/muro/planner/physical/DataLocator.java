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
import java.util.TreeMap;
import java.util.function.Function;

/** Finds the nodes and the bytes that a read touches, in the environment's layout. */
final class DataLocator {
  /** The share of a segment without a quantile, in quantiles. */
  private static final double MIN_SEGMENT_WEIGHT = 0.05;

  private record PartPair(int keySpaceId, int hostKeySpaceId, CopyPreference copies) {}

  private record GroupShare(GroupRoute route, double share) {
    GroupShare add(GroupShare other) {
      return new GroupShare(route, share + other.share);
    }
  }

  private record CopyKey(GroupId groupId, CopyPreference copies) {}

  private record ScanKey(int keySpaceId, CopyPreference copies) {}

  // A search asks for each of these many times, and each takes time per group or site.
  private final Map<PartPair, Double> remoteShares = new HashMap<>();
  private final Map<List<Integer>, List<GroupShare>> groupSharesByKeySpaces = new HashMap<>();
  private final Map<CopyKey, List<NodeId>> copiesByGroup = new HashMap<>();
  private final Map<ScanKey, Double> leaderRoundTripSeconds = new HashMap<>();
  private final Map<SiteId, Double> loadsBySite = new HashMap<>();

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
    for (GroupShare group : getGroupShares(table, keySpaceIds)) {
      List<NodeId> voters = group.route().descriptor().voters();
      voters.forEach(node -> nodeShares.merge(node, group.share(), Double::sum));
      voters.stream()
          .map(topology::getSiteOf)
          .distinct()
          .forEach(site -> siteShares.merge(site, group.share(), Double::sum));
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
    return leaderRoundTripSeconds.computeIfAbsent(
        new ScanKey(keySpaceId, copies), _ -> findLongestRoundTripSeconds(keySpaceId, copies));
  }

  private double findLongestRoundTripSeconds(int keySpaceId, CopyPreference copies) {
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
    for (GroupShare group : getGroupShares(table, keySpaceIds)) {
      List<NodeId> nodes = readers.apply(group.route());
      nodes.forEach(node -> shares.merge(node, group.share() / nodes.size(), Double::sum));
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

  /**
   * Returns each group's share of the rows of {@code table} in {@code keySpaceIds}, in the order of
   * the groups' identifiers. The slices of a table have mostly the same groups.
   */
  private List<GroupShare> getGroupShares(TableDescriptor table, List<Integer> keySpaceIds) {
    return groupSharesByKeySpaces.computeIfAbsent(
        keySpaceIds,
        _ -> {
          Map<GroupId, GroupShare> shares = new HashMap<>();
          for (int keySpaceId : keySpaceIds) {
            addGroupShares(table, keySpaceId, 1.0 / keySpaceIds.size(), shares);
          }
          return shares.values().stream()
              .sorted(Comparator.comparing(share -> share.route().getGroupId()))
              .toList();
        });
  }

  private void addGroupShares(
      TableDescriptor table, int keySpaceId, double weight, Map<GroupId, GroupShare> shares) {
    List<Layout.Segment> segments =
        environment
            .layout()
            .partitionSpan(StorageKeys.createSpan(keySpaceId, StorageKeys.ALL_SUFFIXES));
    List<Bytes> quantiles = estimator.getStatistics(table).suffixQuantiles();
    double totalWeight = quantiles.size() + MIN_SEGMENT_WEIGHT * segments.size();
    int position = 0;
    for (Layout.Segment segment : segments) {
      Bytes end = StorageKeys.getSuffix(segment.span().end());
      int start = position;
      while (position < quantiles.size() && quantiles.get(position).compareTo(end) < 0) {
        position++;
      }
      shares.merge(
          segment.route().getGroupId(),
          new GroupShare(
              segment.route(), weight * (position - start + MIN_SEGMENT_WEIGHT) / totalWeight),
          GroupShare::add);
    }
  }

  private List<NodeId> listCopies(GroupRoute route, CopyPreference copies) {
    return copiesByGroup.computeIfAbsent(
        new CopyKey(route.getGroupId(), copies), _ -> chooseCopies(route, copies));
  }

  private double getSiteLoad(NodeId node) {
    return loadsBySite.computeIfAbsent(
        environment.topology().getSiteOf(node),
        _ -> Math.max(environment.getSiteUtilization(node), environment.getReservedLoad(node)));
  }

  /** As in a schedule, the other copies replace those that are busy. */
  private List<NodeId> chooseCopies(GroupRoute route, CopyPreference copies) {
    List<NodeId> voters = route.descriptor().voters();
    List<NodeId> idleNodes = NodeLoads.removeBusyNodes(voters, this::getSiteLoad);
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
