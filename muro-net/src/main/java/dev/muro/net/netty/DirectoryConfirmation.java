package dev.muro.net.netty;

import dev.muro.common.ClusterTopology;
import dev.muro.common.NodeId;
import dev.muro.net.PeerGrid;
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
    /** It was created empty or has gained an authority, and its node has not caught up since. */
    NEW,
    /** Its node has caught up. */
    CONFIRMED,
    /** Every node has had a confirmed directory. */
    ALL_CONFIRMED
  }

  /**
   * What a node tells its peers.
   *
   * @param authorityDigest of the authorities that it trusts. Its confirmation holds only for those
   * @param neighborsConfirmed whether it and all its neighbors have confirmed directories
   */
  record Report(State state, long authorityDigest, boolean neighborsConfirmed) {}

  private final long authorityDigest;
  private final Runnable onAllConfirmed;
  private final Runnable onRefusedByMajority;
  private final Set<NodeId> confirmedPeers = new HashSet<>();
  private final Set<NodeId> peersWithConfirmedNeighbors = new HashSet<>();
  private final Set<NodeId> refusingPeers = new HashSet<>();
  private State state;
  private boolean neighborsConfirmed;
  private boolean reportedAllConfirmed;

  /** Neither action may block. */
  public DirectoryConfirmation(
      State state, long authorityDigest, Runnable onAllConfirmed, Runnable onRefusedByMajority) {
    this.state = state;
    this.authorityDigest = authorityDigest;
    this.onAllConfirmed = onAllConfirmed;
    this.onRefusedByMajority = onRefusedByMajority;
  }

  Report getReport() {
    return new Report(state, authorityDigest, neighborsConfirmed);
  }

  /** Records the report of {@code peer}, and returns whether the two nodes may connect. */
  boolean admitPeer(NodeId peer, Report report, PeerGrid grid) {
    ClusterTopology topology = grid.getTopology();
    State peerState = report.state();
    if (state == State.UNCONFIRMED && peerState == State.ALL_CONFIRMED) {
      if (!isRefusedByMajority(topology)
          && refusingPeers.add(peer)
          && isRefusedByMajority(topology)) {
        onRefusedByMajority.run();
      }
      return false;
    }
    if (report.authorityDigest() == authorityDigest) {
      if (peerState == State.CONFIRMED) {
        confirmedPeers.add(peer);
      }
      if (report.neighborsConfirmed()) {
        peersWithConfirmedNeighbors.add(peer);
      }
      reportedAllConfirmed |= peerState == State.ALL_CONFIRMED;
      updateState(grid);
    }
    return peerState != State.UNCONFIRMED
        || (state != State.ALL_CONFIRMED && !reportedAllConfirmed);
  }

  void confirmDirectory(PeerGrid grid) {
    if (state != State.ALL_CONFIRMED) {
      state = State.CONFIRMED;
      updateState(grid);
    }
  }

  /** One site can have most nodes, so a majority of the sites suffices too. */
  private boolean isRefusedByMajority(ClusterTopology topology) {
    long siteCount = refusingPeers.stream().map(topology::getSiteOf).distinct().count();
    return 2 * refusingPeers.size() >= topology.getNodeIds().size()
        || (siteCount > 1 && 2 * siteCount > topology.getSites().size());
  }

  /** Every node is a neighbor of a neighbor. */
  private void updateState(PeerGrid grid) {
    neighborsConfirmed |=
        state == State.CONFIRMED && confirmedPeers.containsAll(grid.getNeighbors());
    boolean allConfirmed =
        neighborsConfirmed
            && (grid.isFullMesh() || peersWithConfirmedNeighbors.containsAll(grid.getNeighbors()));
    if (state == State.CONFIRMED && (reportedAllConfirmed || allConfirmed)) {
      state = State.ALL_CONFIRMED;
      onAllConfirmed.run();
    }
  }
}
