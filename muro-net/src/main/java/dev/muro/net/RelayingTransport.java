package dev.muro.net;

import dev.muro.common.Bytes;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Codec;
import dev.muro.common.Environment;
import dev.muro.common.NodeId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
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
 *
 * <p>It also sends occasional messages through {@linkplain SiteForwarding forwarders}.
 */
public final class RelayingTransport implements Transport {
  private static final Logger LOG = LoggerFactory.getLogger(RelayingTransport.class);
  private static final Codec<Envelope> CODEC = Codec.of(Envelope.class);
  private static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long ROUTE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  /** A peer is probed in each of the first rounds of its outage. */
  private static final int EAGER_ROUND_COUNT = 8;

  /** After that, all peers without a route share about this many probes per round. */
  private static final int SHARED_PROBES_PER_ROUND = 8;

  /** A peer that no relay has reached for 30 s is probably down, and is probed every 2 s. */
  private static final int LONG_OUTAGE_ROUND_COUNT = 120;

  private static final int LONG_OUTAGE_INTERVAL_ROUNDS = 8;

  /** Every 16 s for a peer that is no neighbor, whose return its site reports. */
  private static final int REPORTED_OUTAGE_INTERVAL_ROUNDS = 64;

  /** Leaves room for an envelope that names all nodes of a site. */
  private static final int MAX_RELAYED_BYTES = MAX_MESSAGE_BYTES - (16 << 10);

  /** A message from {@code source} to {@code destination}, on either leg of its route. */
  record Envelope(NodeId source, NodeId destination, Content content) {}

  sealed interface Content {}

  /** {@code hasRoute} says that the source already sends through the probe's relay. */
  record Probe(boolean hasRoute) implements Content {}

  record ProbeAnswer() implements Content {}

  record Payload(Service service, Bytes message) implements Content {}

  /** The envelope's destination forwards {@code payload} to {@code receivers} in its site. */
  record Multicast(List<NodeId> receivers, Payload payload) implements Content {}

  /** Sent and answered without a relay, which opens a connection for a busy flow. */
  record ConnectionProbe(boolean isAnswer) implements Content {}

  private record Route(NodeId relay, long answeredAtNanos) {}

  private final Environment environment;
  private final Transport direct;
  private final PeerGrid grid;
  private final SiteForwarding forwarding;
  private final Map<Service, Handler> handlers = new ConcurrentHashMap<>();

  /** Written only on the node loop. */
  private final Map<NodeId, Route> routes = new ConcurrentHashMap<>();

  /**
   * The relays of peers that do not reach this node directly. After a one-way failure, this node
   * can still receive from such a peer, and so take it for reachable. Written only on the node
   * loop.
   */
  private final Map<NodeId, Route> returnRoutes = new ConcurrentHashMap<>();

  /** By unreachable peer, the rounds of its outage. In the first, it may merely be reconnecting. */
  private final Map<NodeId, Long> outageRoundCounts = new HashMap<>();

  /** Takes {@link Service#RELAY} of {@code direct}, and probes until the node loop stops. */
  public RelayingTransport(Environment environment, ClusterTopology topology, Transport direct) {
    this.grid = new PeerGrid(topology, environment.nodeId());
    this.environment = environment;
    this.direct = direct;
    forwarding =
        new SiteForwarding(
            grid,
            environment.clock(),
            direct::isReachable,
            (peer, trafficClass) ->
                sendThrough(peer, peer, trafficClass, new ConnectionProbe(false)));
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
    Route route = routes.getOrDefault(destination, returnRoutes.get(destination));
    NodeId relay = route == null ? null : route.relay();
    // A voter admits the processes of its peers itself, which takes a connection.
    if (relay == null && service != Service.RAFT) {
      relay = forwarding.routeMessage(destination, trafficClass, message.length());
    }
    if (relay == null || message.length() > MAX_RELAYED_BYTES) {
      direct.send(destination, service, trafficClass, message);
    } else {
      sendThrough(relay, destination, trafficClass, new Payload(service, message));
    }
  }

  @Override
  public void sendToAll(
      List<NodeId> destinations, Service service, TrafficClass trafficClass, Bytes message) {
    Map<NodeId, List<NodeId>> receiversByForwarder = new LinkedHashMap<>();
    for (NodeId destination : destinations) {
      NodeId forwarder =
          forwarding.needsForwarder(destination) && message.length() <= MAX_RELAYED_BYTES
              ? forwarding.findForwarder(destination)
              : null;
      if (forwarder == null) {
        send(destination, service, trafficClass, message);
      } else {
        receiversByForwarder.computeIfAbsent(forwarder, _ -> new ArrayList<>()).add(destination);
      }
    }
    Payload payload = new Payload(service, message);
    receiversByForwarder.forEach(
        (forwarder, receivers) ->
            sendThrough(forwarder, forwarder, trafficClass, new Multicast(receivers, payload)));
  }

  /** A peer with a route counts as reachable. */
  @Override
  public boolean isReachable(NodeId node) {
    return direct.isReachable(node) || routes.containsKey(node);
  }

