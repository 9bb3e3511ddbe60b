package dev.muro.net.netty;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Bytes;
import dev.muro.common.Codec;
import dev.muro.common.Member;
import dev.muro.common.Membership;
import dev.muro.common.NodeAddress;
import dev.muro.common.NodeId;
import dev.muro.net.PeerGrid;
import dev.muro.net.TrafficClass;
import dev.muro.net.netty.PeerConnection.Hello;
import dev.muro.net.netty.ProcessRegistry.Observation;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a process that has a member's key may act as that member: it must have the data
 * of the same cluster, the member's address, and no second process. Confined to the node loop.
 */
final class PeerAdmission {

  private final NettyEventLoop loop;
  private final PeerGrid grid;
  private final NodeAddress localAddress;
  private final Collection<PeerConnection> connections;
  private final ProcessRegistry processes =
      new ProcessRegistry(BootClock::readNanos, () -> System.currentTimeMillis() * 1_000_000);
  private long membershipDigest;
  private Consumer<NodeId> admissionListener = _ -> {};

  /** {@code connections} is a view of the open connections. */
  PeerAdmission(
      NettyEventLoop loop,
      PeerGrid grid,
      NodeAddress localAddress,
      Collection<PeerConnection> connections) {
    this.loop = loop;
    this.grid = grid;
    this.localAddress = localAddress;
    this.connections = connections;
    membershipDigest = computeDigest(grid.getTopology().getMembership());
  }

  private static long computeDigest(Membership membership) {
    return UUID.nameUUIDFromBytes(Codec.of(Membership.class).encode(membership).unwrap())
        .getLeastSignificantBits();
  }

  void setAdmissionListener(Consumer<NodeId> listener) {
    admissionListener = listener;
  }

  long getMembershipDigest() {
    return membershipDigest;
  }

  ProcessRegistry getProcesses() {
    return processes;
  }

  Bytes encodeHello(NodeId destination, TrafficClass trafficClass) {
    Membership membership = grid.getTopology().getMembership();
    return Codec.of(Hello.class)
        .encode(
            new Hello(
                PeerConnection.PROTOCOL_VERSION,
                PeerConnection.MIN_PROTOCOL_VERSION,
                grid.getSelf(),
                trafficClass,
                membership.clusterId(),
                localAddress,
                membershipDigest,
                membership.members().size(),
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
    String conflict = findMemberConflict(hello);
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
    admissionListener.accept(peer);
    return null;
  }

  /** Returns how {@code hello} contradicts the member record, or null. */
  private @Nullable String findMemberConflict(Hello hello) {
    Membership membership = grid.getTopology().getMembership();
    Member member = requireNonNull(grid.getTopology().findMember(hello.source()));
    if (hello.clusterId() != membership.clusterId()) {
      return "the data directories of %s and %s belong to different clusters (%016x and %016x)"
          .formatted(
              getName(grid.getSelf()), member.name(), membership.clusterId(), hello.clusterId());
    }
    if (member.state().isRevoked()) {
      return "node " + member.name() + " was removed from the cluster";
    }
    return member.allowsAddress(hello.address())
        ? null
        : "node %s runs at %s, but its address is %s"
            .formatted(member.name(), hello.address(), member.address());
  }

  /** Closes the connections that the changed member record refuses. */
  void handleMembershipChange() {
    membershipDigest = computeDigest(grid.getTopology().getMembership());
    for (PeerConnection connection : List.copyOf(connections)) {
      Hello hello = connection.getPeerHello();
      if (hello != null && findMemberConflict(hello) != null) {
        connection.abort();
      }
    }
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
