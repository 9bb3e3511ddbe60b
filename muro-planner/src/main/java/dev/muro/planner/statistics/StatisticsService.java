package dev.muro.planner.statistics;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.common.Clock;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Codec;
import dev.muro.common.Environment;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.cost.CostModel;
import dev.muro.net.Rpc;
import dev.muro.net.RpcTimeoutException;
import dev.muro.net.Service;
import dev.muro.net.TrafficClass;
import dev.muro.net.Transport;
import dev.muro.replica.GroupAdmin;
import dev.muro.replica.Layout;
import dev.muro.txn.api.KvClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one node's statistics of tables and of load current. The leader of the system group is the
 * coordinator, and collects them. The first responsive node of each site is its relay and polls the
 * coordinator; the site's other nodes poll the relay. A poll carries load reports up and changes
 * down. Nothing is stored on disk, since all of it can be measured again. Thread-safe.
 */
public final class StatisticsService implements StatisticsSource {
  private static final long POLL_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long REACHABILITY_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();
  private static final long COLLECTION_TIMEOUT_NANOS = Duration.ofMinutes(2).toNanos();

  /** After this many unresponsive relays, a node polls the coordinator itself. */
  private static final int MAX_RELAY_ATTEMPTS = 3;

  /** A collection asks every group for sizes, so with more groups some rounds have none. */
  private static final int GROUPS_PER_ROUND = 100;

  private record PricedLoad(CostModel base, LoadTable load, CostModel measured) {}

  private final Environment environment;
  private final Transport transport;
  private final ClusterTopology topology;
  private final Supplier<Layout> layouts;
  private final Supplier<Catalog> catalogs;
  private final LoadMeter meter;
  private final Rpc<StatisticsMessage, StatisticsMessage> rpc;
  private final StatisticsCache cache = new StatisticsCache();
  private final StatisticsCollector collector;
  private final LinkProber prober;

  /** The reports that have arrived since this node's previous round. */
  private final Map<NodeId, LoadReport> reports = new ConcurrentSkipListMap<>();

  private volatile LoadTable load = LoadTable.EMPTY;
  private volatile @Nullable PricedLoad pricedLoad;
  private volatile Supplier<Set<SiteId>> announcedPeakSites = Set::of;
  private volatile boolean isRelay;
  private long roundCount;

  /**
   * Starts answering other nodes. A request that reads rows blocks a thread of {@code executor}.
   */
  public StatisticsService(
      Environment environment,
      ClusterTopology topology,
      Transport transport,
      Executor executor,
      Supplier<Catalog> catalogs,
      Supplier<Layout> layouts,
      GroupAdmin admin,
      KvClient client,
      LoadMeter meter) {
    this.environment = environment;
    this.topology = topology;
    this.catalogs = catalogs;
    this.layouts = layouts;
    this.meter = meter;
    Codec<StatisticsMessage> codec = Codec.of(StatisticsMessage.class);
    this.transport = transport;
    this.rpc = new Rpc<>(environment, transport, Service.STATISTICS, codec, codec);
    this.collector =
        new StatisticsCollector(
            layouts, admin, environment.clock(), cache, this::callWhileReachable);
    this.prober = new LinkProber(topology, this::timeRoundTrip);
    BlockSketcher sketcher = new BlockSketcher(client.withoutSampling(), environment);
    rpc.serve(
        (source, request) ->
            request instanceof StatisticsMessage.Probe
                ? CompletableFuture.completedFuture(new StatisticsMessage.Probe(Bytes.EMPTY))
                : CompletableFuture.supplyAsync(
                    () -> handleRequest(source, request, sketcher), executor));
  }

  @Override
  public TableStatistics getStatistics(TableDescriptor table) {
    return cache.getStatistics(table);
  }

  /** Rounds down, so that the order in which small tables are filled can't decide a layout. */
  public double getWholeMebibytes(TableDescriptor table) {
    return (double) (cache.getStoredBytes(table) >> 20);
  }