  @Override
  public Set<NodeId> getUnreachablePeers() {
    Set<NodeId> peers = direct.getUnreachablePeers();
    return routes.isEmpty()
        ? peers
        : peers.stream()
            .filter(peer -> !routes.containsKey(peer))
            .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  @Override
  public long findProcessId(NodeId node) {
    return direct.findProcessId(node);
  }

  /** The round trip of a relayed peer remains that of the direct link. */
  @Override
  public long getRttNanos(NodeId node) {
    return direct.getRttNanos(node);
  }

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
    Set<NodeId> unreachable = new LinkedHashSet<>(direct.getUnreachablePeers());
    unreachable.removeIf(peer -> !grid.getTopology().isAdmitted(peer) || isLostToItsSite(peer));
    outageRoundCounts.keySet().retainAll(unreachable);
    routes.keySet().retainAll(unreachable);
    returnRoutes.values().removeIf(route -> isExpired(route) || !direct.isReachable(route.relay()));
    if (unreachable.isEmpty()) {
      return;
    }
    List<NodeId> relays = grid.getNeighbors().stream().filter(direct::isReachable).toList();
    routes.values().removeIf(this::isExpired);
    int sharedIntervalRounds =
        Math.ceilDiv(unreachable.size() - routes.size(), SHARED_PROBES_PER_ROUND);
    for (NodeId peer : unreachable) {
      long roundCount = outageRoundCounts.merge(peer, 1L, Long::sum);
      int longIntervalRounds =
          forwarding.needsForwarder(peer)
              ? REPORTED_OUTAGE_INTERVAL_ROUNDS
              : LONG_OUTAGE_INTERVAL_ROUNDS;
      long intervalRounds =
          Math.max(
              sharedIntervalRounds, roundCount < LONG_OUTAGE_ROUND_COUNT ? 1 : longIntervalRounds);
      Route route = routes.get(peer);
      if (route != null) {
        sendThrough(route.relay(), peer, TrafficClass.CONTROL, new Probe(true));
      } else if (roundCount > 1
          && !relays.isEmpty()
          && (roundCount <= EAGER_ROUND_COUNT
              || (roundCount + peer.value()) % intervalRounds == 0)) {
        probeNewRoute(peer, relays);
      }
    }
  }

  /** The forwarder of such a peer would discard the probes, which all nodes would send it. */
  private boolean isLostToItsSite(NodeId peer) {
    return forwarding.needsForwarder(peer)
        && !routes.containsKey(peer)
        && direct.isReportedUnreachable(peer)
        && forwarding.findForwarder(peer) != null;
  }

  /** A relay in another site would dial {@code peer}, so after a start it is the last resort. */
  private void probeNewRoute(NodeId peer, List<NodeId> relays) {
    NodeId relay = null;
    if (forwarding.needsForwarder(peer)) {
      relay = forwarding.findForwarder(peer);
      if (relay == null && forwarding.isStarting()) {
        return;
      }
    }
    sendThrough(
        relay == null ? relays.get(environment.random().nextInt(relays.size())) : relay,
        peer,
        TrafficClass.CONTROL,
        new Probe(false));
  }

  private boolean isExpired(Route route) {
    return environment.clock().getMonotonicNanos() - route.answeredAtNanos() > ROUTE_TIMEOUT_NANOS;
  }

  private void sendThrough(NodeId relay, NodeId destination, TrafficClass type, Content content) {
    Bytes envelope = CODEC.encode(new Envelope(environment.nodeId(), destination, content));
    direct.send(relay, Service.RELAY, type, envelope);
  }

  private void handleEnvelope(NodeId sender, TrafficClass trafficClass, Bytes encoded) {
    Envelope envelope = CODEC.decode(encoded);
    if (!grid.getTopology().isAdmitted(envelope.source())) {
      return;
    }
    if (!envelope.destination().equals(environment.nodeId())) {
      forwardEnvelope(sender, envelope, trafficClass, encoded);
      return;
    }
    switch (envelope.content()) {
      case Probe(boolean hasRoute) -> {
        if (hasRoute) {
          returnRoutes.put(
              envelope.source(), new Route(sender, environment.clock().getMonotonicNanos()));
        }
        sendThrough(sender, envelope.source(), trafficClass, new ProbeAnswer());
      }
      case ConnectionProbe(boolean isAnswer) -> {
        forwarding.recordConnection(sender, trafficClass);
        if (!isAnswer) {
          sendThrough(sender, sender, trafficClass, new ConnectionProbe(true));
        }
      }
      case Multicast(List<NodeId> receivers, Payload payload) -> {
        for (NodeId receiver : receivers) {
          Envelope copy = new Envelope(envelope.source(), receiver, payload);
          forwardEnvelope(sender, copy, trafficClass, CODEC.encode(copy));
        }
      }
      case ProbeAnswer _ -> recordRoute(envelope.source(), sender);
      case Payload(Service service, Bytes message) -> {
        Handler handler = handlers.get(service);
        if (handler != null) {
          handler.handleMessage(envelope.source(), trafficClass, message);
        }
      }
    }
  }

  /** Only the first relay of a payload may use a route of its own, so no envelope circulates. */
  private void forwardEnvelope(
      NodeId sender, Envelope envelope, TrafficClass trafficClass, Bytes encoded) {
    NodeId destination = envelope.destination();
    Route route = routes.getOrDefault(destination, returnRoutes.get(destination));
    if (route != null
        && sender.equals(envelope.source())
        && envelope.content() instanceof Payload) {
      direct.send(route.relay(), Service.RELAY, trafficClass, encoded);
    } else if (direct.isReachable(destination) || !(envelope.content() instanceof Probe)) {
      // With every probe forwarded, all nodes would keep dialing a node that is down.
      direct.send(destination, Service.RELAY, trafficClass, encoded);
    }
  }

  /** Keeps an existing route, since each change can reorder messages. */
  private void recordRoute(NodeId peer, NodeId relay) {
    Route previous = routes.get(peer);
    if (outageRoundCounts.containsKey(peer)
        && (previous == null || previous.relay().equals(relay))) {
      routes.put(peer, new Route(relay, environment.clock().getMonotonicNanos()));
      if (previous == null) {
        LOG.info("Peer {} is reachable through {}", peer, relay);
        sendThrough(relay, peer, TrafficClass.CONTROL, new Probe(true));
      }
    }
  }

  @Override
  public DirectCalls getDirectCalls() {
    return direct.getDirectCalls();
  }
}
