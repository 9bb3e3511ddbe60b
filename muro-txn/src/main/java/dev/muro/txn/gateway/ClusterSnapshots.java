package dev.muro.txn.gateway;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.replica.GroupRoute;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.protocol.Timeouts;
import dev.muro.txn.routing.NodeServices;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Opens the fresh snapshots of transactions that may read any key. Confined to the node loop.
 *
 * <p>Concurrent transactions share a round to all leaders, which starts after their requests. The
 * round ends without unresponsive groups, which thus delay only their own readers; see {@link
 * LateGroups}.
 */
final class ClusterSnapshots {

  /**
   * The interval between rounds for each group. It limits them to a few percent of the loop's time.
   */
  private static final long INTERVAL_NANOS_PER_GROUP = 200_000;

  private static final long MAX_INTERVAL_NANOS = 20 * Timeouts.MILLISECOND;

  /**
   * What all snapshots of one round share. {@code lateGroups} is null if every group has answered.
   */
  record Timestamp(long value, long fencedVersion, @Nullable LateGroups lateGroups) {}

  private @Nullable CompletableFuture<Timestamp> nextRound;
  private long nextStartNanos = Long.MIN_VALUE;
  private List<Span> previousLateSpans = List.of();

  CompletableFuture<FixedSnapshot> openSnapshot(GatewayContext gateway, long schemaVersion) {
    CompletableFuture<Timestamp> round = nextRound;
    if (round == null) {
      round = new CompletableFuture<>();
      nextRound = round;
      long nowNanos = gateway.node().getMonotonicNanos();
      if (nowNanos >= nextStartNanos) {
        startRound(gateway);
      } else {
        gateway.node().schedule(nextStartNanos - nowNanos, () -> startRound(gateway));
      }
    }
    return round.thenApply(
        timestamp ->
            new FixedSnapshot(
                gateway,
                schemaVersion,
                timestamp.value(),
                timestamp.fencedVersion(),
                null,
                List.of(),
                timestamp.lateGroups()));
  }

  private void startRound(GatewayContext gateway) {
    CompletableFuture<Timestamp> round = requireNonNull(nextRound);
    nextRound = null;
    NodeServices node = gateway.node();
    List<GroupRoute> routes = node.getLayout().getRoutes();
    long startNanos = node.getMonotonicNanos();
    nextStartNanos =
        startNanos + Math.min(MAX_INTERVAL_NANOS, routes.size() * INTERVAL_NANOS_PER_GROUP);

    List<Span> suspectSpans = previousLateSpans;
    CompletableFuture<List<Response.VoteBound>> bounds =
        new VoteBoundCollector(gateway, suspectSpans)
            .collectFromSites(List.of(Span.ALL))
            .thenApply(List::of);
    GatewayContext.forwardResult(
        bounds
            .thenCompose(
                answers -> {
                  List<Span> lateSpans = listUnansweredSpans(answers);
                  previousLateSpans = lateSpans;
                  if (SpanSets.subtract(lateSpans, suspectSpans).isEmpty()) {
                    return CompletableFuture.completedFuture(answers);
                  }
                  // The answers omit the prepares that are shared with the newly late groups.
                  return new VoteBoundCollector(gateway, lateSpans)
                      .collectFromSites(SpanSets.subtract(List.of(Span.ALL), lateSpans))
                      .thenApply(second -> replaceAnswers(answers, second));
                })
            .thenApply(answers -> createTimestamp(gateway, answers, startNanos)),
        round);
  }

  /**
   * Keeps the bounds of {@code first}, which cover the votes of a group that misses {@code second}.
   */
  private static List<Response.VoteBound> replaceAnswers(
      List<Response.VoteBound> first, Response.VoteBound second) {
    return Stream.concat(
            Stream.of(second),
            first.stream()
                .map(
                    answer ->
                        new Response.VoteBound(
                            List.of(), answer.timestamp(), List.of(), answer.fencedVersion())))
        .toList();
  }

  private static List<Span> listUnansweredSpans(List<Response.VoteBound> answers) {
    return answers.stream()
        .map(Response.VoteBound::spans)
        .reduce(List.of(Span.ALL), SpanSets::subtract);
  }

  private static Timestamp createTimestamp(
      GatewayContext gateway, List<Response.VoteBound> answers, long startNanos) {
    long bound = answers.stream().mapToLong(Response.VoteBound::timestamp).max().orElseThrow();
    long fencedVersion =
        answers.stream().mapToLong(Response.VoteBound::fencedVersion).max().orElseThrow();
    List<Span> lateSpans = listUnansweredSpans(answers);
    if (lateSpans.isEmpty()) {
      return new Timestamp(bound, fencedVersion, null);
    }
    long timestamp = Math.max(bound, gateway.node().getClock().getTimestamp());
    List<Span> undecidedSpans =
        LateGroups.toSpans(
            answers.stream().flatMap(answer -> answer.undecidedRanges().stream()).toList());
    return new Timestamp(
        timestamp,
        fencedVersion,
        new LateGroups(gateway, timestamp, startNanos, lateSpans, undecidedSpans));
  }
}