  /** Returns {@code model} with the measured load; the same instance until either changes. */
  @SuppressWarnings("ReferenceEquality") // Both are immutable, and costly to compare.
  public CostModel applyLoad(CostModel model) {
    PricedLoad priced = pricedLoad;
    LoadTable current = load;
    if (priced == null || priced.base().network() != model.network() || priced.load() != current) {
      priced = new PricedLoad(model, current, current.applyTo(model));
      pricedLoad = priced;
    }
    return priced.measured();
  }

  /** Makes the coordinator publish {@code sites} as being at a peak, so that queries spare them. */
  public void setAnnouncedPeakSites(Supplier<Set<SiteId>> sites) {
    announcedPeakSites = sites;
  }

  /** Runs one round of this node's role. Blocks; one thread calls it every few seconds. */
  public void refreshStatistics() {
    List<Long> capacities = isRelay ? prober.getCapacities() : List.of();
    NodeId self = environment.nodeId();
    reports.put(
        self,
        Futures.await(
            CompletableFuture.supplyAsync(
                () -> meter.measureLoad(capacities), environment.loop())));
    Map<NodeId, LoadReport> gathered = new TreeMap<>(reports);
    reports.keySet().removeAll(gathered.keySet());
    NodeId coordinator = getCoordinator();
    List<NodeId> siteNodes = topology.getNodesOf(topology.getSiteOf(self));
    int position = siteNodes.indexOf(self);
    if (self.equals(coordinator)) {
      isRelay = position == 0;
      updateLoad(gathered);
    } else {
      isRelay =
          siteNodes.stream()
              .limit(Math.min(position, MAX_RELAY_ATTEMPTS))
              .noneMatch(relay -> pollNode(relay, gathered));
      if (isRelay) {
        pollNode(coordinator, gathered);
      }
    }
    if (isRelay) {
      prober.probeNextLink(topology.getSiteOf(self));
    }
    int intervalRounds = Math.ceilDiv(layouts.get().getRoutes().size(), GROUPS_PER_ROUND);
    if (self.equals(coordinator) && roundCount++ % intervalRounds == 0) {
      collector.collectStatistics(catalogs.get(), List.of(), load.hasBusySite());
    }
  }

  /**
   * Has the named tables read now, and blocks until this node has their statistics. The other nodes
   * then fetch them at once, through one node of each site.
   */
  public void analyzeTables(List<String> tableNames) {
    StatisticsMessage request =
        new StatisticsMessage.Analyze(catalogs.get(), tableNames, createPoll(Map.of()));
    applyChanges(Futures.await(callWhileReachable(getCoordinator(), request)));

    listSitePeers().forEach(this::announceStatistics);
    topology.getSites().stream()
        .filter(site -> !site.equals(topology.getSiteOf(environment.nodeId())))
        .flatMap(site -> topology.getNodesOf(site).stream().filter(transport::isReachable).limit(1))
        .forEach(this::announceStatistics);
  }

  private List<NodeId> listSitePeers() {
    NodeId self = environment.nodeId();
    return topology.getNodesOf(topology.getSiteOf(self)).stream()
        .filter(node -> !node.equals(self))
        .toList();
  }

  /** A node that misses the announcement gets the statistics with its next poll. */
  private void announceStatistics(NodeId node) {
    rpc.send(node, new StatisticsMessage.Announcement(), TrafficClass.QUERY);
  }

  private CompletableFuture<StatisticsMessage> callWhileReachable(
      NodeId node, StatisticsMessage request) {
    CompletableFuture<StatisticsMessage> response =
        rpc.call(node, request, TrafficClass.QUERY, COLLECTION_TIMEOUT_NANOS).copy();
    environment.loop().execute(() -> failIfUnreachable(node, response));
    return response;
  }

