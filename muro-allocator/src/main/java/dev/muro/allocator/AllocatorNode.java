package dev.muro.allocator;

import dev.muro.allocator.AllocatorMessage.LedGroup;
import dev.muro.allocator.AllocatorMessage.NodeReport;
import dev.muro.allocator.AllocatorMessage.RoundTripUpdate;
import dev.muro.allocator.AllocatorMessage.SiteReport;
import dev.muro.allocator.search.NodeResources;
import dev.muro.allocator.workload.SampleReservoir;
import dev.muro.allocator.workload.SampleWindow;
import dev.muro.allocator.workload.WorkloadSampler;
import dev.muro.common.Bytes;
import dev.muro.common.ClusterFeature;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Codec;
import dev.muro.common.Environment;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.cost.CostModel;
import dev.muro.cost.NetworkModel;
import dev.muro.net.Rpc;
import dev.muro.net.Service;
import dev.muro.net.TrafficClass;
import dev.muro.net.Transport;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.GroupRoute;
import dev.muro.txn.api.WorkloadObserver;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The allocator's presence on one node. Every node samples and reports; one node per site is also
 * the {@link SiteAgent}; the leader of the system group also runs the {@link GlobalAllocator}.
 *
 * <p>Construct it, pass {@link #getObserver} to the transaction layer, and then {@link #start} it.
 * It stops with the node loop. The public methods are thread-safe.
 */
public final class AllocatorNode {
  private static final Codec<AllocatorMessage> CODEC = Codec.of(AllocatorMessage.class);
  private static final long REPORT_INTERVAL_NANOS =
      TimeUnit.SECONDS.toNanos(SampleWindow.REPORT_INTERVAL_SECONDS);

  /** Time for the report of an agent's own node to reach it before it forwards the site's. */
  private static final long FORWARD_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** Beyond this, refused requests are mostly retries. */
  private static final double MAX_DEMAND_FACTOR = 4;

  private final Environment environment;
  private final ClusterTopology topology;
  private final Transport transport;
  private final NetworkModel configuredNetwork;
  private final WorkloadSampler sampler;
  private final SiteAgent agent;
  private final StatementReporter statementReporter;
  private volatile @Nullable PlannerAccess planner;
  private final UtilizationMeter utilization = new UtilizationMeter();
  private long reportDueNanos = Long.MAX_VALUE;
  private RoundTripTable roundTrips;
  private volatile CostModel costModel;
  private @Nullable GlobalAllocator global;
  private volatile Set<SiteId> announcedPeakSites = Set.of();

  /** Creates an allocator that assumes default link capacities. */
  public AllocatorNode(Environment environment, ClusterTopology topology, Transport transport) {
    this(environment, topology, transport, NetworkModel.builder(topology.getAllSites()).build());
  }

  /** Creates an allocator with the capacities of {@code configuredNetwork}. */
  public AllocatorNode(
      Environment environment,
      ClusterTopology topology,
      Transport transport,
      NetworkModel configuredNetwork) {
    this.environment = environment;
    this.topology = topology;
    this.transport = transport;
    this.configuredNetwork = configuredNetwork;
    this.costModel = CostModel.of(configuredNetwork);
    this.roundTrips = RoundTripTable.createUnmeasured(topology.getAllSites().size());
    int siteBudget = SampleWindow.computeSiteBudget(topology.getSites().size());
    int siteNodeCount = topology.getNodesOf(topology.getSiteOf(environment.nodeId())).size();
    // A node takes at least twice its share, since clients need not use all nodes of a site.
    int nodeBudget =
        Math.clamp(
            Math.ceilDiv(2 * siteBudget, siteNodeCount),
            SampleWindow.MIN_SITE_SAMPLES_PER_REPORT,
            siteBudget);
    this.sampler =
        new WorkloadSampler(
            nodeBudget, environment.random(), environment.clock()::getMonotonicNanos);
    this.statementReporter = new StatementReporter(environment);
    this.agent =
        new SiteAgent(environment, topology, new SampleReservoir(siteBudget, environment.random()));
  }

  /** Returns the hook through which this node's gateway reports its operations. */
  public WorkloadObserver getObserver() {
    return sampler;
  }

  /** Returns the model with all sites' measured round trips; a new instance when they change. */
  public CostModel getCostModel() {
    return costModel;
  }

  /** Returns the sites whose announced peak is imminent, if this node leads the system group. */
  public Set<SiteId> getAnnouncedPeakSites() {
    return announcedPeakSites;
  }

  /** Lets the allocator see this node's statements, and plan them. Until then it sees only keys. */
  public void attachPlanner(PlannerAccess access) {
    planner = access;
  }

  /** Starts reporting, and allocating whenever this node leads the system group. */
  public AllocatorControl start(AllocatorDependencies dependencies) {
    Rpc<ControlProtocol.Request, ControlProtocol.Response> rpc =
        new Rpc<>(
            environment,
            transport,
            Service.ALLOCATOR_CONTROL,
            Codec.of(ControlProtocol.Request.class),
            Codec.of(ControlProtocol.Response.class));
    rpc.serve(
        (_, request) ->
            global == null
                ? CompletableFuture.completedFuture(new ControlProtocol.Retry())
                : global.handleRequest(request));
    topology.addListener(() -> setRoundTrips(roundTrips));
    transport.register(Service.ALLOCATOR, (source, _, message) -> handleMessage(source, message));
    environment
        .loop()
        .execute(
            () ->
                reportNode(
                    dependencies,
                    new LedGroupReporter(environment.nodeId(), topology, dependencies)));
    return new AllocatorControl(environment, topology, rpc, dependencies);
  }

  private void reportNode(AllocatorDependencies dependencies, LedGroupReporter reporter) {
    long nowNanos = environment.clock().getMonotonicNanos();
    long loopDelayNanos = nowNanos - Math.min(nowNanos, reportDueNanos);
    reportDueNanos = nowNanos + REPORT_INTERVAL_NANOS;
    environment.loop().schedule(REPORT_INTERVAL_NANOS, () -> reportNode(dependencies, reporter));
    environment.loop().schedule(FORWARD_DELAY_NANOS, () -> reportSite(dependencies));
    NodeId self = environment.nodeId();
    PlannerAccess access = planner;
    // Only admitted requests are sampled, but the refused ones need capacity too.
    double demandFactor =
        Math.clamp(
            Math.max(
                environment.controls().admission().getDemandFactor(),
                environment.controls().readAdmission().getDemandFactor()),
            1,
            MAX_DEMAND_FACTOR);
    List<LedGroup> groups = reporter.listLedGroups();
    boolean sendsMeasurements = topology.isActive(ClusterFeature.ALLOCATOR_MEASUREMENTS);
    NodeResources resources =
        utilization.smoothResources(dependencies.resources().get(), loopDelayNanos, demandFactor);
    sendMessage(
        SiteAgent.findAgent(topology, self, transport),
        new NodeReport(
            sampler.drain().stream()
                .map(sample -> sample.multiplyWeight(demandFactor))
                .map(sample -> sendsMeasurements ? sample : sample.withoutLatency())
                .toList(),
            access == null ? List.of() : statementReporter.drainCounts(access.statements()),
            groups,
            sendsMeasurements ? resources : resources.removeAddedFields(),
            roundTrips.hashCode()));
    boolean leadsSystemGroup =
        groups.stream().anyMatch(group -> group.groupId().equals(GroupDescriptor.SYSTEM_GROUP));
    if (leadsSystemGroup) {
      if (global == null) {
        global = new GlobalAllocator(environment, topology, dependencies, transport::isReachable);
      }
      global.tick(costModel, access);
    } else if (global != null) {
      global.stop();
      global = null;
    }
    announcedPeakSites = global == null ? Set.of() : global.listAnnouncedPeakSites();
  }

  private void reportSite(AllocatorDependencies dependencies) {

    GroupRoute systemGroup =
        dependencies.directory().getLayout().findGroup(GroupDescriptor.SYSTEM_GROUP);
    if (systemGroup != null) {
      agent
          .drainReport(transport, roundTrips.hashCode())
          .ifPresent(report -> sendMessage(systemGroup.leader(), report));
    }
  }

  private void handleMessage(NodeId source, Bytes message) {
    switch (CODEC.decode(message)) {
      case NodeReport report -> {
        agent.addReport(source, report);
        updatePeer(source, report.roundTripsHash());
      }
      case SiteReport report -> {
        if (global != null) {
          global.addReport(topology.getSiteOf(source), report);
          int siteIndex = topology.getAllSites().indexOf(topology.getSiteOf(source));
          setRoundTrips(
              roundTrips.updateRow(siteIndex, report.roundTripMicros(), global::isSiteSaturated));
          updatePeer(source, report.roundTripsHash());
        }
      }
      case RoundTripUpdate(RoundTripTable table) -> {
        if (global == null) {
          setRoundTrips(table);
        }
      }
    }
  }

  private void updatePeer(NodeId peer, int peerRoundTripsHash) {
    if (peerRoundTripsHash != roundTrips.hashCode() && !peer.equals(environment.nodeId())) {
      sendMessage(peer, new RoundTripUpdate(roundTrips));
    }
  }

  private void setRoundTrips(RoundTripTable received) {
    RoundTripTable table = received.resize(topology.getAllSites().size());
    if (!table.equals(roundTrips)) {
      roundTrips = table;
      costModel = CostModel.of(table.applyTo(configuredNetwork, topology.getAllSites()));
    }
  }

  private void sendMessage(NodeId destination, AllocatorMessage message) {
    transport.send(destination, Service.ALLOCATOR, TrafficClass.QUERY, CODEC.encode(message));
  }
}
