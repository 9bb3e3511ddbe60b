package dev.muro.engine.feed;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.CancellationScope;
import dev.muro.common.GroupId;
import dev.muro.common.MuroException;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.common.SqlState;
import dev.muro.exec.exchange.Compression;
import dev.muro.jobs.Timers;
import dev.muro.net.Rpc;
import dev.muro.net.TrafficClass;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.Layout;
import dev.muro.txn.api.SnapshotTooOldException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches the histories of keys for one consumer, from followers and in parallel. A group stays
 * with its node, whose change stream covers it. Not thread-safe.
 */
final class HistoryFetcher {
  private static final Logger LOG = LoggerFactory.getLogger(HistoryFetcher.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

  /** The pages of one step share this size, within the limits of a page. */
  private static final int STEP_BYTES = 16 << 20;

  private static final int MIN_PAGE_BYTES = 32 << 10;
  private static final int MAX_PAGE_BYTES = 2 << 20;

  /** Every replica fails during an election, and another one would have to scan. */
  private static final long MAX_FAILURE_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** The range of timestamps must be shortened; see {@link HistoryRequest.RangeTooLong}. */
  static final class RangeTooLongException extends MuroException {
    RangeTooLongException() {
      super(SqlState.PROGRAM_LIMIT_EXCEEDED, "the versions of one row exceed a message");
    }
  }

  /** The node that serves a group, and since when it has failed to. */
  private record Assignment(NodeId node, @Nullable Long failedNanos) {}

  private final FeedContext context;
  private final Rpc<HistoryRequest, HistoryRequest.Response> rpc;
  private final Map<GroupId, Assignment> assignments = new HashMap<>();

  HistoryFetcher(FeedContext context, Rpc<HistoryRequest, HistoryRequest.Response> rpc) {
    this.context = context;
    this.rpc = rpc;
  }

  /**
   * Passes to {@code visitor}, a page at a time, the history of each key in {@code spans} that has
   * a version in {@code range}, or with {@code includesUnchanged} a value. It waits for unavailable
   * groups until its thread is cancelled.
   *
   * @throws SnapshotTooOldException if versions of the range were collected
   */
  void visitHistories(
      List<Span> spans,
      TimestampRange range,
      boolean includesUnchanged,
      Consumer<List<ValueHistory>> visitor) {
    List<Span> remainingSpans = spans;
    while (!remainingSpans.isEmpty()) {
      CancellationScope.checkCancellation();
      Map<NodeId, List<List<Span>>> spansByNode = routeSpans(SpanSets.normalize(remainingSpans));
      int pageBytes = Math.clamp(STEP_BYTES / spansByNode.size(), MIN_PAGE_BYTES, MAX_PAGE_BYTES);
      Map<NodeId, CompletableFuture<HistoryRequest.Response>> calls = new LinkedHashMap<>();
      spansByNode.forEach(
          (node, groups) ->
              calls.put(
                  node,
                  rpc.call(
                      node,
                      new HistoryRequest(
                          groups, range.after(), range.last(), includesUnchanged, pageBytes),
                      TrafficClass.QUERY,
                      CALL_TIMEOUT.toNanos())));
      List<Span> nextSpans = new ArrayList<>();
      List<ValueHistory> histories = new ArrayList<>();
      boolean hasOnlyFailures = true;
      for (var call : calls.entrySet()) {
        List<List<Span>> groups = requireNonNull(spansByNode.get(call.getKey()));
        HistoryRequest.Page page = awaitPage(call.getKey(), call.getValue(), groups);
        recordAvailability(call.getKey(), groups, page.unavailableSpans());
        nextSpans.addAll(page.remainingSpans());
        nextSpans.addAll(page.unavailableSpans());
        hasOnlyFailures &= page.remainingSpans().isEmpty();
        BytesReader reader = new BytesReader(Compression.decompress(page.histories()));
        while (reader.hasRemaining()) {
          histories.add(HistoryReader.HISTORY_CODEC.read(reader));
        }
      }
      visitor.accept(histories);
      remainingSpans = nextSpans;
      if (hasOnlyFailures && !nextSpans.isEmpty()) {
        Timers.sleepFor(context.environment(), RETRY_INTERVAL);
      }
    }
  }

  private HistoryRequest.Page awaitPage(
      NodeId node, CompletableFuture<HistoryRequest.Response> call, List<List<Span>> groups) {
    HistoryRequest.Response response;
    try {
      response = Timers.awaitResponse(context.environment(), context.transport(), node, call);
    } catch (MuroException e) {
      CancellationScope.checkCancellation();
      LOG.debug("node {} has not returned its changes: {}", node, e.getMessage());
      return new HistoryRequest.Page(
          Compression.compress(Bytes.EMPTY),
          List.of(),
          groups.stream().flatMap(List::stream).toList());
    }
    return switch (response) {
      case HistoryRequest.Page page -> page;
      case HistoryRequest.Collected(GroupId group) -> throw new SnapshotTooOldException(group);
      case HistoryRequest.RangeTooLong _ -> throw new RangeTooLongException();
    };
  }

  private Map<NodeId, List<List<Span>>> routeSpans(List<Span> spans) {
    Layout layout = context.directory().getLayout();
    Map<GroupId, List<Span>> spansByGroup = new LinkedHashMap<>();
    Map<NodeId, List<List<Span>>> spansByNode = new LinkedHashMap<>();
    for (Span span : spans) {
      for (Layout.Segment segment : layout.partitionSpan(span)) {
        spansByGroup
            .computeIfAbsent(
                segment.route().getGroupId(),
                _ -> {
                  List<Span> groupSpans = new ArrayList<>();
                  spansByNode
                      .computeIfAbsent(chooseNode(segment.route()), _ -> new ArrayList<>())
                      .add(groupSpans);
                  return groupSpans;
                })
            .add(segment.span());
      }
    }
    return spansByNode;
  }

  private NodeId chooseNode(GroupRoute route) {
    List<NodeId> voters =
        route.descriptor().voters().stream().filter(context.transport()::isReachable).toList();
    Assignment previous = assignments.get(route.getGroupId());
    int previousIndex = previous == null ? -1 : voters.indexOf(previous.node());
    if (previous != null
        && previousIndex >= 0
        && (previous.failedNanos() == null
            || context.getNowNanos() - previous.failedNanos() < MAX_FAILURE_NANOS)) {
      return previous.node();
    }
    NodeId node =
        previousIndex >= 0
            ? voters.get((previousIndex + 1) % voters.size())
            : voters.stream()
                .filter(voter -> !voter.equals(route.leader()))
                .findFirst()
                .orElse(route.leader());
    assignments.put(route.getGroupId(), new Assignment(node, null));
    return node;
  }

  private void recordAvailability(
      NodeId node, List<List<Span>> groups, List<Span> unavailableSpans) {
    Layout layout = context.directory().getLayout();
    Set<Span> unavailable = new HashSet<>(unavailableSpans);
    for (List<Span> spans : groups) {
      boolean hasFailed = unavailable.contains(spans.getFirst());
      assignments.computeIfPresent(
          layout.locateKey(spans.getFirst().start()).getGroupId(),
          (_, previous) ->
              !previous.node().equals(node) || hasFailed == (previous.failedNanos() != null)
                  ? previous
                  : new Assignment(node, hasFailed ? context.getNowNanos() : null));
    }
  }
}
