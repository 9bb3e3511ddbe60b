package dev.muro.raft.host;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.muro.common.ClusterTopology;
import dev.muro.common.NodeId;
import dev.muro.net.Transport;
import dev.muro.raft.core.IsolationTimer;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Polls which peers the transport reports as unreachable, and for how long it has done so. */
final class PeerOutages {

  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  private final NodeId self;
  private final ClusterTopology topology;
  private final Transport transport;
  private final IsolationTimer isolationTimer;
  private final Map<NodeId, Long> unreachableSinceNanos = new LinkedHashMap<>();
  private long nextPollNanos = Long.MIN_VALUE;

  PeerOutages(
      NodeId self, ClusterTopology topology, Transport transport, IsolationTimer isolationTimer) {
    this.self = self;
    this.topology = topology;
    this.isolationTimer = isolationTimer;
    this.transport = transport;
  }

  void handleTick(long nowNanos) {
    if (nowNanos < nextPollNanos) {
      return;
    }
    nextPollNanos = nowNanos + POLL_INTERVAL_NANOS;
    Set<NodeId> unreachablePeers = transport.getUnreachablePeers();
    unreachableSinceNanos.keySet().retainAll(unreachablePeers);
    unreachablePeers.forEach(peer -> unreachableSinceNanos.putIfAbsent(peer, nowNanos));
    isolationTimer.recordSample(
        2 * unreachablePeers.size() <= topology.getNodeIds().size()
            || topology.includesHalfOfMembers(node -> !unreachablePeers.contains(node)));
  }

  /**
   * Returns 0 if {@code node} is reachable, and otherwise the outage's duration at the next poll.
   */
  long getOutageNanos(NodeId node) {
    Long sinceNanos = unreachableSinceNanos.get(node);
    return sinceNanos == null ? 0 : nextPollNanos - sinceNanos;
  }

  IsolationTimer getIsolationTimer() {
    return isolationTimer;
  }

  /**
   * Returns a reachable node outside the failure domains of this node and of {@code holders}, or
   * null. It is the next such identifier after this node's, which spreads the witnesses over the
   * cluster.
   */
  @Nullable NodeId chooseWitness(List<NodeId> holders) {
    return topology.getNodeIds().stream()
        .filter(node -> getOutageNanos(node) == 0 && !sharesFailureDomain(node, self))
        .filter(node -> holders.stream().noneMatch(holder -> sharesFailureDomain(node, holder)))
        .min(Comparator.comparingLong(node -> Integer.toUnsignedLong(node.value() - self.value())))
        .orElse(null);
  }

  /** With fewer than three sites, no group survives the loss of each, so every node is a domain. */
  private boolean sharesFailureDomain(NodeId node, NodeId other) {
    return topology.getSites().size() < 3
        ? node.equals(other)
        : topology.getSiteOf(node).equals(topology.getSiteOf(other));
  }
}
