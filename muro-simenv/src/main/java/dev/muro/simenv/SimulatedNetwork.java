package dev.muro.simenv;

import dev.muro.common.Bytes;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Invariants;
import dev.muro.common.Member;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.net.LinkStatistics;
import dev.muro.net.Service;
import dev.muro.net.TrafficClass;
import dev.muro.net.Transport;
import java.time.Duration;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/**
 * The links between nodes. Round trips are 20 ms between sites and 0.2 ms inside one, plus jitter.
 * Messages of one class between two nodes stay in order unless they are delayed, which stands for a
 * reconnect or a change of the relay. Any of them can be lost.
 */
public final class SimulatedNetwork {
  private static final long WIDE_AREA_RTT_NANOS = 20_000_000;
  private static final long LOCAL_RTT_NANOS = 200_000;

  /** Selects messages to drop. */
  @FunctionalInterface
  public interface MessageFilter {
    boolean shouldDrop(NodeId source, NodeId destination, Service service, Bytes message);
  }

  /** Gives messages an extra delay, during which later ones overtake them. */
  @FunctionalInterface
  public interface MessageDelay {
    Duration getDelay(NodeId source, NodeId destination, Service service, Bytes message);
  }

  private record Direction(NodeId source, NodeId destination) {}

  private record SitePair(SiteId source, SiteId destination) {}

  private static final class Connection {
    long lastArrivalNanos;
    long bytesSent;
  }

  private record ConnectionKey(NodeId destination, TrafficClass trafficClass) {}

  private final Scheduler scheduler;
  private final ClusterTopology topology;
  private final RandomGenerator random;
  private final Map<NodeId, Endpoint> endpoints = new HashMap<>();
  private final Map<SitePair, Long> rttNanos = new HashMap<>();
  private final Set<Direction> blockedDirections = new HashSet<>();
  private final Map<NodeId, Long> clusterIds = new HashMap<>();
  private MessageFilter filter = (_, _, _, _) -> false;
  private MessageDelay delay = (_, _, _, _) -> Duration.ZERO;
  private long maxJitterNanos = 100_000;
  private double lossProbability;
  private long messageCount;
  private long processCount;

  SimulatedNetwork(Scheduler scheduler, ClusterTopology topology, RandomGenerator random) {
    this.scheduler = scheduler;
    this.topology = topology;
    this.random = random;
  }

  public void setRoundTrip(SiteId site, SiteId otherSite, Duration roundTrip) {
    rttNanos.put(new SitePair(site, otherSite), roundTrip.toNanos());
    rttNanos.put(new SitePair(otherSite, site), roundTrip.toNanos());
  }

  /**
   * Adds a uniform random delay of up to {@code maxJitter} to each message. The default is 0.1 ms.
   */
  public void setMaxJitter(Duration maxJitter) {
    maxJitterNanos = maxJitter.toNanos();
  }

  public void setLossProbability(double probability) {
    lossProbability = probability;
  }

  public void setMessageFilter(MessageFilter messageFilter) {
    filter = messageFilter;
  }

  public void setMessageDelay(MessageDelay messageDelay) {
    delay = messageDelay;
  }

  /** Delays each message with {@code probability} by up to {@code maxDelay}; 0 ends that. */
  public void setReordering(double probability, Duration maxDelay) {
    delay =
        (_, _, _, _) ->
            probability > 0 && random.nextDouble() < probability
                ? Duration.ofNanos(random.nextLong(maxDelay.toNanos() + 1))
                : Duration.ZERO;
  }

  /** Drops what {@code source} sends to {@code destination}, in that direction only. */
  public void blockDirection(NodeId source, NodeId destination) {
    blockedDirections.add(new Direction(source, destination));
  }

  /** Drops all messages between {@code side} and the other nodes, in addition to earlier blocks. */
  public void partition(Collection<NodeId> side) {
    for (NodeId outside : topology.getNodeIds()) {
      if (!side.contains(outside)) {
        for (NodeId inside : side) {
          blockDirection(inside, outside);
          blockDirection(outside, inside);
        }
      }
    }
  }

  /** Ends all blocks and partitions. Loss, jitter and the filter stay. */
  public void heal() {
    blockedDirections.clear();
  }

  /** Returns how many messages nodes have sent to other nodes, with the lost ones. */
  public long getMessageCount() {
    return messageCount;
  }

  /** Keeps {@code node} from exchanging messages with the nodes of any other cluster. */
  void setClusterId(NodeId node, long clusterId) {
    clusterIds.put(node, clusterId);
  }

  Transport attachNode(NodeId node, SimulatedLoop loop) {
    Endpoint endpoint = new Endpoint(node, loop);
    endpoints.put(node, endpoint);
    return endpoint;
  }

  private long getRttNanos(NodeId source, NodeId destination) {
    SitePair pair = new SitePair(topology.getSiteOf(source), topology.getSiteOf(destination));
    return rttNanos.getOrDefault(
        pair, pair.source().equals(pair.destination()) ? LOCAL_RTT_NANOS : WIDE_AREA_RTT_NANOS);
  }

