package dev.muro.txn.gateway;

import dev.muro.common.ClusterFeature;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.net.TrafficClass;
import dev.muro.replica.GroupRoute;
import dev.muro.txn.protocol.GroupGeneration;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.protocol.Timeouts;
import dev.muro.txn.routing.CallOptions;
import dev.muro.txn.routing.NodeServices;
import dev.muro.txn.routing.StatementDeadline;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One round of requests for the vote bounds of some keys. Confined to the node loop. */
final class VoteBoundCollector {
  /** How long a node waits for the leaders in its own site on behalf of another gateway. */
  static final long DELEGATE_WAIT_NANOS = 40 * Timeouts.MILLISECOND;

  /** Fewer groups take no more messages if they are asked directly. */
  private static final int MIN_DELEGATED_GROUP_COUNT = 3;

  /** A direct request lists its group's spans, and a sliced table has one for each month. */
  private static final int MIN_DELEGATED_SPAN_COUNT = 32;

  /**
   * A round waits this long for a group without a leader, and at least this long for a silent
   * leader. It is the margin for the proofs of {@link LateGroups}.
   */
  private static final long MARGIN_NANOS = 200 * Timeouts.MILLISECOND;

  private static final long POLL_INTERVAL_NANOS = 20 * Timeouts.MILLISECOND;

  private final GatewayContext gateway;
  private final NodeServices node;
  private final List<Span> lateSpans;
  private final CompletableFuture<Response.VoteBound> result = new CompletableFuture<>();
  private final List<Response.VoteBound> answers = new ArrayList<>();

  /** The keys whose leaders were asked directly. The sites answer for all others. */
  private final List<Span> askedSpans = new ArrayList<>();

  private int pendingSiteCount;

  /** See {@link Request.GetVoteBound} for {@code lateSpans}. */
  VoteBoundCollector(GatewayContext gateway, List<Span> lateSpans) {
    this.gateway = gateway.withDeadline(new StatementDeadline());
    this.node = gateway.node();
    this.lateSpans = lateSpans;
  }

  /** Asks each leader of {@code spans}, and combines the prompt answers. */
  CompletableFuture<Response.VoteBound> collectFromLeaders(List<Span> spans) {
    node.schedule(DELEGATE_WAIT_NANOS, () -> completeRound(spans));
    return awaitAnswers(spans, askLeaders(spans));
  }

  /**
   * Combines the answers of all responsive leaders of {@code spans}. One node answers for its site,
   * and only the groups that it omits are asked separately.
   */
  CompletableFuture<Response.VoteBound> collectFromSites(LeaderSites leaders, List<Span> spans) {
    schedulePoll(spans, 0, false);
    return awaitAnswers(
        spans,
        CompletableFuture.allOf(
            leaders.sites().stream()
                .map(site -> askSite(site, spans))
                .toArray(CompletableFuture<?>[]::new)));
  }

  private CompletableFuture<Void> askSite(LeaderSites.Site site, List<Span> spans) {
    NodeId delegate = chooseDelegate(site);
    if (delegate == null) {
      return askGroups(site.routes().stream(), spans);
    }
    CompletableFuture<@Nullable Response> answer = new CompletableFuture<>();
    pendingSiteCount++;
    node.sendRequest(
        delegate,
        new Request.GetSiteVoteBound(lateSpans, site.digest()),
        TrafficClass.FOREGROUND,
        node.getRoundTripNanos(delegate) + 2 * DELEGATE_WAIT_NANOS,
        answer::complete);
    return answer.thenCompose(
        response -> {
          pendingSiteCount--;
          if (!(response instanceof Response.GroupsVoteBound(var bound, var groups))) {
            return askGroups(site.routes().stream(), spans);
          }
          answers.add(bound);
          if (groups == null) {
            return CompletableFuture.completedFuture(null);
          }
          Set<GroupGeneration> answered = Set.copyOf(groups);
          return askGroups(
              site.routes().stream()
                  .filter(route -> !answered.contains(GroupGeneration.of(route.descriptor()))),
              spans);
        });
  }

