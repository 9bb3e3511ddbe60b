package dev.muro.planner.physical;

import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.cost.Cost;
import dev.muro.cost.CostModel;
import dev.muro.cost.Flow;
import dev.muro.cost.NetworkModel;
import dev.muro.exec.plan.CopyPreference;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Applies the cost model to the sites at which a plan's data and tasks are. */
final class Pricer {
  /** An exchange is priced at this size and scaled, instead of pricing all its flows again. */
  private static final double REFERENCE_BYTES = 1e10;

  /** One operator should use at most this share of the memory that a node's queries share. */
  private static final double MEMORY_SHARE = 0.25;

  private record Route(Footprint source, Footprint destination, boolean isBroadcast) {}

  /**
   * The parts of an exchange's price.
   *
   * @param latency one message over the slowest link
   * @param control the requests and framing of all streams
   */
  private record RoutePrice(Cost latency, Cost control, Cost perByte) {}

  private record DataKey(List<Integer> keySpaceIds, CopyPreference copies) {}

  private record ReaderKey(List<Integer> keySpaceIds, Footprint readers) {}

  private final PlanningEnvironment environment;
  private final DataLocator locator;
  private final SiteId gatewaySite;
  private final Map<Map<NodeId, Double>, Footprint> footprintsByShares = new HashMap<>();
  private final Map<DataKey, Footprint> footprintsByData = new HashMap<>();
  private final Map<Integer, Footprint> leadersByKeySpace = new HashMap<>();
  private final Map<List<Footprint>, Footprint> unions = new HashMap<>();
  private final Map<SiteId, Footprint> footprintsBySite = new HashMap<>();
  private final Map<Integer, Footprint> voterFootprints = new HashMap<>();
  private final Map<Route, RoutePrice> routePrices = new HashMap<>();
  private final Map<ReaderKey, List<DataLocator.Locality>> localities = new HashMap<>();
  private final Footprint gateway;

  Pricer(PlanningEnvironment environment, DataLocator locator) {
    this.environment = environment;
    this.locator = locator;
    this.gatewaySite = environment.topology().getSiteOf(environment.gateway());
    // The session's thread runs the gateway's operators, on one core.
    this.gateway =
        new Footprint(Map.of(environment.gateway(), 1.0), environment.topology(), _ -> 1);
  }

  CostModel getModel() {
    return environment.costModel();
  }

  DataLocator getLocator() {
    return locator;
  }

  Footprint getGateway() {
    return gateway;
  }

  SiteId getGatewaySite() {
    return gatewaySite;
  }

  /** Returns the nodes that read the parts of {@code table} in {@code keySpaceIds}. */
  Footprint locateData(TableDescriptor table, List<Integer> keySpaceIds, CopyPreference copies) {
    return footprintsByData.computeIfAbsent(
        new DataKey(keySpaceIds, copies),
        _ -> internFootprint(locator.computeScanShares(table, keySpaceIds, copies)));
  }

  /** Returns the nodes that lead the part of {@code table} in {@code keySpaceId}. */
  Footprint locateLeaders(TableDescriptor table, int keySpaceId) {
    return leadersByKeySpace.computeIfAbsent(
        keySpaceId, _ -> internFootprint(locator.computeLeaderShares(table, keySpaceId)));
  }

  /** See {@link DataLocator#listLocalities}. */
  List<DataLocator.Locality> listLocalities(
      TableDescriptor table, List<Integer> keySpaceIds, Footprint readers) {
    return localities.computeIfAbsent(
        new ReaderKey(keySpaceIds, readers),
        _ -> locator.listLocalities(table, keySpaceIds, readers.getNodes()));
  }

  /** Returns equal shares for the nodes that store any part of {@code keySpaceId}. */
  Footprint locateVoters(int keySpaceId) {
    return voterFootprints.computeIfAbsent(
        keySpaceId,
        _ ->
            divideEvenly(
                environment.layout().partitionSpan(StorageKeys.createSpan(keySpaceId)).stream()
                    .flatMap(segment -> segment.route().descriptor().voters().stream())
                    .distinct()
                    .toList()));
  }

