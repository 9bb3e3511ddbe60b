package dev.muro.txn.gateway;

import dev.muro.common.ClusterFeature;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.common.resource.Event;
import dev.muro.net.TrafficClass;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.protocol.Timeouts;
import dev.muro.txn.routing.NodeServices;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Opens the fresh snapshots of transactions that may read any key. Confined to the node loop.
 *
 * <p>Concurrent transactions share a round to all leaders, which starts after their requests. In a
 * large site, one node runs the rounds of all. A round ends without unresponsive groups, which thus
 * delay only their own readers; see {@link LateGroups}.
 */
final class ClusterSnapshots {
  /** The intervals between rounds limit them to a few percent of the loop's time. */
  private static final long INTERVAL_NANOS_PER_GROUP = 200_000;

  private static final long INTERVAL_NANOS_PER_SITE = 2 * Timeouts.MILLISECOND;
  private static final long MAX_INTERVAL_NANOS = 20 * Timeouts.MILLISECOND;

  /** In a smaller site, the extra hop would save at most one of two rounds. */
  private static final int MIN_AGGREGATED_NODE_COUNT = 3;

  /** Beyond the farthest round trip. It covers the intervals and a site's wait for its nodes. */
  private static final long AGGREGATOR_WAIT_NANOS = 120 * Timeouts.MILLISECOND;

  /**
   * What all snapshots of one round share. {@code lateGroups} is null if every group has answered.
   */
  private record Timestamp(long value, Response.VoteBound bound, @Nullable LateGroups lateGroups) {}

  private final NodeServices node;
  private final Supplier<GatewayContext> context;
  private final SharedRound<Timestamp> ownRounds;
  private final SharedRound<Timestamp> aggregatedRounds;
  private final SiteVoteBounds siteBounds;
  private List<Span> previousLateSpans = List.of();
  private @Nullable LeaderSites leaderSites;

  /** {@code context} supplies the gateway that has this instance. */
  ClusterSnapshots(NodeServices node, Supplier<GatewayContext> context) {
    this.node = node;
    this.context = context;
    siteBounds = new SiteVoteBounds(node);
    ownRounds = new SharedRound<>(node, this::computeIntervalNanos, this::runRound);
    aggregatedRounds =
        new SharedRound<>(node, () -> computeIntervalNanos() / 2, this::askAggregator);
  }

  CompletableFuture<FixedSnapshot> openSnapshot(GatewayContext gateway, long schemaVersion) {
    return (findAggregator() == null ? ownRounds : aggregatedRounds)
        .joinRound()
        .thenApply(
            timestamp ->
                new FixedSnapshot(
                    gateway,
                    schemaVersion,
                    timestamp.value(),
                    timestamp.bound().fencedVersion(),
                    null,
                    List.of(),
                    timestamp.lateGroups()));
  }

  /** Serves {@link Request.JoinRound}. */
  CompletableFuture<Response> joinRound() {
    return ownRounds.joinRound().thenApply(Timestamp::bound);
  }

  CompletableFuture<Response> collectSiteBound(Request.GetSiteVoteBound request) {
    return siteBounds.serveRequest(request);
  }

  private long computeIntervalNanos() {
    long groupNanos = node.getLayout().getRoutes().size() * INTERVAL_NANOS_PER_GROUP;
    long siteNanos =
        node.isActive(ClusterFeature.SITE_ROUNDS)
            ? getLeaderSites().sites().size() * INTERVAL_NANOS_PER_SITE
            : groupNanos;
    return Math.min(MAX_INTERVAL_NANOS, Math.min(groupNanos, siteNanos));
  }

  private LeaderSites getLeaderSites() {
    if (leaderSites == null || !leaderSites.layout().equals(node.getLayout())) {
      leaderSites = LeaderSites.compute(node);
    }
    return leaderSites;
  }

  /** Returns null if this node runs its rounds itself. */
  private @Nullable NodeId findAggregator() {
    List<NodeId> siteNodes = node.listSiteNodes();
    if (siteNodes.size() < MIN_AGGREGATED_NODE_COUNT
        || !node.isActive(ClusterFeature.SITE_ROUNDS)) {
      return null;
    }
    return siteNodes.stream()
        .filter(node::isReachable)
        .findFirst()
        .filter(first -> !first.equals(node.getSelf()))
        .orElse(null);
  }

  private CompletableFuture<Timestamp> askAggregator() {
    NodeId aggregator = findAggregator();
    if (aggregator == null) {
      return ownRounds.joinRound();
    }
    long startNanos = node.getMonotonicNanos();
    CompletableFuture<@Nullable Response> answer = new CompletableFuture<>();
    node.sendRequest(
        aggregator,
        new Request.JoinRound(),
        TrafficClass.FOREGROUND,
        node.findLongestRoundTripNanos() + AGGREGATOR_WAIT_NANOS,
        answer::complete);
    return answer.thenCompose(
        response ->
            response instanceof Response.VoteBound bound
                ? CompletableFuture.completedFuture(createTimestamp(bound, startNanos))
                : ownRounds.joinRound());
  }

  private CompletableFuture<Timestamp> runRound() {
    long startNanos = node.getMonotonicNanos();
    List<Span> suspectSpans = previousLateSpans;
    return new VoteBoundCollector(context.get(), suspectSpans)
        .collectFromSites(getLeaderSites(), List.of(Span.ALL))
        .thenCompose(
            first -> {
              List<Span> lateSpans = listUnansweredSpans(first);
              previousLateSpans = lateSpans;
              if (SpanSets.subtract(lateSpans, suspectSpans).isEmpty()) {
                return CompletableFuture.completedFuture(first);
              }
              // The answers omit the prepares that are shared with the newly late groups.
              return new VoteBoundCollector(context.get(), lateSpans)
                  .collectFromSites(getLeaderSites(), first.spans())
                  .thenApply(second -> replaceAnswer(first, second));
            })
        .thenApply(bound -> createTimestamp(bound, startNanos));
  }

  /**
   * Keeps the bounds of {@code first}, which cover the votes of a group that misses {@code second}.
   */
  private static Response.VoteBound replaceAnswer(
      Response.VoteBound first, Response.VoteBound second) {
    return new Response.VoteBound(
        second.spans(),
        Math.max(first.timestamp(), second.timestamp()),
        second.undecidedRanges(),
        Math.max(first.fencedVersion(), second.fencedVersion()));
  }

  private static List<Span> listUnansweredSpans(Response.VoteBound bound) {
    return SpanSets.subtract(List.of(Span.ALL), bound.spans());
  }

  private Timestamp createTimestamp(Response.VoteBound bound, long startNanos) {
    List<Span> lateSpans = listUnansweredSpans(bound);
    if (lateSpans.isEmpty()) {
      return new Timestamp(bound.timestamp(), bound, null);
    }
    node.getControls().metrics().countEvent(Event.INCOMPLETE_ROUNDS);
    long timestamp = Math.max(bound.timestamp(), node.getClock().getTimestamp());
    List<Span> undecidedSpans = LateGroups.toSpans(bound.undecidedRanges());
    return new Timestamp(
        timestamp,
        bound,
        new LateGroups(context.get(), timestamp, startNanos, lateSpans, undecidedSpans));
  }
}