  /** Watches {@code node} on the node loop until {@code response} is done. */
  private void failIfUnreachable(NodeId node, CompletableFuture<?> response) {
    if (!transport.isReachable(node)) {
      response.completeExceptionally(
          new MuroException(
              SqlState.CANNOT_CONNECT_NOW,
              "cannot collect statistics: node "
                  + topology.getNode(node).name()
                  + " is unreachable"));
    } else if (!response.isDone()) {
      environment
          .loop()
          .schedule(REACHABILITY_INTERVAL_NANOS, () -> failIfUnreachable(node, response));
    }
  }

  private NodeId getCoordinator() {
    return layouts.get().locateKey(Span.SYSTEM.start()).leader();
  }

  private StatisticsMessage handleRequest(
      NodeId source, StatisticsMessage request, BlockSketcher sketcher) {
    return switch (request) {
      case StatisticsMessage.Poll poll -> {
        reports.putAll(poll.loads());
        LoadTable current = load;
        yield cache.listChanges(
            poll.versions(), current.version() > poll.loadVersion() ? current : null);
      }
      case StatisticsMessage.Analyze(var catalog, var tableNames, var poll) -> {
        Catalog cached = catalogs.get();
        collector.collectStatistics(
            cached.version() > catalog.version() ? cached : catalog, tableNames, false);
        yield handleRequest(source, poll, sketcher);
      }
      case StatisticsMessage.Sketch sketch -> sketcher.sketchBlocks(sketch);
      case StatisticsMessage.Announcement announcement -> {
        if (pollNode(source, Map.of())
            && !topology.getSiteOf(source).equals(topology.getSiteOf(environment.nodeId()))) {
          listSitePeers().forEach(this::announceStatistics);
        }
        yield announcement;
      }
      default -> throw new IllegalArgumentException("not a request: " + request);
    };
  }

  private StatisticsMessage.Poll createPoll(Map<NodeId, LoadReport> loads) {
    return new StatisticsMessage.Poll(cache.listVersions(), loads, load.version());
  }

  /** Returns whether {@code node} answered. */
  private boolean pollNode(NodeId node, Map<NodeId, LoadReport> loads) {
    try {
      applyChanges(
          Futures.await(rpc.call(node, createPoll(loads), TrafficClass.QUERY, POLL_TIMEOUT_NANOS)));
      return true;
    } catch (RpcTimeoutException _) {
      return false;
    }
  }

  private void applyChanges(StatisticsMessage response) {
    StatisticsMessage.Changes changes = (StatisticsMessage.Changes) response;
    changes.tables().forEach(cache::putTable);
    cache.setSizes(changes.sizes());
    if (changes.load() != null) {
      load = changes.load();
    }
  }

  private void updateLoad(Map<NodeId, LoadReport> gathered) {
    List<LoadTable.Row> rows =
        load.computeRows(
            topology.getAllSites().stream()
                .map(
                    site ->
                        topology.getNodesOf(site).stream()
                            .filter(gathered::containsKey)
                            .map(gathered::get)
                            .toList())
                .toList());
    for (SiteId site : announcedPeakSites.get()) {
      int index = topology.getAllSites().indexOf(site);
      if (index >= 0 && index < rows.size()) {
        rows.set(index, rows.get(index).raiseToPeak());
      }
    }
    if (!rows.equals(load.sites())) {
      load = new LoadTable(Math.max(load.version() + 1, environment.clock().getWallNanos()), rows);
    }
  }

  private long timeRoundTrip(NodeId peer, Bytes padding) {
    Clock clock = environment.clock();
    // Both times are read on the node loop, so that thread scheduling is not measured.
    return Futures.await(
        CompletableFuture.supplyAsync(clock::getMonotonicNanos, environment.loop())
            .thenCompose(
                startNanos ->
                    rpc.call(
                            peer,
                            new StatisticsMessage.Probe(padding),
                            TrafficClass.QUERY,
                            POLL_TIMEOUT_NANOS)
                        .thenApply(_ -> clock.getMonotonicNanos() - startNanos))
            .exceptionally(_ -> 0L));
  }
}
