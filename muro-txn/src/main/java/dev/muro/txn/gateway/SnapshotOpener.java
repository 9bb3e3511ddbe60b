package dev.muro.txn.gateway;

import dev.muro.common.GroupId;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.replica.GroupRoute;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.protocol.Timeouts;
import dev.muro.txn.routing.CallOptions;
import dev.muro.txn.routing.NodeServices;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Chooses the timestamps of fixed and stale snapshots. */
final class SnapshotOpener {
  /** The timeout for a copy's own bounds, and for a group that is known to be unavailable. */
  static final long PROBE_NANOS = 250 * Timeouts.MILLISECOND;

  /**
   * Copies that did not answer must also prove the snapshot's age, and their proofs lag by a few
   * polls and a leader change. With less slack than this, a fresh snapshot is tried first.
   */
  private static final long STALENESS_SLACK_NANOS = 3000 * Timeouts.MILLISECOND;

  /**
   * For a fresh snapshot that is tried before a stale one. The timeout outlasts a failover, and
   * leaves the statement time for its reads and replays.
   */
  private static final CallOptions OPTIONAL_CALL =
      CallOptions.DEFAULT.withUnavailableTimeout(2000 * Timeouts.MILLISECOND);

  /** After this many failed stale snapshots, a statement takes even an incomplete fresh one. */
  private static final int MAX_UNPROVEN_AGE_COUNT = 2;

  private final GatewayContext gateway;
  private final NodeServices node;
  private final CallOptions freshOptions;

  SnapshotOpener(GatewayContext gateway) {
    this(gateway, CallOptions.DEFAULT);
  }

  private SnapshotOpener(GatewayContext gateway, CallOptions freshOptions) {
    this.freshOptions = freshOptions;
    this.gateway = gateway;
    this.node = gateway.node();
  }

  /** Takes the highest of the leaders' fresh timestamps. */
  CompletableFuture<FixedSnapshot> openFresh(long schemaVersion, List<Span> spans) {
    List<Response.FreshTimestamp> timestamps = new ArrayList<>();
    if (gateway.deadline().needsCompleteSnapshot()) {
      return askLeaders(schemaVersion, spans, timestamps);
    }
    if (spans.equals(List.of(Span.ALL))) {
      return gateway.clusterSnapshots().openSnapshot(gateway, schemaVersion);
    }
    return new SiteTimestamps(node, timestamps::add)
        .confirmSpans(spans)
        .thenCompose(remainingSpans -> askLeaders(schemaVersion, remainingSpans, timestamps));
  }

  /** Answers {@code request} with a timestamp only if every group has confirmed it. */
  CompletableFuture<Response> collectTimestamps(Request.CollectFreshTimestamps request) {
    return askLeaders(KvClient.ANY_SCHEMA_VERSION, request.spans(), new ArrayList<>())
        .thenApply(
            snapshot ->
                snapshot.isComplete()
                    ? new Response.FreshTimestamp(
                        snapshot.getTimestamp(), List.of(), List.of(), snapshot.getFencedVersion())
                    : new Response.Unavailable());
  }

