package dev.muro.raft.host;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.muro.common.NodeId;
import dev.muro.net.Transport;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/** How long the transport has reported each peer as unreachable. Safety does not depend on it. */
final class PeerOutages {

  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  private final Transport transport;
  private final Map<NodeId, Long> unreachableSinceNanos = new LinkedHashMap<>();
  private long nextPollNanos = Long.MIN_VALUE;

  PeerOutages(Transport transport) {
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
  }

  /**
   * Returns 0 if {@code node} is reachable, and otherwise the outage's duration at the next poll.
   */
  long getOutageNanos(NodeId node) {
    Long sinceNanos = unreachableSinceNanos.get(node);
    return sinceNanos == null ? 0 : nextPollNanos - sinceNanos;
  }
}
