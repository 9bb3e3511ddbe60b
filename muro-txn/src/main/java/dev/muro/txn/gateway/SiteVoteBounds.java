package dev.muro.txn.gateway;

import static java.util.Objects.requireNonNull;

import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.net.TrafficClass;
import dev.muro.txn.protocol.GroupGeneration;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.routing.NodeServices;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Serves {@link Request.GetSiteVoteBound}. It asks each node of this site once, for all requests
 * that have arrived meanwhile. Confined to the node loop.
 */
final class SiteVoteBounds {
  /**
   * The interval between collections for each node. It limits them to a tenth of the loop's time.
   */
  private static final long INTERVAL_NANOS_PER_NODE = 200_000;

  /** The late spans change with each outage. */
  private static final int MAX_VARIANT_COUNT = 16;

  private record SiteBound(Response.GroupsVoteBound answer, long digest) {}

  private final NodeServices node;
  private final Map<List<Span>, SharedRound<SiteBound>> roundsByLateSpans = new HashMap<>();

  SiteVoteBounds(NodeServices node) {
    this.node = node;
  }

  CompletableFuture<Response> serveRequest(Request.GetSiteVoteBound request) {
    if (roundsByLateSpans.size() >= MAX_VARIANT_COUNT) {
      roundsByLateSpans.clear();
    }
    return roundsByLateSpans
        .computeIfAbsent(
            request.lateSpans(),
            lateSpans ->
                new SharedRound<>(
                    node,
                    () -> INTERVAL_NANOS_PER_NODE * node.listSiteNodes().size(),
                    () -> askNodes(lateSpans)))
        .joinRound()
        .thenApply(
            site ->
                site.digest() == request.expectedDigest()
                    ? new Response.GroupsVoteBound(site.answer().bound(), null)
                    : site.answer());
  }

  private CompletableFuture<SiteBound> askNodes(List<Span> lateSpans) {
    List<Response.VoteBound> bounds = new ArrayList<>();
    List<GroupGeneration> groups = new ArrayList<>();
    List<CompletableFuture<Void>> calls = new ArrayList<>();
    for (NodeId peer : node.listSiteNodes()) {
      if (!node.isReachable(peer)) {
        continue;
      }
      CompletableFuture<Void> call = new CompletableFuture<>();
      calls.add(call);
      node.sendRequest(
          peer,
          new Request.GetNodeVoteBound(lateSpans),
          TrafficClass.FOREGROUND,
          VoteBoundCollector.DELEGATE_WAIT_NANOS,
          response -> {
            if (response instanceof Response.GroupsVoteBound answer) {
              bounds.add(answer.bound());
              groups.addAll(requireNonNull(answer.groups()));
            }
            call.complete(null);
          });
    }
    return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            _ ->
                new SiteBound(
                    new Response.GroupsVoteBound(
                        Response.VoteBound.combineBounds(List.of(), bounds), groups),
                    GroupGeneration.computeDigest(groups)));
  }
}