  private @Nullable NodeId chooseDelegate(LeaderSites.Site site) {
    boolean isSmall =
        site.routes().size() < MIN_DELEGATED_GROUP_COUNT
            && site.routes().stream().mapToInt(route -> route.descriptor().spans().size()).sum()
                < MIN_DELEGATED_SPAN_COUNT;
    if (isSmall || !node.isActive(ClusterFeature.SITE_ROUNDS)) {
      return null;
    }
    return site.id().equals(node.getSiteOf(node.getSelf()))
        ? node.getSelf()
        : node.findReachableNeighbor(site.id());
  }

  /** Asks the present owners of those keys of {@code routes} that lie in {@code spans}. */
  private CompletableFuture<Void> askGroups(Stream<GroupRoute> routes, List<Span> spans) {
    List<Span> owned = routes.flatMap(route -> route.descriptor().spans().stream()).toList();
    return askLeaders(SpanSets.intersect(SpanSets.normalize(owned), spans));
  }

  private CompletableFuture<Void> askLeaders(List<Span> spans) {
    askedSpans.addAll(spans);
    return gateway.callSpans(
        spans,
        (group, owned) -> new Request.GetVoteBound(group, owned, lateSpans, 0),
        _ -> CallOptions.DEFAULT.withCancellation(result::isDone),
        (_, response) -> {
          if (response instanceof Response.VoteBound bound) {
            answers.add(bound);
          }
        });
  }

  /** Two consecutive polls must agree, since a pause of this node makes its peers seem silent. */
  private void schedulePoll(List<Span> spans, int pollCount, boolean wasOverdue) {
    node.schedule(
        POLL_INTERVAL_NANOS,
        () -> {
          if (result.isDone()) {
            return;
          }
          boolean isOverdue =
              pendingSiteCount == 0
                  && listUnansweredSpans().stream()
                      .flatMap(span -> node.getLayout().partitionSpan(span).stream())
                      .allMatch(segment -> isOverdue(segment.route(), pollCount));
          if (isOverdue && wasOverdue) {
            completeRound(spans);
          } else {
            schedulePoll(spans, pollCount + 1, isOverdue);
          }
        });
  }

  /**
   * A reachable leader gets a whole attempt. It may be serving others meanwhile, and could then
   * prove no earlier timestamp fresh. So does a group without a leader while all its voters are
   * reachable: its leader may be changing for a merge, and the merged group could prove nothing
   * either.
   */
  private boolean isOverdue(GroupRoute route, int pollCount) {
    long roundTripNanos = node.getRoundTripNanos(route.leader());
    long delayNanos = (pollCount + 1) * POLL_INTERVAL_NANOS - roundTripNanos;
    long silenceNanos = gateway.caller().getSilenceNanos(route.leader()) - roundTripNanos;
    return !node.isReachable(route.leader())
        || delayNanos >= Timeouts.ATTEMPT_NANOS
        || (delayNanos >= MARGIN_NANOS && silenceNanos >= Timeouts.ATTEMPT_NANOS)
        || (delayNanos >= 0
            && gateway
                .caller()
                .isInOutage(
                    route,
                    route.descriptor().voters().stream().allMatch(node::isReachable)
                        ? Timeouts.ATTEMPT_NANOS
                        : MARGIN_NANOS));
  }

  private List<Span> listUnansweredSpans() {
    return SpanSets.subtract(
        SpanSets.normalize(askedSpans),
        SpanSets.normalize(answers.stream().flatMap(each -> each.spans().stream()).toList()));
  }

  private CompletableFuture<Response.VoteBound> awaitAnswers(
      List<Span> spans, CompletableFuture<Void> calls) {
    node.getLoop().detach(calls.thenRun(() -> completeRound(spans)));
    return result;
  }

  private void completeRound(List<Span> spans) {
    result.complete(
        Response.VoteBound.combineBounds(SpanSets.subtract(spans, listUnansweredSpans()), answers));
  }
}
