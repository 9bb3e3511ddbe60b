package dev.muro.txn.gateway;

import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.net.TrafficClass;
import dev.muro.replica.GroupRoute;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.protocol.Timeouts;
import dev.muro.txn.routing.CallOptions;
import dev.muro.txn.routing.NodeServices;
import dev.muro.txn.routing.StatementDeadline;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One round of requests for the vote bounds of some keys. Confined to the node loop. */
final class VoteBoundCollector {
  /** How long a node waits for the leaders in its own site on behalf of another gateway. */
  private static final long DELEGATE_WAIT_NANOS = 40 * Timeouts.MILLISECOND;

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

  /** See {@link Request.GetVoteBound} for {@code lateSpans}. */
  VoteBoundCollector(GatewayContext gateway, List<Span> lateSpans) {
    this.gateway = gateway.withDeadline(new StatementDeadline());
    this.node = gateway.node();
    this.lateSpans = lateSpans;
  }

  /** Asks each leader of {@code spans}, and combines the prompt answers. */
  CompletableFuture<Response.VoteBound> collectFromLeaders(List<Span> spans) {
    node.schedule(DELEGATE_WAIT_NANOS, this::completeRound);
    return awaitAnswers(askLeaders(spans));
  }

  /**
   * Combines the answers of all responsive leaders of {@code spans}. One node asks those of its
   * site, if it leads many groups.
   */
  CompletableFuture<Response.VoteBound> collectFromSites(List<Span> spans) {
    schedulePoll(spans, 0, false);
    return awaitAnswers(
        CompletableFuture.allOf(
            SiteTimestamps.partitionByLeaderSite(node, spans).entrySet().stream()
                .map(entry -> askSite(entry.getKey(), entry.getValue()))
                .toArray(CompletableFuture<?>[]::new)));
  }

  private CompletableFuture<Void> askSite(SiteId site, List<List<Span>> groupSpans) {
    List<Span> spans = SpanSets.normalize(SiteTimestamps.flattenSpans(groupSpans));
    NodeId delegate =
        groupSpans.size() < SiteTimestamps.MIN_DELEGATED_GROUP_COUNT
            ? null
            : node.findReachableNeighbor(site);
    if (delegate == null) {
      return askLeaders(spans);
    }
    CompletableFuture<List<Span>> remainingSpans = new CompletableFuture<>();
    node.sendRequest(
        delegate,
        new Request.CollectVoteBounds(spans, lateSpans),
        TrafficClass.FOREGROUND,
        node.getRoundTripNanos(delegate) + 2 * DELEGATE_WAIT_NANOS,
        response -> {
          if (response instanceof Response.VoteBound bound) {
            answers.add(bound);
            remainingSpans.complete(SpanSets.subtract(spans, bound.spans()));
          } else {
            remainingSpans.complete(spans);
          }
        });
    return remainingSpans.thenCompose(this::askLeaders);
  }

  private CompletableFuture<Void> askLeaders(List<Span> spans) {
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
              SpanSets.subtract(spans, listAnsweredSpans()).stream()
                  .flatMap(span -> node.getLayout().partitionSpan(span).stream())
                  .allMatch(segment -> isOverdue(segment.route(), pollCount));
          if (isOverdue && wasOverdue) {
            completeRound();
          } else {
            schedulePoll(spans, pollCount + 1, isOverdue);
          }
        });
  }

  /**
   * A reachable leader gets a whole attempt. It may be serving others meanwhile, and could then
   * prove no earlier timestamp fresh.
   */
  private boolean isOverdue(GroupRoute route, int pollCount) {
    long roundTripNanos = node.getRoundTripNanos(route.leader());
    long delayNanos = (pollCount + 1) * POLL_INTERVAL_NANOS - roundTripNanos;
    long silenceNanos = gateway.caller().getSilenceNanos(route.leader()) - roundTripNanos;
    return !node.isReachable(route.leader())
        || delayNanos >= Timeouts.ATTEMPT_NANOS
        || (delayNanos >= MARGIN_NANOS && silenceNanos >= Timeouts.ATTEMPT_NANOS)
        || (delayNanos >= 0 && gateway.caller().isInOutage(route, MARGIN_NANOS));
  }

  private List<Span> listAnsweredSpans() {
    return SpanSets.normalize(answers.stream().flatMap(each -> each.spans().stream()).toList());
  }

  private CompletableFuture<Response.VoteBound> awaitAnswers(CompletableFuture<Void> calls) {
    node.getLoop().detach(calls.thenRun(this::completeRound));
    return result;
  }

  private void completeRound() {
    result.complete(
        new Response.VoteBound(
            listAnsweredSpans(),
            answers.stream().mapToLong(Response.VoteBound::timestamp).max().orElse(0),
            answers.stream().flatMap(answer -> answer.undecidedRanges().stream()).toList(),
            answers.stream().mapToLong(Response.VoteBound::fencedVersion).max().orElse(0)));
  }
}
