package dev.muro.allocator;

import dev.muro.allocator.AllocatorMessage.LedGroup;
import dev.muro.allocator.AllocatorMessage.NodeReport;
import dev.muro.allocator.AllocatorMessage.SiteReport;
import dev.muro.allocator.search.NodeResources;
import dev.muro.allocator.workload.LoadProfile;
import dev.muro.allocator.workload.OperationSample;
import dev.muro.allocator.workload.SampleReservoir;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Environment;
import dev.muro.common.Futures;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.common.WorkClass;
import dev.muro.net.Transport;
import dev.muro.planner.workload.StatementCount;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Merges the reports of one site's nodes, so that the global allocator hears one report per site.
 * Reports are additive, so two agents in a site during a failover do no harm. Confined to the loop.
 */
final class SiteAgent {
  private static final int PROFILE_INTERVAL_REPORTS = 10;

  private final Environment environment;
  private final ClusterTopology topology;
  private final SampleReservoir reservoir;
  private final Map<NodeId, List<LedGroup>> groupsByNode = new LinkedHashMap<>();
  private final Map<Long, StatementCount> statements = new LinkedHashMap<>();
  private final Map<NodeId, NodeResources> resourcesByNode = new LinkedHashMap<>();

  /** All samples since {@link #profile} was last updated. */
  private List<OperationSample> profileSamples = new ArrayList<>();

  private LoadProfile profile = LoadProfile.EMPTY;
  private @Nullable LoadProfile unreportedProfile;
  private long reportCount;

  SiteAgent(Environment environment, ClusterTopology topology, SampleReservoir reservoir) {
    this.environment = environment;
    this.topology = topology;
    this.reservoir = reservoir;
  }

  /** Returns the agent that {@code self} reports to: the first reachable node of its site. */
  static NodeId findAgent(ClusterTopology topology, NodeId self, Transport transport) {
    return topology.getNodesOf(topology.getSiteOf(self)).stream()
        .filter(transport::isReachable)
        .findFirst()
        .orElseThrow();
  }

  void addReport(NodeId source, NodeReport report) {
    report.samples().forEach(reservoir::add);
    profileSamples.addAll(report.samples());
    for (StatementCount count : report.statements()) {
      statements.merge(
          count.fingerprint(),
          count,
          (old, added) ->
              added.withCounts(
                  old.executionCount() + added.executionCount(),
                  old.rowCount() + added.rowCount()));
    }
    groupsByNode.put(source, report.groups());
    resourcesByNode.put(source, report.resources());
  }

  /** Returns what has arrived since the last call, if any node has reported to this agent. */
  Optional<SiteReport> drainReport(Transport transport, int roundTripsHash) {
    if (groupsByNode.isEmpty()) {
      return Optional.empty();
    }
    SiteReport report =
        new SiteReport(
            reservoir.drain(),
            unreportedProfile,
            List.copyOf(statements.values()),
            groupsByNode.values().stream().flatMap(List::stream).toList(),
            new LinkedHashMap<>(resourcesByNode),
            computeRoundTripMicros(transport),
            roundTripsHash);
    groupsByNode.clear();
    statements.clear();
    resourcesByNode.clear();
    unreportedProfile = null;
    if (++reportCount % PROFILE_INTERVAL_REPORTS == 0) {
      updateProfile();
    }
    return Optional.of(report);
  }

  private void updateProfile() {
    List<OperationSample> samples = profileSamples;
    profileSamples = new ArrayList<>();
    int nodeCount = topology.getNodesOf(topology.getSiteOf(environment.nodeId())).size();
    LoadProfile previous = profile;
    if (samples.isEmpty() || !LoadProfile.isNeeded(nodeCount)) {
      setProfile(LoadProfile.EMPTY);
    } else {
      Futures.logFailure(
          environment
              .loop()
              .offload(WorkClass.BACKGROUND, () -> previous.addSamples(samples, nodeCount))
              .thenAccept(this::setProfile));
    }
  }

  private void setProfile(LoadProfile updated) {
    profile = updated;
    unreportedProfile = updated;
  }

  private List<Integer> computeRoundTripMicros(Transport transport) {
    Map<SiteId, Integer> microsBySite = new LinkedHashMap<>();
    for (NodeId node : topology.getNodeIds()) {
      long rttNanos = transport.getRttNanos(node);
      if (rttNanos > 0 && transport.isReachable(node)) {
        int micros = (int) TimeUnit.NANOSECONDS.toMicros(rttNanos);
        microsBySite.merge(topology.getSiteOf(node), micros, Math::min);
      }
    }
    return topology.getAllSites().stream().map(site -> microsBySite.getOrDefault(site, 0)).toList();
  }
}
