package dev.muro.server.status;

import static dev.muro.types.SqlType.BOOLEAN;
import static dev.muro.types.SqlType.FLOAT8;
import static dev.muro.types.SqlType.INT4;
import static dev.muro.types.SqlType.INT8;
import static dev.muro.types.SqlType.TEXT;
import static java.util.Objects.requireNonNull;

import dev.muro.common.ClusterTopology;
import dev.muro.common.Futures;
import dev.muro.common.NodeInfo;
import dev.muro.net.LinkStatistics;
import dev.muro.net.TrafficClass;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Defines {@code muro.nodes} and {@code muro.links}, which ask every node, and {@code
 * muro.local_links}, which asks no other.
 */
final class NodeViews {
  private final ClusterTopology topology;
  private final StatusService service;

  record NodeRow(NodeInfo node, Optional<NodeStatus> status) {
    @Nullable Object getValue(Function<NodeStatus, Object> accessor) {
      return status.map(accessor).orElse(null);
    }
  }

  record LinkRow(NodeInfo source, NodeInfo target, LinkStatistics link, TrafficClass type) {}

  NodeViews(ClusterTopology topology, StatusService service) {
    this.topology = topology;
    this.service = service;
  }

  ViewDefinition<NodeRow> defineNodes() {
    return new ViewDefinition<>("nodes", () -> listNodes(topology.getNodes(), false))
        .addColumn("node_name", TEXT, row -> row.node().name())
        .addColumn("site", TEXT, row -> row.node().siteName())
        .addColumn("reachable", BOOLEAN, row -> row.status().isPresent())
        .addColumn("replica_count", INT4, row -> row.getValue(s -> (long) s.replicaCount()))
        .addColumn("leader_count", INT4, row -> row.getValue(s -> (long) s.leaderCount()))
        .addColumn("recovering_count", INT4, row -> row.getValue(s -> (long) s.recoveringCount()))
        .addColumn("blocked_count", INT4, row -> row.getValue(s -> (long) s.blockedCount()))
        .addColumn(
            "disk_space",
            TEXT,
            row -> row.getValue(s -> s.diskSpace().name().toLowerCase(Locale.ROOT)))
        .addColumn("heap_used_bytes", INT8, row -> row.getValue(NodeStatus::heapUsedBytes))
        .addColumn("cpu_seconds", FLOAT8, row -> row.getValue(s -> s.cpuNanos() / 1e9))
        .addColumn(
            "member_state",
            TEXT,
            row ->
                requireNonNull(topology.findMember(row.node().id()))
                    .state()
                    .name()
                    .toLowerCase(Locale.ROOT))
        .addColumn(
            "health", TEXT, row -> row.getValue(s -> s.health().name().toLowerCase(Locale.ROOT)));
  }

  ViewDefinition<LinkRow> defineLinks() {
    return defineLinksOf("links", topology.getNodes());
  }

  ViewDefinition<LinkRow> defineLocalLinks() {
    return defineLinksOf("local_links", List.of(topology.getNode(service.getSelf())));
  }

  private ViewDefinition<LinkRow> defineLinksOf(String name, List<NodeInfo> sources) {
    return new ViewDefinition<>(name, () -> listLinks(sources))
        .addColumn("from_node", TEXT, row -> row.source().name())
        .addColumn("to_node", TEXT, row -> row.target().name())
        .addColumn("from_site", TEXT, row -> row.source().siteName())
        .addColumn("to_site", TEXT, row -> row.target().siteName())
        .addColumn(
            "rtt_ms", FLOAT8, row -> row.link().reachable() ? row.link().rttNanos() / 1e6 : null)
        .addColumn("traffic_class", TEXT, row -> row.type().name().toLowerCase(Locale.ROOT))
        .addColumn("bytes_sent", INT8, row -> row.link().bytesSent().getOrDefault(row.type(), 0L));
  }

  private List<NodeRow> listNodes(List<NodeInfo> nodes, boolean includesLinks) {
    return Futures.await(
        Futures.collectAll(
            nodes.stream()
                .map(
                    node ->
                        service
                            .fetchStatus(node.id(), includesLinks)
                            .thenApply(s -> new NodeRow(node, s)))
                .toList()));
  }

  private List<LinkRow> listLinks(List<NodeInfo> sources) {
    List<LinkRow> rows = new ArrayList<>();
    for (NodeRow row : listNodes(sources, true)) {
      for (LinkStatistics link : row.status().map(NodeStatus::links).orElse(List.of())) {
        for (TrafficClass type : TrafficClass.values()) {
          rows.add(new LinkRow(row.node(), topology.getNode(link.peer()), link, type));
        }
      }
    }
    return rows;
  }
}
