package dev.muro.server.status;

import dev.muro.common.ClusterTopology;
import dev.muro.common.Codec;
import dev.muro.common.Environment;
import dev.muro.common.Futures;
import dev.muro.common.NodeId;
import dev.muro.net.Rpc;
import dev.muro.net.Service;
import dev.muro.net.TrafficClass;
import dev.muro.net.Transport;
import dev.muro.planner.workload.StatementRegistry;
import dev.muro.planner.workload.StatementSummary;
import dev.muro.types.SqlType;
import java.time.Duration;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Defines {@code muro.statements}, which merges the statistics of all nodes by site. */
public final class StatementView {
  /** Bounds a node's response; its other statements account for little time. */
  private static final int MAX_STATEMENTS_PER_NODE = 200;

  private static final long TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

  private final ClusterTopology topology;
  private final Rpc<Request, Response> rpc;

  record Request() {}

  record Response(List<StatementSummary> summaries) {}

  private record Key(String siteName, long fingerprint) {}

  record Row(String siteName, StatementSummary summary) {}

  /** Starts to answer for {@code registry}, on threads of {@code executor}. */
  public StatementView(
      Environment environment,
      ClusterTopology topology,
      Transport transport,
      Executor executor,
      StatementRegistry registry) {
    this.topology = topology;
    this.rpc =
        new Rpc<>(
            environment,
            transport,
            Service.STATEMENTS,
            Codec.of(Request.class),
            Codec.of(Response.class));
    rpc.serve(
        (_, _) -> CompletableFuture.supplyAsync(() -> new Response(summarize(registry)), executor));
  }

  ViewDefinition<Row> defineStatements() {
    return new ViewDefinition<>("statements", this::listRows)
        .addColumn(
            "fingerprint",
            SqlType.TEXT,
            row -> HexFormat.of().toHexDigits(row.summary().fingerprint()))
        .addColumn("site", SqlType.TEXT, Row::siteName)
        .addColumn("query", SqlType.TEXT, row -> row.summary().normalizedText())
        .addColumn("calls", SqlType.INT8, row -> row.summary().executionCount())
        .addColumn("row_count", SqlType.INT8, row -> row.summary().rowCount())
        .addColumn("total_ms", SqlType.FLOAT8, row -> row.summary().elapsedNanos() / 1e6)
        .addColumn(
            "mean_ms",
            SqlType.FLOAT8,
            row -> row.summary().elapsedNanos() / 1e6 / row.summary().executionCount())
        .addColumn(
            "predicted_ms",
            SqlType.FLOAT8,
            row -> row.summary().predicted().responseSeconds() * 1e3)
        .addColumn(
            "mean_wan_bytes",
            SqlType.FLOAT8,
            row ->
                row.summary().measuredCount() == 0
                    ? null
                    : (double) row.summary().wideAreaBytes() / row.summary().measuredCount())
        .addColumn(
            "predicted_wan_bytes",
            SqlType.FLOAT8,
            row -> row.summary().predicted().wideAreaBytes());
  }

  private static List<StatementSummary> summarize(StatementRegistry registry) {
    return registry.listSummaries(MAX_STATEMENTS_PER_NODE).stream()
        .map(StatementSummary::withoutQuery)
        .toList();
  }

  /** Leaves out the nodes that do not answer. */
  private List<Row> listRows() {
    Map<Key, StatementSummary> merged = new LinkedHashMap<>();
    List<NodeId> nodes = topology.getNodeIds();
    List<CompletableFuture<Response>> responses =
        nodes.stream()
            .map(
                node ->
                    rpc.call(node, new Request(), TrafficClass.QUERY, TIMEOUT_NANOS)
                        .exceptionally(_ -> new Response(List.of())))
            .toList();
    for (int index = 0; index < responses.size(); index++) {
      String siteName = topology.getNode(nodes.get(index)).siteName();
      for (StatementSummary summary : Futures.await(responses.get(index)).summaries()) {
        merged.merge(new Key(siteName, summary.fingerprint()), summary, StatementSummary::merge);
      }
    }
    return merged.entrySet().stream()
        .map(entry -> new Row(entry.getKey().siteName(), entry.getValue()))
        .toList();
  }
}
