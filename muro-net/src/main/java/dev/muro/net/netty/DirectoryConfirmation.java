package dev.muro.net.netty;

import dev.muro.common.ClusterTopology;
import dev.muro.common.NodeId;
import java.util.HashSet;
import java.util.Set;

/**
 * Keeps out data that the {@link ClusterIdentity} cannot judge: that of a release without
 * identifiers, and that of a clone, which has run under other credentials. An upgrade or a
 * replacement of the credentials makes every directory look so, and therefore a cluster accepts
 * such data only until all its nodes have caught up. Confined to the node loop.
 */
public final class DirectoryConfirmation {

  /** What is known of a data directory under the present credentials. */
  public enum State {
    /** It last served under other credentials, or under an earlier release. */
    UNCONFIRMED,
    /** It was created empty, and its node has not caught up yet. */
    NEW,
    /** Its node has caught up. */
    CONFIRMED,
    /** Every node has had a confirmed directory. */
    ALL_CONFIRMED
  }

  private final Runnable onAllConfirmed;
  private final Runnable onRefusedByMajority;
  private final Set<NodeId> confirmedPeers = new HashSet<>();
  private final Set<NodeId> refusingPeers = new HashSet<>();
  private State state;
  private boolean reportedAllConfirmed;

  /** Neither action may block. */
  public DirectoryConfirmation(State state, Runnable onAllConfirmed, Runnable onRefusedByMajority) {
    this.state = state;
    this.onAllConfirmed = onAllConfirmed;
    this.onRefusedByMajority = onRefusedByMajority;
  }

  State getState() {
    return state;
  }

  /** Records the state of {@code peer}, and returns whether the two nodes may connect. */
  boolean admitPeer(NodeId peer, State peerState, ClusterTopology topology) {
    if (state == State.UNCONFIRMED && peerState == State.ALL_CONFIRMED) {
      if (!isRefusedByMajority(topology)
          && refusingPeers.add(peer)
          && isRefusedByMajority(topology)) {
        onRefusedByMajority.run();
      }
      return false;
    }
    if (peerState == State.CONFIRMED) {
      confirmedPeers.add(peer);
    }
    reportedAllConfirmed |= peerState == State.ALL_CONFIRMED;
    updateState(topology);
    return peerState != State.UNCONFIRMED
        || (state != State.ALL_CONFIRMED && !reportedAllConfirmed);
  }

  void confirmDirectory(ClusterTopology topology) {
    if (state != State.ALL_CONFIRMED) {
      state = State.CONFIRMED;
      updateState(topology);
    }
  }

  /** One site can have most nodes, so a majority of the sites suffices too. */
  private boolean isRefusedByMajority(ClusterTopology topology) {
    long siteCount = refusingPeers.stream().map(topology::getSiteOf).distinct().count();
    return 2 * refusingPeers.size() >= topology.getNodeIds().size()
        || (siteCount > 1 && 2 * siteCount > topology.getSites().size());
  }

  private void updateState(ClusterTopology topology) {
    int peerCount = topology.getNodeIds().size() - 1;
    if (state == State.CONFIRMED && (reportedAllConfirmed || confirmedPeers.size() == peerCount)) {
      state = State.ALL_CONFIRMED;
      onAllConfirmed.run();
    }
  }
}
