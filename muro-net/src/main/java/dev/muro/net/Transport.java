package dev.muro.net;

import dev.muro.common.Bytes;
import dev.muro.common.NodeId;
import java.util.List;
import java.util.Set;

/**
 * Best-effort messages between nodes. Thread-safe. A message arrives at most once and can be lost
 * without notice. Messages of one class to one peer arrive in order, except around a reconnection
 * or a change of route.
 */
public interface Transport {
  int MAX_MESSAGE_BYTES = 64 << 20;

  /** Receives a service's messages on the node loop. */
  @FunctionalInterface
  interface Handler {
    void handleMessage(NodeId source, TrafficClass trafficClass, Bytes message);
  }

  /** Sets the one handler of {@code service}. Messages that arrive before that are dropped. */
  void register(Service service, Handler handler);

  /** Never blocks and never calls a handler itself. {@code destination} can be this node. */
  void send(NodeId destination, Service service, TrafficClass trafficClass, Bytes message);

  /** Like {@link #send} to each of {@code destinations}, but one copy may serve a whole site. */
  default void sendToAll(
      List<NodeId> destinations, Service service, TrafficClass trafficClass, Bytes message) {
    destinations.forEach(destination -> send(destination, service, trafficClass, message));
  }

  /** Returns the peers that do not answer, ordered by identifier. The set is immutable. */
  Set<NodeId> getUnreachablePeers();

  /** Returns whether {@code node} is this node or a peer that answers. */
  default boolean isReachable(NodeId node) {
    return !getUnreachablePeers().contains(node);
  }

  /**
   * Returns whether no neighbor in the site of {@code node}, which is no {@linkplain PeerGrid
   * neighbor} itself, reports it as reachable. Confined to the node loop.
   */
  default boolean isReportedUnreachable(NodeId node) {
    return false;
  }

  /** Returns {@link LinkStatistics#rttNanos} for {@code node}, and 0 for this node. */
  long getRttNanos(NodeId node);

  /**
   * Returns a random identifier of the last process of {@code node} that this one knows to have
   * started, or 0. Confined to the node loop.
   */
  long findProcessId(NodeId node);

  /** Returns one entry per other node, ordered by identifier. Allocates all of them. */
  List<LinkStatistics> getLinkStatistics();

  /** Returns the calls that bypass the node loop of the caller. */
  default DirectCalls getDirectCalls() {
    return DirectCalls.NONE;
  }
}
