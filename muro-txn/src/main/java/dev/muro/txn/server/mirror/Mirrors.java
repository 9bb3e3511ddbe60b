package dev.muro.txn.server.mirror;

import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.replica.GroupRoute;
import dev.muro.storage.Store;
import dev.muro.txn.api.CachePolicy;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Timeouts;
import dev.muro.txn.routing.NodeServices;
import dev.muro.txn.server.read.DirectReads;
import dev.muro.txn.server.read.SiteReads;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Starts a {@link Mirror} of each neighbor's group that this node reads often, while it pays, and
 * of each busy group that a neighbor would take over.
 */
public final class Mirrors {

  /** Long enough for a cache to fill. A mirror that does not pay then stays closed as long. */
  private static final long REVIEW_INTERVAL_NANOS = 60_000 * Timeouts.MILLISECOND;

  private static final long RETRY_INTERVAL_NANOS = 1000 * Timeouts.MILLISECOND;

  /** A standby mirror ends this long after its leader's last report of a peak. */
  private static final long STANDBY_NANOS = 30_000 * Timeouts.MILLISECOND;

  /** A mirror that did not pay starts again at this multiple of the rate that it had. */
  private static final double SURGE_FACTOR = 8;

  /** A group with read leases is seldom written, so its mirror costs only 16 polls a second. */
  private static final double REFERENCE_GROUP_RATE_FACTOR = 0.16;

  private final NodeServices node;
  private final CachePolicy policy;
  private final Store store;
  private final DirectReads permits;
  private final Map<GroupId, LongAdder> callCounts = new ConcurrentSkipListMap<>();
  private final Map<GroupId, Subscription> subscriptions = new LinkedHashMap<>();
  private final LostSources lostSources;
  private long lastMirrorId;

  private static final class Subscription {
    final Mirror mirror;
    long reviewNanos;
    long unreviewedRoundCount;

    /** Until then, the mirror needs no leader in this site. */
    long standbyEndNanos = Long.MIN_VALUE;

    /** When a closed mirror may be replaced. */
    long retryNanos;

    /** This many calls in one tick replace it earlier, if it was closed for its low savings. */
    double surgeCallCount = Double.POSITIVE_INFINITY;

    Subscription(Mirror mirror, long nowNanos) {
      this.mirror = mirror;
      reviewNanos = nowNanos + REVIEW_INTERVAL_NANOS;
      retryNanos = nowNanos + RETRY_INTERVAL_NANOS;
    }
  }

  public Mirrors(NodeServices node, CachePolicy policy, Store store, DirectReads permits) {
    this.node = node;
    this.policy = policy;
    this.store = store;
    this.permits = permits;
    lostSources = new LostSources(node);
    lastMirrorId = node.getIncarnation();
  }

  /** Counts a round that had to ask another node about {@code groupId}. Thread-safe. */
  public void countCall(GroupId groupId) {
    callCounts.computeIfAbsent(groupId, _ -> new LongAdder()).increment();
  }

  /** Loads a mirror of the replica at {@code source} before this node's clients need it. */
  public void loadForStandby(NodeId source, Request.LoadStandbyMirror request) {
    GroupRoute route = node.getLayout().locateKey(request.load().key());
    if (request.isSourceCold()) {
      lostSources.recordColdSource(route.getGroupId());
    }
    NodeId holder = SiteReads.findHolderInSite(node, route);
    node.getControls().warmUp().recordPeakElsewhere();
    // The reads of a warm node's own clients start the mirror of a leader.
    boolean isUseful =
        holder == null || (source.equals(route.leader()) && node.getControls().warmUp().isCold());
    if (!isUseful || commitsInSite(route)) {
      return;
    }
    Subscription subscription = subscriptions.get(route.getGroupId());
    if (subscription == null) {
      subscription = startMirror(route.getGroupId(), source, /* isStandby= */ true);
    }
    if (!subscription.mirror.isClosed() && subscription.mirror.getSource().equals(source)) {
      subscription.standbyEndNanos = node.getMonotonicNanos() + STANDBY_NANOS;
      // Its savings so far say nothing about those after a failover.
      subscription.reviewNanos = node.getMonotonicNanos() + REVIEW_INTERVAL_NANOS;
      var _ = subscription.mirror.takeSavingRatio();
      permits.getCacheLoads().raiseStandbyWeight(subscription.mirror, request.load());
    }
  }

