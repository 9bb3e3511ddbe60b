package dev.muro.net.netty;

import dev.muro.common.Bytes;
import dev.muro.common.Codec;
import dev.muro.common.NodeId;
import dev.muro.net.PeerGrid;
import dev.muro.net.TrafficClass;
import dev.muro.net.netty.PeerConnection.Hello;
import dev.muro.net.netty.ProcessRegistry.Observation;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a process that has a node's certificate may act as that node: it must have the
 * same list of nodes, the data of the same cluster, and no second process. Confined to the node
 * loop.
 */
final class PeerAdmission {
  /** The payload of {@link Frame#CLUSTER_ID}. */
  record ClusterIdUpdate(
      long clusterId, DirectoryConfirmation.Report directoryState, StartHistory.Report history) {}

  private final NettyEventLoop loop;
  private final PeerGrid grid;
  private final ClusterIdentity identity;
  private final DirectoryConfirmation confirmation;
  private final Collection<PeerConnection> connections;
  private final ProcessRegistry processes =
      new ProcessRegistry(BootClock::readNanos, () -> System.currentTimeMillis() * 1_000_000);
  private final long topologyDigest;
  private ClusterIdUpdate announced;

  /** {@code connections} is a view of the open connections. */
  PeerAdmission(
      NettyEventLoop loop,
      PeerGrid grid,
      ClusterIdentity identity,
      DirectoryConfirmation confirmation,
      Collection<PeerConnection> connections) {
    this.loop = loop;
    this.grid = grid;
    this.identity = identity;
    this.confirmation = confirmation;
    announced = describeLocalData();
    this.connections = connections;
    String nodeList =
        grid.getTopology().getNodeIds().stream()
            .map(grid.getTopology()::getNode)
            .map(node -> node.siteName() + "/" + node.name())
            .collect(Collectors.joining("\n"));
    topologyDigest =
        UUID.nameUUIDFromBytes(nodeList.getBytes(StandardCharsets.UTF_8)).getLeastSignificantBits();
  }

  ProcessRegistry getProcesses() {
    return processes;
  }

  Bytes encodeHello(NodeId destination, TrafficClass trafficClass) {
    return Codec.of(Hello.class)
        .encode(
            new Hello(
                PeerConnection.PROTOCOL_VERSION,
                grid.getSelf(),
                trafficClass,
                topologyDigest,
                identity.getClusterId(),
                confirmation.getReport(),
                identity.getHistory().getReport(),
                processes.getLocalProcessId(),
                processes.getUptimeNanos(),
                processes.listFencedProcesses(destination)));
  }

  /**
   * Returns why the sender of {@code hello} is refused, or null once it is admitted. Stops this
   * node if that peer has fenced it.
   *
   * @param openedNanos a time before the connection's TLS handshake
   */
  @Nullable String admitPeer(Hello hello, long openedNanos) {
    NodeId peer = hello.source();
    ClusterIdUpdate data =
        new ClusterIdUpdate(hello.clusterId(), hello.directoryState(), hello.history());
    if (hello.topologyDigest() != topologyDigest) {
      return "node " + getName(peer) + " is configured with another list of nodes";
    }
    String conflict = findClusterConflict(peer, data);
    if (conflict != null) {
      return conflict;
    }
    if (hello.fencedProcessIds().contains(processes.getLocalProcessId())) {
      String reason =
          "node %s has seen another process run as %s since this one started; stop one of them for good, then start the other"
              .formatted(getName(peer), getName(grid.getSelf()));
      loop.runTask(
          () -> {
            throw new IllegalStateException(reason);
          });
      return reason;
    }
    processes.recordUptime(peer, hello.processId(), hello.uptimeNanos());
    // A process that still sends may hold a lease, although no pong has yet proven the overlap.
    if (processes.listFencedProcesses(peer).contains(hello.processId())
        || connections.stream()
            .anyMatch(connection -> connection.hasRecentInputFromOtherProcess(hello))) {
      return "another process runs as node " + getName(peer);
    }
    processes.recordAlive(peer, hello.processId(), openedNanos);
    closeFencedConnections(Set.of(peer));
    return admitClusterId(peer, data);
  }