  /** Adds the fresh timestamps of {@code spans} to {@code timestamps}, and takes the highest. */
  private CompletableFuture<FixedSnapshot> askLeaders(
      long schemaVersion, List<Span> spans, List<Response.FreshTimestamp> timestamps) {
    Map<GroupId, List<KeyRange>> stuckRanges = new LinkedHashMap<>();
    List<FixedSnapshot.UnconfirmedSpans> unconfirmed = new ArrayList<>();
    List<GroupId> earlyRefusals = new ArrayList<>(0);
    return gateway
        .callSpans(
            spans,
            Request.GetFreshTimestamp::new,
            this::chooseFreshOptions,
            (request, response) -> {
              if (response instanceof Response.FreshTimestamp fresh) {
                timestamps.add(fresh);
                for (GroupId participant : fresh.stuckParticipants()) {
                  stuckRanges
                      .computeIfAbsent(participant, _ -> new ArrayList<>())
                      .addAll(fresh.stuckRanges());
                }
              } else {
                unconfirmed.add(
                    new FixedSnapshot.UnconfirmedSpans(request.group(), request.listRanges()));
                if (!isRefusalLate()) {
                  earlyRefusals.add(request.group());
                }
              }
              gateway
                  .registry()
                  .recordAvailability(request.group(), response instanceof Response.FreshTimestamp);
            })
        .thenCompose(_ -> confirmStuckRanges(stuckRanges, timestamps, unconfirmed))
        .thenCompose(
            _ -> {
              // These groups may have recovered during the wait for a slower one.
              if (isRefusalLate()
                  && earlyRefusals.stream()
                      .anyMatch(
                          group -> gateway.caller().shouldRepeatCall(group, gateway.deadline()))) {
                List<Span> remainingSpans =
                    unconfirmed.stream()
                        .flatMap(part -> part.ranges().stream())
                        .map(KeyRange::toSpan)
                        .toList();
                return askLeaders(schemaVersion, SpanSets.normalize(remainingSpans), timestamps);
              }
              return CompletableFuture.completedFuture(
                  createSnapshot(schemaVersion, timestamps, unconfirmed));
            });
  }

  private boolean isRefusalLate() {
    return gateway.deadline().isRefusalLate(node.getMonotonicNanos());
  }

  private FixedSnapshot createSnapshot(
      long schemaVersion,
      List<Response.FreshTimestamp> timestamps,
      List<FixedSnapshot.UnconfirmedSpans> unconfirmed) {
    long timestamp =
        timestamps.stream()
            .mapToLong(Response.FreshTimestamp::timestamp)
            .max()
            .orElseGet(node.getClock()::getTimestamp);
    long fencedVersion =
        timestamps.stream().mapToLong(Response.FreshTimestamp::fencedVersion).max().orElse(0);
    return new FixedSnapshot(gateway, schemaVersion, timestamp, fencedVersion, null, unconfirmed);
  }

