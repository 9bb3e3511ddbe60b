package dev.muro.net;

import dev.muro.common.Bytes;
import dev.muro.common.Codec;
import dev.muro.common.Environment;
import dev.muro.common.NodeId;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Routes around a failed link. While a peer is unreachable, this node probes it through other
 * nodes, and sends through the first that gets an answer. Without that, a gateway that reaches a
 * group's majority but not its leader could serve nothing. A route has one relay at most.
 */
public final class RelayingTransport implements Transport {
  private static final Logger LOG = LoggerFactory.getLogger(RelayingTransport.class);
  private static final Codec<Envelope> CODEC = Codec.of(Envelope.class);
  private static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long ROUTE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);
  private static final int MAX_RELAYED_BYTES = MAX_MESSAGE_BYTES - 64;

  /** A message from {@code source} to {@code destination}, on either leg of its route. */
  record Envelope(NodeId source, NodeId destination, Content content) {}

  sealed interface Content {}

  record Probe() implements Content {}

  record ProbeAnswer() implements Content {}

  record Payload(Service service, Bytes message) implements Content {}

  private record Route(NodeId relay, long answeredAtNanos) {}

  private final Environment environment;
  private final Transport direct;
  private final Map<Service, Handler> handlers = new ConcurrentHashMap<>();

  /** Written only on the node loop. */
  private final Map<NodeId, Route> routes = new ConcurrentHashMap<>();

  /** As of the last round of probes. A peer that is merely reconnecting gets one round's time. */
  private Set<NodeId> unreachablePeers = Set.of();

  /** Takes {@link Service#RELAY} of {@code direct}, and probes until the node loop stops. */
  public RelayingTransport(Environment environment, Transport direct) {
    this.environment = environment;
    this.direct = direct;
    direct.register(Service.RELAY, this::handleEnvelope);
    environment.loop().schedule(PROBE_INTERVAL_NANOS, this::probeRoutes);
  }

  @Override
  public void register(Service service, Handler handler) {
    handlers.put(service, handler);
    direct.register(service, handler);
  }

  @Override
  public void send(NodeId destination, Service service, TrafficClass trafficClass, Bytes message) {
    Route route = routes.get(destination);
    if (route == null || message.length() > MAX_RELAYED_BYTES) {
      direct.send(destination, service, trafficClass, message);
    } else {
      sendThrough(route.relay(), destination, trafficClass, new Payload(service, message));
    }
  }

  /** A peer with a route counts as reachable. Its round trip remains that of the direct link. */
  @Override
  public List<LinkStatistics> getLinkStatistics() {
    List<LinkStatistics> links = direct.getLinkStatistics();
    return routes.isEmpty() ? links : links.stream().map(this::includeRoute).toList();
  }

  private LinkStatistics includeRoute(LinkStatistics link) {
    boolean reachable = link.reachable() || routes.containsKey(link.peer());
    return new LinkStatistics(link.peer(), reachable, link.rttNanos(), link.bytesSent());
  }

  private void probeRoutes() {
    environment.loop().schedule(PROBE_INTERVAL_NANOS, this::probeRoutes);
    Map<Boolean, List<NodeId>> peers =
        direct.getLinkStatistics().stream()
            .collect(
                Collectors.partitioningBy(
                    LinkStatistics::reachable,
                    Collectors.mapping(LinkStatistics::peer, Collectors.toList())));
    List<NodeId> relays = peers.getOrDefault(true, List.of());
    List<NodeId> unreachable = peers.getOrDefault(false, List.of());
    long nowNanos = environment.clock().getMonotonicNanos();
    relays.forEach(routes::remove);
    routes.values().removeIf(route -> nowNanos - route.answeredAtNanos() > ROUTE_TIMEOUT_NANOS);
    for (NodeId peer : unreachable) {
      Route route = routes.get(peer);
      if (route != null) {
        sendThrough(route.relay(), peer, TrafficClass.CONTROL, new Probe());
      } else if (unreachablePeers.contains(peer) && !relays.isEmpty()) {
        NodeId candidate = relays.get(environment.random().nextInt(relays.size()));
        sendThrough(candidate, peer, TrafficClass.CONTROL, new Probe());
      }
    }
    unreachablePeers = Set.copyOf(unreachable);
  }

  private void sendThrough(NodeId relay, NodeId destination, TrafficClass type, Content content) {
    Bytes envelope = CODEC.encode(new Envelope(environment.nodeId(), destination, content));
    direct.send(relay, Service.RELAY, type, envelope);
  }

  private void handleEnvelope(NodeId sender, TrafficClass trafficClass, Bytes encoded) {
    Envelope envelope = CODEC.decode(encoded);
    if (!envelope.destination().equals(environment.nodeId())) {
      direct.send(envelope.destination(), Service.RELAY, trafficClass, encoded);
      return;
    }
    switch (envelope.content()) {
      case Probe _ -> sendThrough(sender, envelope.source(), trafficClass, new ProbeAnswer());
      case ProbeAnswer _ -> recordRoute(envelope.source(), sender);
      case Payload(Service service, Bytes message) -> {
        Handler handler = handlers.get(service);
        if (handler != null) {
          handler.handleMessage(envelope.source(), trafficClass, message);
        }
      }
    }
  }

  /** Keeps an existing route, since each change can reorder messages. */
  private void recordRoute(NodeId peer, NodeId relay) {
    Route previous = routes.get(peer);
    if (unreachablePeers.contains(peer) && (previous == null || previous.relay().equals(relay))) {
      routes.put(peer, new Route(relay, environment.clock().getMonotonicNanos()));
      if (previous == null) {
        LOG.info("Peer {} is reachable through {}", peer, relay);
      }
    }
  }

  @Override
  public DirectCalls getDirectCalls() {
    return direct.getDirectCalls();
  }
}
