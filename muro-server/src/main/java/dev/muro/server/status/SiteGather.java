package dev.muro.server.status;

import dev.muro.common.BytesReader;
import dev.muro.common.BytesWriter;
import dev.muro.common.Codec;
import dev.muro.common.Futures;
import dev.muro.common.NodeId;
import dev.muro.common.NodeInfo;
import dev.muro.common.SiteId;
import dev.muro.net.Rpc;
import dev.muro.net.Service;
import dev.muro.net.TrafficClass;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Sends a request to all nodes through one node of each site, which merges its site's responses. So
 * one request and one response cross each wide-area link. Thread-safe.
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
                ? callNodes(getOwnSite(), envelope.request())
                : handler.apply(envelope.request()));
  }

  /** Returns the merged response of each site, in site order. Blocks. */
  Map<SiteId, R> gatherSites(Q request) {
    List<SiteId> sites =
        peers.topology().getNodes().stream().map(NodeInfo::site).distinct().toList();
    List<CompletableFuture<R>> calls = sites.stream().map(site -> callSite(site, request)).toList();
    Map<SiteId, R> responses = new LinkedHashMap<>();
    for (int index = 0; index < sites.size(); index++) {
      responses.put(sites.get(index), Futures.await(calls.get(index)));
    }
    return responses;
  }

  /**
   * Returns the merged response of {@code site}. If its delegate fails, this node asks the site's
   * nodes.
   */
  CompletableFuture<R> callSite(SiteId site, Q request) {
    List<NodeId> reachable =
        peers.topology().getNodesOf(site).stream().filter(peers.transport()::isReachable).toList();
    if (site.equals(getOwnSite()) || reachable.size() <= 1) {
      return callNodes(site, request);
    }
    NodeId delegate = reachable.get(peers.environment().nodeId().value() % reachable.size());
    return rpc.call(
            delegate,
            new Envelope<>(true, request),
            TrafficClass.QUERY,
            protocol.nodeTimeout().toNanos() + DELEGATION_NANOS)
        .exceptionallyCompose(_ -> callNodes(site, request));
  }

  /** Fails if {@code node} does not answer. */
  CompletableFuture<R> callNode(NodeId node, Q request, TrafficClass trafficClass) {
    return rpc.call(
        node, new Envelope<>(false, request), trafficClass, protocol.nodeTimeout().toNanos());
  }

  private CompletableFuture<R> callNodes(SiteId site, Q request) {
    return Futures.collectAll(
            peers.topology().getNodesOf(site).stream()
                .map(
                    node ->
                        callNode(node, request, TrafficClass.QUERY)
                            .handle((response, _) -> Optional.ofNullable(response)))
                .toList())
        .thenApplyAsync(
            responses ->
                protocol.merger().apply(responses.stream().flatMap(Optional::stream).toList()),
            peers.executor());
  }

  private SiteId getOwnSite() {
    return peers.topology().getSiteOf(peers.environment().nodeId());
  }
}
