package dev.muro.server.status;

import dev.muro.common.BytesReader;
import dev.muro.common.BytesWriter;
import dev.muro.common.Codec;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.NodeId;
import dev.muro.common.NodeInfo;
import dev.muro.common.SiteId;
import dev.muro.common.SqlState;
import dev.muro.net.Rpc;
import dev.muro.net.Service;
import dev.muro.net.TrafficClass;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Sends a request to all nodes through one node of each site, which merges its site's responses. So
 * one request and one response cross each wide-area link. A delegate answers only for its whole
 * site. Otherwise the caller asks the site's nodes, and so knows which are missing. Thread-safe.
 */
final class SiteGather<Q, R> {
  /** What a site's delegate gets beyond the timeout of its nodes, for the round trip to it. */
  private static final long DELEGATION_NANOS = Duration.ofMillis(500).toNanos();

  /**
   * One kind of request.
   *
   * @param merger combines the responses of the nodes that answered, which may be none
   */
  record Protocol<Q, R>(
      Service service,
      Codec<Q> requestCodec,
      Codec<R> responseCodec,
      Duration nodeTimeout,
      Function<List<R>, R> merger) {}

  private record Envelope<Q>(boolean isForWholeSite, Q request) {}

  private record EnvelopeCodec<Q>(Codec<Q> requestCodec) implements Codec<Envelope<Q>> {
    @Override
    public void write(BytesWriter writer, Envelope<Q> envelope) {
      requestCodec.write(writer.writeBoolean(envelope.isForWholeSite()), envelope.request());
    }

    @Override
    public Envelope<Q> read(BytesReader reader) {
      return new Envelope<>(reader.readBoolean(), requestCodec.read(reader));
    }
  }

  private final PeerContext peers;
  private final Protocol<Q, R> protocol;
  private final Rpc<Envelope<Q>, R> rpc;

  /**
   * Starts to answer with {@code handler}, which is called on the node loop. Responses are merged
   * on the executor of {@code peers}.
   */
  SiteGather(
      PeerContext peers, Protocol<Q, R> protocol, Function<Q, CompletableFuture<R>> handler) {
    this.peers = peers;
    this.protocol = protocol;
    rpc =
        new Rpc<>(
            peers.environment(),
            peers.transport(),
            protocol.service(),
            new EnvelopeCodec<>(protocol.requestCodec()),
            protocol.responseCodec());
    rpc.serve(
        (_, envelope) ->
            envelope.isForWholeSite()
                ? callNodes(getOwnSite(), envelope.request()).thenApply(this::requireAllNodes)
                : handler.apply(envelope.request()));
  }

  private R requireAllNodes(Gathered<R> response) {
    if (!response.missingNodeNames().isEmpty()) {
      throw new MuroException(
          SqlState.CANNOT_CONNECT_NOW, "nodes " + response.missingNodeNames() + " did not answer");
    }
    return response.value();
  }

  /** Returns the merged response of each site, in site order. Blocks. */
  Gathered<Map<SiteId, R>> gatherSites(Q request) {
    List<SiteId> sites =
        peers.topology().getNodes().stream().map(NodeInfo::site).distinct().toList();
    List<CompletableFuture<Gathered<R>>> calls =
        sites.stream().map(site -> callSite(site, request)).toList();
    Map<SiteId, R> responses = new LinkedHashMap<>();
    List<String> missingNodeNames = new ArrayList<>();
    for (int index = 0; index < sites.size(); index++) {
      Gathered<R> response = Futures.await(calls.get(index));
      responses.put(sites.get(index), response.value());
      missingNodeNames.addAll(response.missingNodeNames());
    }
    return new Gathered<>(responses, missingNodeNames);
  }

  /**
   * Returns the merged response of {@code site}. If its delegate fails, this node asks the site's
   * nodes.
   */
  CompletableFuture<Gathered<R>> callSite(SiteId site, Q request) {
    List<NodeId> nodes = peers.topology().getNodesOf(site);
    if (site.equals(getOwnSite())
        || nodes.size() <= 1
        || !nodes.stream().allMatch(peers.transport()::isReachable)) {
      return callNodes(site, request);
    }
    NodeId delegate = nodes.get(peers.environment().nodeId().value() % nodes.size());
    return rpc.call(
            delegate,
            new Envelope<>(true, request),
            TrafficClass.QUERY,
            protocol.nodeTimeout().toNanos() + DELEGATION_NANOS)
        .thenApply(response -> new Gathered<>(response, List.of()))
        .exceptionallyCompose(_ -> callNodes(site, request));
  }

  /** Fails if {@code node} does not answer. */
  CompletableFuture<R> callNode(NodeId node, Q request, TrafficClass trafficClass) {
    return rpc.call(
        node, new Envelope<>(false, request), trafficClass, protocol.nodeTimeout().toNanos());
  }

  private CompletableFuture<Gathered<R>> callNodes(SiteId site, Q request) {
    List<NodeInfo> nodes =
        peers.topology().getNodesOf(site).stream().map(peers.topology()::getNode).toList();
    return Futures.collectAll(
            nodes.stream()
                .map(
                    node ->
                        callNode(node.id(), request, TrafficClass.QUERY)
                            .handle((response, _) -> Optional.ofNullable(response)))
                .toList())
        .thenApplyAsync(
            responses ->
                new Gathered<>(
                    protocol.merger().apply(responses.stream().flatMap(Optional::stream).toList()),
                    IntStream.range(0, nodes.size())
                        .filter(index -> responses.get(index).isEmpty())
                        .mapToObj(index -> nodes.get(index).name())
                        .toList()),
            peers.executor());
  }

  private SiteId getOwnSite() {
    return peers.topology().getSiteOf(peers.environment().nodeId());
  }
}
