package dev.muro.server.status;

import dev.muro.common.ClusterTopology;
import dev.muro.common.Codec;
import dev.muro.common.Futures;
import dev.muro.common.SiteId;
import dev.muro.net.Service;
import dev.muro.planner.workload.StatementRegistry;
import dev.muro.planner.workload.StatementSummary;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Gathers the statement statistics and the plans of all nodes that answer. Thread-safe; its methods
 * block.
 */
final class StatementService {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  sealed interface Request {
    record ListSummaries(int maxCount) implements Request {}

    record ExplainPlan(long fingerprint) implements Request {}
  }

  record Response(List<StatementSummary> summaries, List<String> planLines) {}

  private final ClusterTopology topology;
  private final StatementRegistry registry;
  private final SiteGather<Request, Response> gather;

  /** Starts to answer for {@code registry}. */
  StatementService(PeerContext peers, StatementRegistry registry) {
    this.topology = peers.topology();
    this.registry = registry;
    gather =
        new SiteGather<>(
            peers,
            new SiteGather.Protocol<>(
                Service.STATEMENTS,
                Codec.of(Request.class),
                Codec.of(Response.class),
                TIMEOUT,
                StatementService::mergeResponses),
            request ->
                CompletableFuture.supplyAsync(() -> handleRequest(request), peers.executor()));
  }

  Gathered<Map<String, List<StatementSummary>>> listStatementsBySite(int maxCountPerNode) {
    return gather.gatherSites(new Request.ListSummaries(maxCountPerNode)).mapValue(this::nameSites);
  }

  private Map<String, List<StatementSummary>> nameSites(Map<SiteId, Response> responses) {
    Map<String, List<StatementSummary>> summaries = new LinkedHashMap<>();
    responses.forEach(
        (site, response) -> summaries.put(topology.getSiteName(site), response.summaries()));
    return summaries;
  }

  List<String> explainStatement(long fingerprint, String siteName) {
    return topology.getNodes().stream()
        .filter(node -> node.siteName().equals(siteName))
        .findFirst()
        .map(
            node ->
                Futures.await(gather.callSite(node.site(), new Request.ExplainPlan(fingerprint)))
                    .value()
                    .planLines())
        .orElse(List.of());
  }

  private Response handleRequest(Request request) {
    return switch (request) {
      case Request.ListSummaries(int maxCount) ->
          new Response(
              registry.listSummaries(maxCount).stream()
                  .map(StatementSummary::withoutQuery)
                  .toList(),
              List.of());
      case Request.ExplainPlan(long fingerprint) ->
          new Response(List.of(), registry.explainLatestPlan(fingerprint));
    };
  }

  private static Response mergeResponses(List<Response> responses) {
    Map<Long, StatementSummary> merged = new LinkedHashMap<>();
    responses.stream()
        .flatMap(response -> response.summaries().stream())
        .forEach(summary -> merged.merge(summary.fingerprint(), summary, StatementSummary::merge));
    return new Response(
        List.copyOf(merged.values()),
        responses.stream()
            .map(Response::planLines)
            .filter(lines -> !lines.isEmpty())
            .findFirst()
            .orElse(List.of()));
  }
}
