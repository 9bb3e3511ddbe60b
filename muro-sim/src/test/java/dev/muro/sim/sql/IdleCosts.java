package dev.muro.sim.sql;

import dev.muro.common.Bytes;
import dev.muro.common.ClusterTopology;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.net.Service;
import dev.muro.simenv.SimulatedNode;
import dev.muro.simenv.Simulation;
import java.time.Duration;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.ToDoubleFunction;

/** The messages of a simulation during an interval, and the real time that its tasks took. */
final class IdleCosts {
  /** The headers of a frame, TLS, TCP and IP. */
  private static final int HEADER_BYTES = 5 + 22 + 32 + 20;

  private record Link(SiteId source, SiteId destination) {}

  private static final class NodeCosts {
    final Set<NodeId> destinations = new HashSet<>();
    long messageCount;
    long receivedCount;
    long taskNanos;
    long maxTaskNanos;
  }

  private final ClusterTopology topology;
  private final double seconds;
  private final Map<NodeId, NodeCosts> nodes = new HashMap<>();
  private final Map<Link, Long> linkBytes = new HashMap<>();
  private final Map<Service, Long> messageCounts = new EnumMap<>(Service.class);

  /** Runs {@code simulation} for {@code duration}. */
  IdleCosts(Simulation simulation, Duration duration) {
    topology = simulation.getTopology();
    seconds = (double) duration.toSeconds();
    simulation.getNetwork().setMessageFilter(this::countMessage);
    for (SimulatedNode node : simulation.getNodes()) {
      NodeCosts costs = getCosts(node.getId());
      node.setTaskRunner(
          task -> {
            long startNanos = System.nanoTime();
            task.run();
            long elapsedNanos = System.nanoTime() - startNanos;
            costs.taskNanos += elapsedNanos;
            costs.maxTaskNanos = Math.max(costs.maxTaskNanos, elapsedNanos);
          });
    }
    simulation.runFor(duration);
  }

  private boolean countMessage(NodeId source, NodeId destination, Service service, Bytes message) {
    getCosts(source).destinations.add(destination);
    getCosts(source).messageCount++;
    getCosts(destination).receivedCount++;
    messageCounts.merge(service, 1L, Long::sum);
    Link link = new Link(topology.getSiteOf(source), topology.getSiteOf(destination));
    if (!link.source().equals(link.destination())) {
      linkBytes.merge(link, (long) HEADER_BYTES + message.length(), Long::sum);
    }
    return false;
  }

  private NodeCosts getCosts(NodeId node) {
    return nodes.computeIfAbsent(node, _ -> new NodeCosts());
  }

  Set<NodeId> getDestinations(NodeId node) {
    return getCosts(node).destinations;
  }

  double getReceivedPerSecond(NodeId node) {
    return getCosts(node).receivedCount / seconds;
  }

  double getMeanMessagesPerSecond() {
    return nodes.values().stream().mapToLong(costs -> costs.messageCount).average().orElseThrow()
        / seconds;
  }

  double getMaxLinkBytesPerSecond() {
    return Collections.max(linkBytes.values()) / seconds;
  }

  String formatReport() {
    return String.join(
        "\n",
        "Busiest link, bytes/s: " + getMaxLinkBytesPerSecond(),
        "Messages in all: " + messageCounts,
        formatDistribution("Messages/s", costs -> costs.messageCount / seconds),
        formatDistribution("Destinations", costs -> costs.destinations.size()),
        formatDistribution("Tasks, % of a core", costs -> costs.taskNanos / 1e7 / seconds),
        formatDistribution("Longest task, ms", costs -> costs.maxTaskNanos / 1e6));
  }

  private String formatDistribution(String name, ToDoubleFunction<NodeCosts> measure) {
    double[] values = nodes.values().stream().mapToDouble(measure).sorted().toArray();
    return "%s: median node %.1f, maximum %.1f, first node %.1f"
        .formatted(
            name,
            values[values.length / 2],
            values[values.length - 1],
            measure.applyAsDouble(getCosts(topology.getNodeIds().getFirst())));
  }
}