  /** A site whose nodes were all removed runs its stages at the gateway. */
  Footprint locateSite(SiteId site) {
    List<NodeId> nodes = environment.topology().getNodesOf(site);
    return footprintsBySite.computeIfAbsent(
        site, _ -> divideEvenly(nodes.isEmpty() ? List.of(environment.gateway()) : nodes));
  }

  /** Returns equal shares for all nodes of both footprints. */
  Footprint unite(Footprint first, Footprint second) {
    return unions.computeIfAbsent(
        List.of(first, second),
        _ ->
            divideEvenly(
                Stream.concat(first.getNodes().stream(), second.getNodes().stream())
                    .distinct()
                    .toList()));
  }

  /** Prices one message from {@code source} to the farthest node of {@code destination}. */
  Cost priceLatency(Footprint source, Footprint destination) {
    return getRoutePrice(new Route(source, destination, false)).latency();
  }

  /**
   * Prices a stage at {@code source} that sends {@code bytes} in all, without its latency. Of a
   * broadcast, each site of {@code destination} receives all bytes.
   */
  Cost priceStage(Footprint source, Footprint destination, boolean isBroadcast, double bytes) {
    RoutePrice price = getRoutePrice(new Route(source, destination, isBroadcast));
    return price.control().then(price.perByte().times(bytes));
  }

  /** Prices sending {@code bytes} in all, without latency and control. */
  Cost priceBytes(Footprint source, Footprint destination, boolean isBroadcast, double bytes) {
    return getRoutePrice(new Route(source, destination, isBroadcast)).perByte().times(bytes);
  }

  /**
   * Prices {@code roundCount} sequential requests of each reader that move {@code bytes} in all.
   */
  Cost priceReads(Footprint reader, Footprint data, double roundCount, double bytes) {
    return priceLatency(reader, data)
        .times(2 * roundCount)
        .then(priceBytes(data, reader, false, bytes));
  }

  /**
   * Prices holding {@code bytes} in one task, which spills what exceeds the share, and as much
   * other input.
   */
  Cost priceMemory(double bytes) {
    double excessBytes = bytes - environment.memoryBytes() * MEMORY_SHARE;
    return excessBytes > 0 ? getModel().estimateSpill(2 * excessBytes) : Cost.ZERO;
  }

  private Footprint divideEvenly(List<NodeId> nodes) {
    Map<NodeId, Double> shares = new TreeMap<>();
    nodes.forEach(node -> shares.put(node, 1.0 / nodes.size()));
    return internFootprint(shares);
  }

  private Footprint internFootprint(Map<NodeId, Double> shares) {
    NetworkModel network = getModel().network();
    return footprintsByShares.computeIfAbsent(
        shares,
        _ ->
            new Footprint(
                shares,
                environment.topology(),
                site -> network.getProcessors(site).getServiceRate()));
  }

  private RoutePrice getRoutePrice(Route route) {
    return routePrices.computeIfAbsent(route, this::computeRoutePrice);
  }

  private RoutePrice computeRoutePrice(Route route) {
    Footprint source = route.source();
    Footprint destination = route.destination();
    List<Flow> flows = new ArrayList<>();
    double maxRoundTripSeconds = 0;
    double remoteStreamCount = 0;
    for (Map.Entry<SiteId, Double> from : source.getSharesBySite().entrySet()) {
      for (Map.Entry<SiteId, Double> to : destination.getSharesBySite().entrySet()) {
        double share = from.getValue() * (route.isBroadcast() ? 1 : to.getValue());
        flows.add(new Flow(from.getKey(), to.getKey(), REFERENCE_BYTES * share));
        maxRoundTripSeconds =
            Math.max(
                maxRoundTripSeconds,
                getModel().network().getRoundTripSeconds(from.getKey(), to.getKey()));
        if (!from.getKey().equals(to.getKey())) {
          remoteStreamCount +=
              source.getNodeCount(from.getKey())
                  * (route.isBroadcast() ? 1.0 : destination.getNodeCount(to.getKey()));
        }
      }
    }
    int taskCount = source.getNodeCount();
    return new RoutePrice(
        Cost.ofDelay(maxRoundTripSeconds / 2),
        getModel()
            .estimateStageControl(
                taskCount, taskCount - source.getNodeCount(gatewaySite), remoteStreamCount),
        getModel().estimateExchange(flows).times(1 / REFERENCE_BYTES));
  }
}
