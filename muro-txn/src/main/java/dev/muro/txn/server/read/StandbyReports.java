package dev.muro.txn.server.read;

import dev.muro.common.Bytes;
import dev.muro.common.ClusterFeature;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.common.StandbyRule;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.GroupRoute;
import dev.muro.storage.cache.TailShape;
import dev.muro.txn.protocol.CacheLoadRequest;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Timeouts;
import dev.muro.txn.routing.NodeServices;
import dev.muro.txn.server.mirror.MirrorFeeds;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Reports the weights of the spans that this node leads to the nodes that may serve them next: the
 * follower that would succeed it, its predecessor, and at a peak the other nodes of their sites.
 * Confined to the node loop. See journal/warm-nodes.md.
 */
public final class StandbyReports {
  /** A failover is rare, so a standby prefers its own reads at a similar rate. */
  private static final double MIN_FACTOR = 0.25;

  /** A standby cannot serve a peak from its store, so it then prefers the leader's reads. */
  private static final double MAX_FACTOR = 4;

  /** The rate of a leader's reads at which that factor is 1. Their misses would take 0.18 cores. */
  private static final double NEUTRAL_READS_PER_SECOND = 12_000;

  /** From this rate, the calls of a neighbor without a mirror would take 0.18 cores. */
  private static final double MIN_MIRRORED_READS_PER_SECOND = 3000;

  /** Outlasts a restart. After a longer outage, the predecessor's copy has been replaced. */
  private static final long PREDECESSOR_NANOS = 300_000 * Timeouts.MILLISECOND;

  /**
   * The last leader that has reported a group's peak to this node.
   *
   * @param wasLost whether it has been unreachable since
   */
  private record Predecessor(NodeId node, SiteId site, long expiryNanos, boolean wasLost) {}

  private final NodeServices node;
  private final Map<GroupId, Predecessor> predecessors = new HashMap<>();

  /** The nodes that have reported so since they were last unreachable. */
  private final Set<NodeId> warmFollowers = new HashSet<>();

  StandbyReports(NodeServices node) {
    this.node = node;
  }

  /**
   * Reports the {@code weight} of the span around {@code key}.
   *
   * @param readsPerSecond the rate of all spans that this node leads
   */
  void reportWeight(
      GroupRoute route,
      Bytes key,
      @Nullable TailShape tailShape,
      double weight,
      double readsPerSecond) {
    double factor =
        Math.clamp(Math.pow(readsPerSecond / NEUTRAL_READS_PER_SECOND, 2), MIN_FACTOR, MAX_FACTOR);
    CacheLoadRequest load =
        new CacheLoadRequest(
            key,
            weight * factor,
            tailShape,
            readsPerSecond >= MIN_MIRRORED_READS_PER_SECOND
                && node.isActive(ClusterFeature.STANDBY_MIRRORS));
    Map<NodeId, Long> roundTripNanos = new TreeMap<>();
    for (NodeId voter : route.descriptor().voters()) {
      if (!voter.equals(node.getSelf()) && node.isReachable(voter)) {
        roundTripNanos.put(voter, node.getRoundTripNanos(voter));
      }
    }
    NodeId standby = StandbyRule.chooseStandby(roundTripNanos);
    NodeId warmStandby = node.getControls().warmUp().chooseWarmStandby(roundTripNanos);
    Predecessor predecessor = predecessors.get(route.getGroupId());
    for (NodeId voter : roundTripNanos.keySet()) {
      if (voter.equals(standby)
          || voter.equals(warmStandby)
          || (predecessor != null && isInSiteOf(predecessor, voter))) {
        node.sendNotification(voter, new Request.LoadStandbyCache(load));
      }
    }
    notifyNeighbors(load);
  }

  /** A repair replaces a lost node's copy in the same site. */
  private boolean isInSiteOf(Predecessor predecessor, NodeId voter) {
    return node.getSiteOf(voter).equals(predecessor.site());
  }

  /** Handles the report {@code load} that {@code leader} has sent to this follower. */
  void forwardReport(NodeId leader, CacheLoadRequest load) {
    if (load.isPeak()) {
      predecessors.put(
          node.getLayout().locateKey(load.key()).getGroupId(),
          new Predecessor(
              leader, node.getSiteOf(leader), node.getMonotonicNanos() + PREDECESSOR_NANOS, false));
      node.getControls().warmUp().recordPeakElsewhere();
      notifyNeighbors(load);
    }
  }

  private void notifyNeighbors(CacheLoadRequest load) {
    if (load.isPeak()) {
      Request request = new Request.LoadStandbyMirror(load, node.getControls().warmUp().isCold());
      node.listNodes().stream()
          .filter(other -> node.isInSameSite(other) && !other.equals(node.getSelf()))
          .filter(node::isReachable)
          .limit(MirrorFeeds.MAX_FEED_COUNT)
          .forEach(other -> node.sendNotification(other, request));
    }
  }

  void runTick() {
    warmFollowers.removeIf(follower -> !node.isReachable(follower));
    predecessors.values().removeIf(each -> node.getMonotonicNanos() >= each.expiryNanos());
    predecessors.replaceAll(
        (_, each) ->
            node.isReachable(each.node())
                ? each
                : new Predecessor(each.node(), each.site(), each.expiryNanos(), true));
  }

  /**
   * Returns the warm voter at the site of a node that has failed or restarted while it led a peak
   * of {@code group}, or null.
   */
  public @Nullable NodeId findLostPredecessor(GroupDescriptor group) {
    Predecessor predecessor = predecessors.get(group.groupId());
    if (predecessor == null || !predecessor.wasLost() || isInSiteOf(predecessor, node.getSelf())) {
      return null;
    }
    return group.voters().stream()
        .filter(voter -> isInSiteOf(predecessor, voter) && warmFollowers.contains(voter))
        .findFirst()
        .orElse(null);
  }

  public void recordFollowerState(NodeId follower, boolean isCold) {
    node.getControls().warmUp().recordFollowerState(follower, isCold);
    if (isCold) {
      warmFollowers.remove(follower);
    } else {
      warmFollowers.add(follower);
    }
  }

  public void forgetPredecessor(GroupId groupId) {
    predecessors.remove(groupId);
  }
}