  /**
   * Adds the fresh timestamp of each participant of a stuck prepare, or else marks the prepare's
   * ranges as unconfirmed. If it was acknowledged, its timestamp is the highest of its prepares.
   */
  private CompletableFuture<Void> confirmStuckRanges(
      Map<GroupId, List<KeyRange>> rangesByParticipant,
      List<Response.FreshTimestamp> timestamps,
      List<FixedSnapshot.UnconfirmedSpans> unconfirmed) {
    List<CompletableFuture<Void>> calls = new ArrayList<>(0);
    rangesByParticipant.forEach(
        (participant, ranges) -> {
          GroupRoute route = node.getLayout().findGroupOrSuccessor(participant);
          GroupId group = route == null ? participant : route.getGroupId();
          CompletableFuture<Response> answer =
              unconfirmed.stream().anyMatch(spans -> spans.group().equals(group))
                  ? CompletableFuture.completedFuture(new Response.Unavailable())
                  : gateway.callGroup(
                      new Request.GetFreshTimestamp(group, List.of()), chooseFreshOptions(group));
          calls.add(
              answer.thenAccept(
                  response -> {
                    if (response instanceof Response.FreshTimestamp fresh) {
                      timestamps.add(fresh);
                    } else {
                      unconfirmed.add(new FixedSnapshot.UnconfirmedSpans(group, ranges));
                    }
                  }));
        });
    return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new));
  }

  /** Takes a timestamp that the copies in this site have closed, or else the nearest copies. */
  CompletableFuture<FixedSnapshot> openStale(
      long schemaVersion, List<Span> spans, long maxStalenessNanos, long preferredTimestamp) {
    if (gateway.deadline().getUnprovenAgeCount() >= MAX_UNPROVEN_AGE_COUNT) {
      return openFresh(schemaVersion, spans);
    }
    long beganNanos = node.getMonotonicNanos();
    long beganEpochNanos = node.getClock().getPhysicalTime();
    long oldestEpochNanos = beganEpochNanos - maxStalenessNanos;
    return CopyBounds.probeCopies(node, spans, maxStalenessNanos, true, _ -> {})
        .thenCompose(
            answers -> {
              List<Response.StaleBounds> bounds = answers.stream().map(CopyBounds::bounds).toList();
              if (bounds.isEmpty()) {
                return openFresh(schemaVersion, spans);
              }
              long lowest =
                  bounds.stream()
                      .mapToLong(b -> Math.clamp(oldestEpochNanos, b.lowest(), b.closed()))
                      .max()
                      .orElseThrow();
              // A copy that has fallen behind the others is left out; its reads go to its leader.
              long highest =
                  bounds.stream()
                      .mapToLong(b -> b.closed())
                      .filter(closed -> closed >= lowest)
                      .min()
                      .orElseThrow();
              long timestamp =
                  preferredTimestamp >= lowest ? Math.min(preferredTimestamp, highest) : highest;
              long ageNanos =
                  bounds.stream().mapToLong(b -> b.findAgeNanos(b.closed())).max().orElseThrow();
              long fencedVersion =
                  bounds.stream().mapToLong(b -> b.fencedVersion()).max().orElseThrow();
              CompletableFuture<SnapshotTime> pendingTime =
                  bounds.stream().anyMatch(Response.StaleBounds::timestampsAhead)
                      ? SnapshotTime.askCopies(node, spans, timestamp)
                      : CompletableFuture.completedFuture(new SnapshotTime(timestamp, List.of()));
              return pendingTime.thenCompose(
                  time -> {
                    // A copy can be proven young while its closed timestamp is old. A later time
                    // must not be reported: an unacknowledged commit may lie in between.
                    if (time.epochNanos() < oldestEpochNanos) {
                      return openFresh(schemaVersion, spans);
                    }
                    long lagNanos =
                        (beganEpochNanos == 0 ? node.getWallNanos() : beganEpochNanos) - timestamp;
                    Staleness staleness =
                        new Staleness(
                            node,
                            spans,
                            timestamp,
                            beganNanos,
                            maxStalenessNanos,
                            time.epochNanos(),
                            answers);
                    FixedSnapshot stale =
                        new FixedSnapshot(
                            gateway,
                            schemaVersion,
                            timestamp,
                            fencedVersion,
                            staleness,
                            time.unconfirmed());
                    boolean isYoung =
                        Math.max(ageNanos, lagNanos) <= maxStalenessNanos - STALENESS_SLACK_NANOS
                            && stale.isComplete()
                            && !gateway.registry().hasRecentUnprovenAge();
                    // Once a client has seen a row, no replay can replace the snapshot.
                    return (isYoung
                            ? staleness.collectProofs()
                            : CompletableFuture.completedFuture(false))
                        .thenCompose(
                            isProven ->
                                isProven
                                    ? CompletableFuture.completedFuture(stale)
                                    : preferFresh(schemaVersion, spans, stale));
                  });
            });
  }

  /** Returns a complete fresh snapshot, or else {@code stale}. */
  private CompletableFuture<FixedSnapshot> preferFresh(
      long schemaVersion, List<Span> spans, FixedSnapshot stale) {
    // Each further round could wait for new prepares, and they would add up to a late refusal.
    boolean hasJustFailed =
        gateway.deadline().hasRefusedCall()
            && spans.stream()
                .flatMap(span -> node.getLayout().partitionSpan(span).stream())
                .anyMatch(segment -> gateway.caller().isInOutage(segment.route(), PROBE_NANOS));
    return hasJustFailed
        ? CompletableFuture.completedFuture(stale)
        : new SnapshotOpener(gateway, OPTIONAL_CALL)
            .openFresh(schemaVersion, spans)
            .thenApply(fresh -> fresh.isComplete() ? fresh : stale);
  }

  private CallOptions chooseFreshOptions(GroupId group) {
    GroupRoute route = node.getLayout().findGroup(group);
    return route != null && gateway.registry().isKnownUnavailable(route)
        ? CallOptions.DEFAULT.withTimeout(PROBE_NANOS)
        : freshOptions;
  }
}
