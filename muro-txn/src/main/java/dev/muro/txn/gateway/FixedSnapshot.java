package dev.muro.txn.gateway;

import dev.muro.common.Bytes;
import dev.muro.common.Futures;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.Layout;
import dev.muro.txn.api.GroupUnavailableException;
import dev.muro.txn.api.LocalView;
import dev.muro.txn.api.ProvenAge;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import dev.muro.txn.api.UnprovenAgeException;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.protocol.SnapshotMode;
import dev.muro.txn.protocol.Timeouts;
import dev.muro.txn.routing.CallOptions;
import dev.muro.txn.routing.NodeServices;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A snapshot whose timestamp was chosen before its first read, so any copy can serve it. */
final class FixedSnapshot extends Snapshot {

  /** The spans of a group that did not confirm the timestamp as fresh. */
  record UnconfirmedSpans(GroupId group, List<KeyRange> ranges) {}

  /** A stale read needs no leader, so without a reachable copy it has no election to outlast. */
  private static final long NO_COPY_TIMEOUT_NANOS = 250 * Timeouts.MILLISECOND;

  private final long timestamp;
  private final long fencedVersion;
  private final @Nullable Staleness staleness;
  private final List<UnconfirmedSpans> unconfirmed;
  private final @Nullable LateGroups lateGroups;

  FixedSnapshot(
      GatewayContext gateway,
      long schemaVersion,
      long timestamp,
      long fencedVersion,
      @Nullable Staleness staleness,
      List<UnconfirmedSpans> unconfirmed) {
    this(gateway, schemaVersion, timestamp, fencedVersion, staleness, unconfirmed, null);
  }

  FixedSnapshot(
      GatewayContext gateway,
      long schemaVersion,
      long timestamp,
      long fencedVersion,
      @Nullable Staleness staleness,
      List<UnconfirmedSpans> unconfirmed,
      @Nullable LateGroups lateGroups) {
    super(gateway, schemaVersion, true);
    this.lateGroups = lateGroups;
    if (lateGroups != null) {
      lateGroups.addSnapshot(this);
    }
    this.timestamp = timestamp;
    this.fencedVersion = fencedVersion;
    this.staleness = staleness;
    this.unconfirmed = unconfirmed;
  }

  @Override
  public long getTimestamp() {
    return timestamp;
  }

  @Override
  public long getEpochNanos() {
    return staleness == null ? timestamp : staleness.getEpochNanos();
  }

  @Override
  public boolean isStale() {
    return staleness != null;
  }

  @Override
  public ProvenAge getProvenAge() {
    return staleness == null ? ProvenAge.ZERO : staleness.getProvenAge();
  }

  @Override
  public long getFencedVersion() {
    return fencedVersion;
  }

  @Override
  public boolean isAheadOfCopies(List<Span> spans) {
    return staleness != null && staleness.isAheadOfCopies(spans);
  }

  /** Keeps a stale snapshot that stays open readable through layout changes. */
  void requestAgeProofs() {
    if (staleness != null) {
      staleness.requestProofs();
    }
  }

  @Override
  public void requireConfirmed(List<Span> spans) {
    checkConfirmed(KeyRange.ofSpans(spans));
    Futures.await(proveFreshness(spans));
  }

  /** Completes once the timestamp is known to be fresh for {@code spans}. Thread-safe. */
  private CompletableFuture<Void> proveFreshness(List<Span> spans) {
    LateGroups late = lateGroups;
    return late == null || late.isProven(SpanSets.normalize(spans))
        ? CompletableFuture.completedFuture(null)
        : gateway.submit(() -> late.proveSpans(gateway, SpanSets.normalize(spans), this::isClosed));
  }

  @Override
  public CompletableFuture<LocalView> openLocalView(Span span, Bytes key) {
    NodeServices node = gateway.node();
    Layout.Segment segment =
        node.getLayout().partitionSpan(span).stream()
            .filter(candidate -> candidate.span().contains(key))
            .findFirst()
            .orElseThrow();
    if (staleness != null || !segment.route().descriptor().voters().contains(node.getSelf())) {
      return super.openLocalView(span, key);
    }
    List<ReadRequest> probe = List.of(new ReadRequest.Scan(segment.span(), false, 1, 1));
    Request.SnapshotRead request =
        new Request.SnapshotRead(
            segment.route().getGroupId(), schemaVersion, SnapshotMode.EXACT, timestamp, 0, probe);
    // The ordinary read does the waiting, the retries and the errors, which the direct request
    // lacks.
    return proveFreshness(List.of(segment.span()))
        .thenCompose(_ -> read(probe))
        .thenCompose(
            _ ->
                gateway.submit(
                    () -> {
                      CompletableFuture<LocalView> view = new CompletableFuture<>();
                      node.getLocalViewOpener()
                          .openLocalView(request, segment.span(), view::complete);
                      return view;
                    }));
  }

  @Override
  public void prepareLocalViews(List<Span> spans) {
    NodeId self = gateway.node().getSelf();
    Layout layout = gateway.node().getLayout();
    Map<GroupId, ReadRequest> probes = new LinkedHashMap<>();
    for (Span span : spans) {
      for (Layout.Segment segment : layout.partitionSpan(span)) {
        GroupRoute route = segment.route();
        if (route.descriptor().voters().contains(self) && !route.leader().equals(self)) {
          probes.putIfAbsent(route.getGroupId(), new ReadRequest.Get(segment.span().start()));
        }
      }
    }
    if (staleness == null && !probes.isEmpty()) {
      // Any read at a follower closes the timestamp for its whole group. The view reports failures.
      var _ = gateway.submit(() -> readRound(List.copyOf(probes.values())));
    }
  }

