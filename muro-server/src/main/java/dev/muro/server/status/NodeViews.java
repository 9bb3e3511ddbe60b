package dev.muro.server.status;

import static dev.muro.types.SqlType.BOOLEAN;
import static dev.muro.types.SqlType.FLOAT8;
import static dev.muro.types.SqlType.INT4;
import static dev.muro.types.SqlType.INT8;
import static dev.muro.types.SqlType.TEXT;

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
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Defines {@code muro.nodes}, {@code muro.sites} and {@code muro.links}, which ask every node, and
 * {@code muro.local_links}, which asks no other.
 */
final class NodeViews {
  private final ClusterTopology topology;
  private final StatusService service;

  record NodeRow(NodeInfo node, Optional<NodeStatus> status) {}

  record LinkRow(NodeInfo source, NodeInfo target, LinkStatistics link, TrafficClass type) {}

  NodeViews(ClusterTopology topology, StatusService service) {
    this.topology = topology;
    this.service = service;
  }

  static ViewDefinition<ClusterOverview.Node> defineNodes(AdminService admin) {
    return new ViewDefinition<>("nodes", () -> admin.fetchOverview().nodes())
        .addColumn("node_name", TEXT, ClusterOverview.Node::name)
        .addColumn("site", TEXT, ClusterOverview.Node::site)
        .addColumn("reachable", BOOLEAN, row -> row.report() != null)
        .addColumn("replica_count", INT4, readStatus(s -> (long) s.replicaCount()))
        .addColumn("leader_count", INT4, readStatus(s -> (long) s.leaderCount()))
        .addColumn("recovering_count", INT4, readStatus(s -> (long) s.recoveringCount()))
        .addColumn("blocked_count", INT4, readStatus(s -> (long) s.blockedCount()))
        .addColumn(
            "disk_space", TEXT, readStatus(s -> s.diskSpace().name().toLowerCase(Locale.ROOT)))
        .addColumn("heap_used_bytes", INT8, readStatus(NodeStatus::heapUsedBytes))
        .addColumn("cpu_seconds", FLOAT8, readStatus(s -> s.cpuNanos() / 1e9))
        .addColumn("member_state", TEXT, row -> row.memberState().name().toLowerCase(Locale.ROOT))
        .addColumn("health", TEXT, readStatus(s -> s.health().name().toLowerCase(Locale.ROOT)))
        .addColumn("warm", BOOLEAN, readStatus(s -> !s.isCold()));
  }

  private static Function<ClusterOverview.Node, @Nullable Object> readStatus(
      Function<NodeStatus, Object> accessor) {
    return node -> node.report() == null ? null : accessor.apply(node.report().status());
  }

  static ViewDefinition<ClusterOverview.Site> defineSites(AdminService admin) {
    return new ViewDefinition<>("sites", () -> admin.fetchOverview().sites())
        .addColumn("site", TEXT, ClusterOverview.Site::name)
        .addColumn("node_count", INT4, site -> (long) site.nodeCount())
        .addColumn("reachable_count", INT4, site -> (long) site.reachableCount())
        .addColumn("reads_per_second", FLOAT8, site -> site.load().readsPerSecond())
        .addColumn("commits_per_second", FLOAT8, site -> site.load().commitsPerSecond())
        .addColumn("read_p99_ms", FLOAT8, site -> site.load().readP99Millis())
        .addColumn("commit_p99_ms", FLOAT8, site -> site.load().commitP99Millis())
        .addColumn("cpu_utilization", FLOAT8, ClusterOverview.Site::cpuUtilization);
  }

  ViewDefinition<LinkRow> defineLinks() {
    return defineLinksOf("links", topology::getNodes);
  }

  ViewDefinition<LinkRow> defineLocalLinks() {
    return defineLinksOf("local_links", () -> List.of(topology.getNode(service.getSelf())));
  }

  private ViewDefinition<LinkRow> defineLinksOf(String name, Supplier<List<NodeInfo>> sources) {
    return new ViewDefinition<>(name, () -> listLinks(sources.get()))
        .addColumn("from_node", TEXT, row -> row.source().name())
        .addColumn("to_node", TEXT, row -> row.target().name())
        .addColumn("from_site", TEXT, row -> row.source().siteName())
        .addColumn("to_site", TEXT, row -> row.target().siteName())
        .addColumn(
            "rtt_ms", FLOAT8, row -> row.link().reachable() ? row.link().rttNanos() / 1e6 : null)
        .addColumn("traffic_class", TEXT, row -> row.type().name().toLowerCase(Locale.ROOT))
        .addColumn("bytes_sent", INT8, row -> row.link().bytesSent().getOrDefault(row.type(), 0L));
  }

  private List<NodeRow> listNodes(List<NodeInfo> nodes) {
    return Futures.await(
        Futures.collectAll(
            nodes.stream()
                .map(
                    node ->
                        service.fetchStatus(node.id(), true).thenApply(s -> new NodeRow(node, s)))
                .toList()));
  }

  private List<LinkRow> listLinks(List<NodeInfo> sources) {
    List<LinkRow> rows = new ArrayList<>();
    for (NodeRow row : listNodes(sources)) {
      for (LinkStatistics link : row.status().map(NodeStatus::links).orElse(List.of())) {
        for (TrafficClass type : TrafficClass.values()) {
          rows.add(new LinkRow(row.node(), topology.getNode(link.peer()), link, type));
        }
      }
    }
    return rows;
  }
}