  private boolean isBlocked(NodeId source, NodeId destination) {
    return blockedDirections.contains(new Direction(source, destination))
        || !Objects.equals(clusterIds.get(source), clusterIds.get(destination));
  }

  /** The transport of one run of one node. */
  private final class Endpoint implements Transport {
    private final NodeId node;
    private final SimulatedLoop loop;
    private final long processId = ++processCount;
    private final Map<Service, Handler> handlers = new EnumMap<>(Service.class);
    private final Map<ConnectionKey, Connection> connections = new HashMap<>();

    Endpoint(NodeId node, SimulatedLoop loop) {
      this.node = node;
      this.loop = loop;
    }

    @Override
    public void register(Service service, Handler handler) {
      Invariants.check(
          handlers.putIfAbsent(service, handler) == null,
          "service %s already has a handler",
          service);
    }

    @Override
    public void send(
        NodeId destination, Service service, TrafficClass trafficClass, Bytes message) {
      Invariants.check(
          message.length() <= MAX_MESSAGE_BYTES,
          "a message of %d bytes is too large",
          message.length());
      if (loop.isStopped()) {
        return;
      }
      scheduler.addToTrace(31L * message.hashCode() + destination.value());
      if (destination.equals(node)) {
        deliverMessage(node, service, trafficClass, message);
        return;
      }
      messageCount++;
      Connection connection = getConnection(destination, trafficClass);
      connection.bytesSent += message.length();
      if (isBlocked(node, destination)
          || random.nextDouble() < lossProbability
          || filter.shouldDrop(node, destination, service, message)) {
        return;
      }
      connection.lastArrivalNanos =
          Math.max(
              connection.lastArrivalNanos,
              scheduler.getNowNanos()
                  + getRttNanos(destination) / 2
                  + random.nextLong(maxJitterNanos + 1));
      Long clusterId = clusterIds.get(node);
      // A message in flight can reach a later run of the destination, as one in a send queue can.
      scheduler.schedule(
          connection.lastArrivalNanos
              - scheduler.getNowNanos()
              + delay.getDelay(node, destination, service, message).toNanos(),
          () -> {
            Endpoint receiver = endpoints.get(destination);
            if (receiver != null
                && !isBlocked(node, destination)
                && Objects.equals(clusterId, clusterIds.get(destination))) {
              receiver.deliverMessage(node, service, trafficClass, message);
            }
          });
    }

    private void deliverMessage(
        NodeId source, Service service, TrafficClass trafficClass, Bytes message) {
      loop.execute(
          () -> {
            Handler handler = handlers.get(service);
            if (handler != null) {
              handler.handleMessage(source, trafficClass, message);
            }
          });
    }

    private Connection getConnection(NodeId destination, TrafficClass trafficClass) {
      return connections.computeIfAbsent(
          new ConnectionKey(destination, trafficClass), _ -> new Connection());
    }

    /** Reachability changes at once here, and after a timeout on a real network. */
    @Override
    public boolean isReachable(NodeId peer) {
      Endpoint other = endpoints.get(peer);
      return peer.equals(node)
          || (other != null
              && !other.loop.isStopped()
              && !other.loop.isPaused()
              && !isBlocked(node, peer)
              && !isBlocked(peer, node));
    }

    @Override
    public boolean isReportedUnreachable(NodeId peer) {
      Endpoint other = endpoints.get(peer);
      return other == null || other.loop.isStopped() || other.loop.isPaused();
    }

    @Override
    public Set<NodeId> getUnreachablePeers() {
      return topology.getMembership().members().stream()
          .map(Member::id)
          .filter(peer -> !isReachable(peer))
          .collect(Collectors.toCollection(LinkedHashSet::new));
    }

    /** Every node learns of a start at once here, and by gossip on a real network. */
    @Override
    public long findProcessId(NodeId peer) {
      Endpoint other = endpoints.get(peer);
      return other == null ? 0 : other.processId;
    }

    @Override
    public long getRttNanos(NodeId peer) {
      return peer.equals(node) ? 0 : SimulatedNetwork.this.getRttNanos(node, peer);
    }

    @Override
    public List<LinkStatistics> getLinkStatistics() {
      return topology.getNodeIds().stream()
          .filter(peer -> !peer.equals(node))
          .map(this::describeLink)
          .toList();
    }

    private LinkStatistics describeLink(NodeId peer) {
      Map<TrafficClass, Long> bytesSent = new EnumMap<>(TrafficClass.class);
      for (TrafficClass trafficClass : TrafficClass.values()) {
        bytesSent.put(trafficClass, getConnection(peer, trafficClass).bytesSent);
      }
      return new LinkStatistics(peer, isReachable(peer), getRttNanos(peer), bytesSent);
    }
  }
}