  private Subscription startMirror(GroupId groupId, NodeId source, boolean isStandby) {
    Mirror mirror = new Mirror(node, groupId, source, ++lastMirrorId, isStandby, store, permits);
    Subscription subscription = new Subscription(mirror, node.getMonotonicNanos());
    subscriptions.put(groupId, subscription);
    mirror.sendPoll();
    return subscription;
  }

  private boolean hasValidSource(GroupId groupId, Subscription subscription) {
    NodeId source = findSource(groupId);
    if (source == null) {
      return node.getMonotonicNanos() < subscription.standbyEndNanos;
    }
    // The feed of a standby mirror cannot pass a read lease on.
    GroupRoute route = node.getLayout().findGroup(groupId);
    return source.equals(subscription.mirror.getSource())
        && (!subscription.mirror.isStandby() || (route != null && source.equals(route.leader())));
  }

  public void runTick() {
    long nowNanos = node.getMonotonicNanos();
    subscriptions.forEach(
        (groupId, subscription) -> {
          long roundCount = subscription.mirror.takeRoundCount();
          subscription.unreviewedRoundCount += roundCount;
          lostSources.recordRounds(groupId, roundCount);
          if (!hasValidSource(groupId, subscription)) {
            subscription.mirror.close();
          }
        });
    lostSources.runTick(permits.getCacheLoads().isLoading());
    for (Subscription subscription : subscriptions.values()) {
      if (nowNanos >= subscription.reviewNanos && !subscription.mirror.isClosed()) {
        subscription.reviewNanos = nowNanos + REVIEW_INTERVAL_NANOS;
        double roundsPerTick =
            (double) subscription.unreviewedRoundCount
                * Timeouts.TICK_NANOS
                / REVIEW_INTERVAL_NANOS;
        subscription.unreviewedRoundCount = 0;
        if (subscription.mirror.takeSavingRatio() < policy.minSavingRatio()) {
          subscription.mirror.close();
          subscription.retryNanos = subscription.reviewNanos;
          subscription.surgeCallCount = SURGE_FACTOR * Math.max(1, roundsPerTick);
        }
      }
    }
    subscriptions
        .values()
        .removeIf(ended -> ended.mirror.isClosed() && nowNanos >= ended.retryNanos);

    callCounts.forEach(
        (groupId, count) -> {
          NodeId source = findSource(groupId);
          Subscription previous = subscriptions.get(groupId);
          if (count.sum() >= computeMinCallCount(groupId)
              && (previous == null || count.sum() >= previous.surgeCallCount)
              && source != null) {
            startMirror(groupId, source, /* isStandby= */ false);
          }
        });
    callCounts.clear();
  }

  /** Returns the number of calls within one tick that start a mirror of {@code groupId}. */
  private double computeMinCallCount(GroupId groupId) {
    GroupRoute route = node.getLayout().findGroup(groupId);
    boolean hasReadLeases = route != null && !route.descriptor().readLeaseHolders().isEmpty();
    return policy.minReadsPerSecond()
        * (hasReadLeases ? REFERENCE_GROUP_RATE_FACTOR : 1)
        * (Timeouts.TICK_NANOS / 1e9);
  }

  private @Nullable NodeId findSource(GroupId groupId) {
    GroupRoute route = node.getLayout().findGroup(groupId);
    if (route == null) {
      return null;
    }
    NodeId holder = SiteReads.findHolderInSite(node, route);
    return commitsInSite(route) || node.getSelf().equals(holder) ? null : holder;
  }

  /** A commit that needs no other site would have to wait for the mirror. */
  private boolean commitsInSite(GroupRoute route) {
    List<NodeId> voters = route.descriptor().voters();
    return 2 * voters.stream().filter(node::isInSameSite).count() > voters.size();
  }
}
