package dev.muro.schema.lease;

import dev.muro.common.Bytes;
import dev.muro.common.Environment;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.net.Transport;
import dev.muro.replica.GroupDirectory;
import dev.muro.replica.Layout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Asks the groups of some keys a question that any one of them can answer. All nodes probe at once
 * when the system group is slow, so the number of probes is bounded. Thread-safe.
 */
record GroupProbes(Environment environment, Transport transport, GroupDirectory directory) {
  /** Without an answer after {@code delay}, the probes grow to {@code groupCount}. */
  private record Hedge(Duration delay, int groupCount) {}

  private static final List<Hedge> HEDGES =
      List.of(new Hedge(Duration.ofMillis(100), 4), new Hedge(Duration.ofMillis(300), 16));

  private record Candidate(Bytes key, NodeId leader, boolean isReachable, long roundTripNanos) {}

  /** Completes once {@code probe} succeeds for an unused key of one group of {@code spans}. */
  CompletableFuture<Boolean> probeAnyGroup(
      List<Span> spans, Function<Bytes, CompletableFuture<?>> probe) {
    List<Bytes> keys = listProbeKeys(spans);
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    Function<Bytes, CompletableFuture<?>> sendProbe =
        key -> probe.apply(key).thenApply(_ -> result.complete(true));
    scheduleHedge(0, keys, List.of(sendProbe.apply(keys.getFirst())), sendProbe, result);
    return result;
  }

  private void scheduleHedge(
      int hedgeIndex,
      List<Bytes> keys,
      List<CompletableFuture<?>> sentProbes,
      Function<Bytes, CompletableFuture<?>> sendProbe,
      CompletableFuture<Boolean> result) {
    Hedge hedge = HEDGES.get(hedgeIndex);
    environment
        .loop()
        .schedule(
            hedge.delay().toNanos(),
            () -> {
              if (result.isDone()) {
                return;
              }
              List<CompletableFuture<?>> probes = new ArrayList<>(sentProbes);
              keys.stream()
                  .limit(hedge.groupCount())
                  .skip(sentProbes.size())
                  .map(sendProbe)
                  .forEach(probes::add);
              if (probes.size() < keys.size()) {
                scheduleHedge(hedgeIndex + 1, keys, probes, sendProbe, result);
              } else {
                var _ =
                    CompletableFuture.allOf(probes.toArray(CompletableFuture<?>[]::new))
                        .exceptionally(
                            failure -> {
                              result.completeExceptionally(failure);
                              return null;
                            });
              }
            });
  }

  /**
   * Returns an unused key in each of the groups of {@code spans} that are most likely to answer:
   * reachable ones, first one of each leader, and then by round trip.
   */
  private List<Bytes> listProbeKeys(List<Span> spans) {
    Layout layout = directory.getLayout();
    Set<GroupId> groupIds = new HashSet<>();
    List<Candidate> candidates =
        spans.stream()
            .flatMap(span -> layout.partitionSpan(span).stream())
            .filter(segment -> groupIds.add(segment.route().getGroupId()))
            .map(this::createCandidate)
            .sorted(Comparator.comparingLong(Candidate::roundTripNanos))
            .toList();
    Map<NodeId, Integer> countsByLeader = new HashMap<>();
    Map<Candidate, Integer> ranks = new HashMap<>();
    candidates.forEach(
        each -> ranks.put(each, countsByLeader.merge(each.leader(), 1, Integer::sum)));
    return candidates.stream()
        .sorted(
            Comparator.comparing((Candidate each) -> !each.isReachable()).thenComparing(ranks::get))
        .limit(HEDGES.getLast().groupCount())
        .map(Candidate::key)
        .toList();
  }

  private Candidate createCandidate(Layout.Segment segment) {
    NodeId leader = segment.route().leader();
    List<NodeId> voters = segment.route().descriptor().voters();
    return new Candidate(
        segment.span().start().successor(),
        leader,
        2 * voters.stream().filter(transport::isReachable).count() > voters.size(),
        transport.isReachable(leader) ? transport.getRttNanos(leader) : Long.MAX_VALUE);
  }
}
