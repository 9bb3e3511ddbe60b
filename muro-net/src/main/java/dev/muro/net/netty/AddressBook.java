package dev.muro.net.netty;

import dev.muro.common.ClusterTopology;
import dev.muro.common.Member;
import dev.muro.common.NodeAddress;
import dev.muro.common.NodeId;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The addresses at which one node dials its peers. Thread-safe. */
final class AddressBook {
  private final ClusterTopology topology;
  private final Map<NodeId, PeerAddress> configuredAddresses = new ConcurrentHashMap<>();

  AddressBook(ClusterTopology topology) {
    this.topology = topology;
  }

  /** Makes {@code peers}, which can be proxies, take precedence over the member record. */
  void addConfiguredAddresses(Collection<PeerAddress> peers) {
    peers.forEach(peer -> configuredAddresses.put(peer.node(), peer));
  }

  /** Returns the address of {@code peer}, or null if it has none or is revoked. */
  @Nullable PeerAddress findAddress(NodeId peer) {
    Member member = topology.findMember(peer);
    if (member == null || member.state().isRevoked()) {
      return null;
    }
    NodeAddress registered = member.address();
    return configuredAddresses.containsKey(peer) || registered == null
        ? configuredAddresses.get(peer)
        : new PeerAddress(peer, registered.host(), registered.port());
  }
}