  /** Like {@link #read}, but off the node loop if the keys have no newer version. */
  CompletableFuture<List<ReadResult>> readDirectlyFirst(List<ReadRequest> reads) {
    CompletableFuture<List<ReadResult>> result = new CompletableFuture<>();
    gateway
        .node()
        .getDirectReader()
        .readOnCaller(
            reads,
            schemaVersion,
            timestamp,
            rows -> {
              if (rows == null) {
                GatewayContext.forwardResult(read(reads), result);
              } else {
                result.complete(rows.results());
              }
            });
    return result;
  }

  /** Replaces this unused snapshot by a copy whose timestamp is at least {@code minimum}. */
  FixedSnapshot raiseTimestamp(long minimum) {
    close();
    return new FixedSnapshot(
        gateway,
        schemaVersion,
        Math.max(timestamp, minimum),
        fencedVersion,
        staleness,
        unconfirmed,
        lateGroups);
  }

  /** Returns whether every group confirmed the timestamp as fresh. */
  boolean isComplete() {
    return unconfirmed.isEmpty() && lateGroups == null;
  }

  @Override
  CompletableFuture<List<ReadResult>> readRound(List<ReadRequest> requests) {
    return ReadFanOut.readAll(
        gateway.node(), requests, (route, reads, onlyGroup) -> readGroup(route, reads));
  }

  private void checkConfirmed(List<KeyRange> ranges) {
    for (UnconfirmedSpans spans : unconfirmed) {
      for (KeyRange range : spans.ranges()) {
        if (ranges.stream().anyMatch(range::overlaps)) {
          throw gateway.toException(spans.group(), new Response.Unavailable());
        }
      }
    }
  }

  private CompletableFuture<List<ReadResult>> readGroup(GroupRoute route, List<ReadRequest> reads) {
    try {
      checkConfirmed(KeyRange.ofReads(reads));
    } catch (GroupUnavailableException unavailable) {
      return CompletableFuture.failedFuture(unavailable);
    }
    if (lateGroups != null && !lateGroups.isProven(listSpans(reads))) {
      return readLateGroup(route, reads);
    }
    return readAtTimestamp(route, reads);
  }

  private static List<Span> listSpans(List<ReadRequest> reads) {
    return LateGroups.toSpans(KeyRange.ofReads(reads));
  }

  /** Keys without a version above the timestamp are fresh, and need no proof for their group. */
  private CompletableFuture<List<ReadResult>> readLateGroup(
      GroupRoute route, List<ReadRequest> reads) {
    GroupId group = route.getGroupId();
    return gateway
        .callGroup(
            new Request.SnapshotRead(group, schemaVersion, SnapshotMode.CHECK, timestamp, 0, reads),
            (isLarge(reads) ? CallOptions.LARGE_READ : CallOptions.DEFAULT)
                .withCancellation(this::isClosed))
        .thenCompose(
            response ->
                switch (response) {
                  case Response.SnapshotRows rows ->
                      CompletableFuture.completedFuture(rows.results());
                  case Response.WrongGroup _ -> CompletableFuture.completedFuture(List.of());
                  case Response.Uncertain _, Response.StaleSchema _ ->
                      proveFreshness(listSpans(reads))
                          .thenCompose(_ -> readAtTimestamp(route, reads));
                  default -> throw gateway.toException(group, response);
                });
  }

  private CompletableFuture<List<ReadResult>> readAtTimestamp(
      GroupRoute route, List<ReadRequest> reads) {
    NodeServices node = gateway.node();
    GroupId group = route.getGroupId();
    boolean large = isLarge(reads);
    SnapshotMode mode = SnapshotMode.EXACT;
    long maxStalenessNanos = 0;
    CallOptions options = large ? CallOptions.LARGE_READ : CallOptions.DEFAULT;
    NodeId copy;
    if (staleness == null) {
      copy = CopyChooser.chooseCopyInSite(node, route);
    } else {
      if (!staleness.isProvenFor(KeyRange.ofReads(reads))) {
        mode = SnapshotMode.STALE;
        maxStalenessNanos = staleness.getMaxStalenessNanos();
      }
      copy = CopyChooser.chooseNearestCopy(node, route);
      if (copy == null) {
        options = options.withTimeout(NO_COPY_TIMEOUT_NANOS);
      }
    }
    return gateway
        .callGroup(
            new Request.SnapshotRead(
                group, schemaVersion, mode, timestamp, maxStalenessNanos, reads),
            options.withPreferredCopy(copy).withCancellation(this::isClosed))
        .thenApply(
            response ->
                switch (response) {
                  case Response.SnapshotRows rows -> rows.results();
                  case Response.WrongGroup _ -> List.of();
                  case Response.Uncertain _ -> {
                    gateway.registry().recordUnprovenAge();
                    gateway.deadline().recordUnprovenAge();
                    throw gateway.toException(group, response);
                  }
                  // The snapshot's catalog was chosen without this group's fences.
                  case Response.StaleSchema _
                      when lateGroups != null && lateGroups.overlapsLateGroup(listSpans(reads)) ->
                      throw gateway.toException(group, new Response.Unavailable());
                  case Response.SnapshotTooOld _ when staleness != null ->
                      throw new UnprovenAgeException(group, "has collected the versions");
                  default -> throw gateway.toException(group, response);
                });
  }
}
