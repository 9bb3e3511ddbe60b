package dev.muro.txn.gateway;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Futures;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.common.Span;
import dev.muro.net.TrafficClass;
import dev.muro.replica.Layout;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.protocol.Timeouts;
import dev.muro.txn.routing.KeyOwnership;
import dev.muro.txn.routing.NodeServices;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Lets one node of each site that leads many groups collect their fresh timestamps. */
final class SiteTimestamps {
  /** For fewer groups, the extra hop saves the gateway's loop less than half a millisecond. */
  private static final int MIN_DELEGATED_GROUP_COUNT = 12;

  /** Leaves the gateway's own calls time to fail within the promised 5 s. */
  private static final long TIMEOUT_NANOS = 300 * Timeouts.MILLISECOND;

  private final NodeServices node;
  private final Consumer<Response.FreshTimestamp> timestampListener;

  /** {@code timestampListener} gets each site's highest fresh timestamp. */
  SiteTimestamps(NodeServices node, Consumer<Response.FreshTimestamp> timestampListener) {
    this.node = node;
    this.timestampListener = timestampListener;
  }

  /** Returns the parts of {@code spans} that no site has confirmed. */
  CompletableFuture<List<Span>> confirmSpans(List<Span> spans) {
    return Futures.collectAll(
            partitionByLeaderSite(node, spans).entrySet().stream()
                .map(entry -> confirmSite(entry.getKey(), entry.getValue()))
                .toList())
        .thenApply(SiteTimestamps::flattenSpans);
  }

  /** Returns each group's part of {@code spans}, by the site of its leader. */
  private static Map<SiteId, List<List<Span>>> partitionByLeaderSite(
      NodeServices node, List<Span> spans) {
    Layout layout = node.getLayout();
    Map<SiteId, List<List<Span>>> groupSpansBySite = new TreeMap<>();
    KeyOwnership.partitionSpans(layout, spans)
        .forEach(
            (group, owned) ->
                groupSpansBySite
                    .computeIfAbsent(
                        node.getSiteOf(requireNonNull(layout.findGroup(group)).leader()),
                        _ -> new ArrayList<>())
                    .add(owned));
    return groupSpansBySite;
  }

  private CompletableFuture<List<Span>> confirmSite(SiteId site, List<List<Span>> groupSpans) {
    List<Span> spans = flattenSpans(groupSpans);
    NodeId delegate =
        groupSpans.size() < MIN_DELEGATED_GROUP_COUNT ? null : node.findReachableNeighbor(site);
    if (delegate == null) {
      return CompletableFuture.completedFuture(spans);
    }
    CompletableFuture<List<Span>> unconfirmedSpans = new CompletableFuture<>();
    node.sendRequest(
        delegate,
        new Request.CollectFreshTimestamps(spans),
        TrafficClass.FOREGROUND,
        TIMEOUT_NANOS,
        response -> {
          if (response instanceof Response.FreshTimestamp fresh) {
            timestampListener.accept(fresh);
            unconfirmedSpans.complete(List.of());
          } else {
            unconfirmedSpans.complete(spans);
          }
        });
    return unconfirmedSpans;
  }

  private static List<Span> flattenSpans(List<List<Span>> spanLists) {
    return spanLists.stream().flatMap(List::stream).toList();
  }
}
