package dev.muro.net.netty;

import dev.muro.common.NodeId;
import dev.muro.net.PeerGrid;
import java.security.SecureRandom;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;

/**
 * The identifier of the cluster that a node's data belongs to. Nodes with different ones do not
 * connect. It is not part of the configuration, so it outlasts a replacement of the credentials.
 *
 * <p>The first node draws it once the cluster is running and all its neighbors have reported that
 * they have none. Every other node, and one that has lost its disk, adopts it from a peer. Confined
 * to the node loop.
 */
public final class ClusterIdentity {
  /** Of a node that started without data, and has yet to learn the identifier. */
  public static final long NONE = 0;

  /**
   * The same for data of a release without identifiers. A cluster with such data draws a negative
   * identifier, and any other cluster refuses it.
   */
  public static final long NONE_AFTER_UPGRADE = -1;

  private final LongConsumer writer;
  private final StartHistory history;
  private final Map<NodeId, Long> peersWithoutId = new HashMap<>();
  private long clusterId;
  private boolean clusterStarted;

  /** Creates an identity whose history is not stored. */
  ClusterIdentity(long storedClusterId, LongConsumer writer) {
    this(storedClusterId, writer, new StartHistory(List.of(), _ -> {}));
  }

  /** {@code writer} must store a new identifier so that no later write is durable without it. */
  public ClusterIdentity(long storedClusterId, LongConsumer writer, StartHistory history) {
    this.history = history;
    this.clusterId = storedClusterId;
    this.writer = writer;
  }

  StartHistory getHistory() {
    return history;
  }

  long getClusterId() {
    return clusterId;
  }

  /** Returns whether a peer with {@code peerClusterId} has the data of another cluster. */
  boolean conflictsWith(long peerClusterId) {
    if (isAssigned(clusterId) && isAssigned(peerClusterId)) {
      return clusterId != peerClusterId;
    }
    return Long.signum(clusterId) * Long.signum(peerClusterId) < 0;
  }

  /** Records an identifier that does not conflict. */
  void recordPeer(PeerGrid grid, NodeId peer, long peerClusterId) {
    if (isAssigned(clusterId)) {
      return;
    }
    if (isAssigned(peerClusterId)) {
      clusterId = peerClusterId;
      writer.accept(clusterId);
    } else {
      peersWithoutId.put(peer, peerClusterId);
      tryDrawId(grid);
    }
  }

  /** Records that the cluster is running, which nodes without their volumes are not. */
  void recordClusterStart(PeerGrid grid) {
    clusterStarted = true;
    tryDrawId(grid);
  }

  private void tryDrawId(PeerGrid grid) {
    if (isAssigned(clusterId)
        || !clusterStarted
        || !grid.getSelf().equals(Collections.min(grid.getTopology().getNodeIds()))
        || !peersWithoutId.keySet().containsAll(grid.getNeighbors())) {
      return;
    }
    boolean upgraded =
        clusterId == NONE_AFTER_UPGRADE || peersWithoutId.containsValue(NONE_AFTER_UPGRADE);
    clusterId = new SecureRandom().nextLong(2, Long.MAX_VALUE) * (upgraded ? -1 : 1);
    writer.accept(clusterId);
  }

  private static boolean isAssigned(long id) {
    return id != NONE && id != NONE_AFTER_UPGRADE;
  }
}