  /** Returns why {@code peer} is refused now that it has {@code data}, or null. */
  @Nullable String admitClusterId(NodeId peer, ClusterIdUpdate data) {
    String conflict = findClusterConflict(peer, data);
    if (conflict == null) {
      identity.recordPeer(grid, peer, data.clusterId());
      identity.getHistory().recordPeer(grid, peer, data.history());
      tryAppendStart(peer);
    }
    announceClusterId();
    return conflict;
  }

  void recordClusterStart() {
    identity.recordClusterStart(grid);
    identity.getHistory().recordClusterStart();
    tryAppendStart(grid.getSelf());
    announceClusterId();
  }

  /**
   * The report of a peer counts only while it is connected, or is being admitted as {@code
   * newPeer}.
   */
  private void tryAppendStart(NodeId newPeer) {
    if (!identity.getHistory().mayAppendStart(grid)) {
      return;
    }
    Set<NodeId> connectedPeers = new HashSet<>(Set.of(newPeer));
    connections.stream()
        .map(PeerConnection::getPeerHello)
        .filter(Objects::nonNull)
        .forEach(hello -> connectedPeers.add(hello.source()));
    if (connectedPeers.containsAll(grid.getNeighbors())) {
      identity.getHistory().appendStart();
    }
  }

  void confirmDirectory() {
    confirmation.confirmDirectory(grid);
    announceClusterId();
  }

  private ClusterIdUpdate describeLocalData() {
    return new ClusterIdUpdate(
        identity.getClusterId(), confirmation.getReport(), identity.getHistory().getReport());
  }

  /** Does nothing without a change since the last call. */
  private void announceClusterId() {
    if (!describeLocalData().equals(announced)) {
      announced = describeLocalData();
      Frame update = new Frame(Frame.CLUSTER_ID, Codec.of(ClusterIdUpdate.class).encode(announced));
      connections.forEach(connection -> connection.sendIfAttached(update));
    }
  }

  private @Nullable String findClusterConflict(NodeId peer, ClusterIdUpdate data) {
    if (identity.conflictsWith(data.clusterId())) {
      return "the data directories of %s and %s belong to different clusters (%016x and %016x)"
          .formatted(
              getName(grid.getSelf()), getName(peer), identity.getClusterId(), data.clusterId());
    }
    if (!confirmation.admitPeer(peer, data.directoryState(), grid)) {
      boolean peerUnconfirmed =
          data.directoryState().state() == DirectoryConfirmation.State.UNCONFIRMED;
      return "the data directory of %s last served under other credentials or an earlier release"
          .formatted(getName(peerUnconfirmed ? peer : grid.getSelf()));
    }
    return identity.getHistory().conflictsWith(data.history())
        ? "the data directories of %s and %s belong to different clusters, of which one was restored from the other's backup"
            .formatted(getName(grid.getSelf()), getName(peer))
        : null;
  }

  /** Records the processes that a peer has reported at or after {@code requestNanos}. */
  void recordObservations(List<Observation> observations, long requestNanos) {
    if (!observations.isEmpty()) {
      observations.forEach(observation -> processes.recordObservation(observation, requestNanos));
      closeFencedConnections(
          observations.stream().map(Observation::node).collect(Collectors.toSet()));
    }
  }

  private void closeFencedConnections(Set<NodeId> nodes) {
    for (PeerConnection connection : List.copyOf(connections)) {
      Hello hello = connection.getPeerHello();
      if (hello != null
          && nodes.contains(hello.source())
          && processes.listFencedProcesses(hello.source()).contains(hello.processId())) {
        connection.abort();
      }
    }
  }

  private String getName(NodeId node) {
    return grid.getTopology().getNode(node).name();
  }
}
