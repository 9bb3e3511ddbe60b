package dev.muro.table.hint;

import dev.muro.common.ClusterFeature;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Futures;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.net.LinkStatistics;
import dev.muro.net.Rpc;
import dev.muro.net.TrafficClass;
import dev.muro.replica.Layout;
import dev.muro.txn.api.KeyValue;
import dev.muro.txn.api.ReadResult;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Obtains segments. The leader of an index's group reads them, and is the root of a tree in which
 * each {@linkplain HintOwners owner} gets them from its parent: the nearest owner before it, in the
 * order of identifiers from the root on. Any other node copies what an owner in its site has
 * stored. Thread-safe.
 */
final class SegmentFetcher {

  /** A segment then has about 120 KiB, which a commit on a 1 Gbit/s link waits 1 ms for. */
  static final int SEGMENT_ENTRY_COUNT = 32_768;

  private static final int MAX_RECENT_FETCH_COUNT = 16;
  private static final long FETCH_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final HintServices services;

  private final Rpc<HintRequest, HintRequest.Response> rpc;

  /** Several children tend to ask for one segment at about the same time. Guarded by itself. */
  private final SequencedMap<HintRequest.Fetch, CompletableFuture<HintSegment>> recentFetches =
      new LinkedHashMap<>();

  SegmentFetcher(HintServices services, Rpc<HintRequest, HintRequest.Response> rpc) {
    this.services = services;

    this.rpc = rpc;
  }

  /** Returns a segment that begins with the span of {@code fetch} and lies within it. Blocking. */
  HintSegment getSegment(IndexHints index, HintRequest.Fetch fetch) {
    StoredSegment stored = index.findSegment(fetch.span().start());
    if (stored != null
        && stored.isUnchanged()
        && stored.getSegment().timestamp() >= fetch.minimumTimestamp()) {
      return stored.getSegment().restrictTo(fetch.span());
    }
    CompletableFuture<HintSegment> result;
    synchronized (recentFetches) {
      result =
          recentFetches.computeIfAbsent(
              fetch,
              _ ->
                  CompletableFuture.supplyAsync(
                      () -> fetchFromParent(fetch).orElseGet(() -> readIndex(index, fetch.span())),
                      services.executor()));
      if (recentFetches.size() > MAX_RECENT_FETCH_COUNT) {
        recentFetches.pollFirstEntry();
      }
    }
    return Futures.await(result);
  }

  /** As {@link #getSegment} from an owner in this site, or null if it has none yet. Blocking. */
  @Nullable HintSegment copyFromOwner(HintRequest.Fetch fetch) {
    NodeId owner = services.selectReachableOwner(fetch.span().start());
    return owner == null ? null : callNode(owner, new HintRequest.Copy(fetch)).orElse(null);
  }

  /** Serves {@link #copyFromOwner}. It reads nothing, since all nodes of all sites may ask. */
  static @Nullable HintSegment findStoredSegment(IndexHints index, HintRequest.Fetch fetch) {
    index.recordDemand();
    StoredSegment stored = index.findSegment(fetch.span().start());
    if (stored != null && stored.getSegment().timestamp() < fetch.minimumTimestamp()) {
      stored.markOutdated(fetch.minimumTimestamp());
    }
    return stored == null || stored.isOutdated()
        ? null
        : stored.getSegment().restrictTo(fetch.span());
  }

  /** Forgets the fetches that have ended, so that an equal request gets a new result. */
  void discardEndedFetches() {
    synchronized (recentFetches) {
      recentFetches.values().removeIf(CompletableFuture::isDone);
    }
  }

  private Optional<HintSegment> fetchFromParent(HintRequest.Fetch fetch) {
    NodeId self = services.environment().nodeId();
    if (self.equals(fetch.root())) {
      return Optional.empty();
    }
    int root = fetch.root().value();
    ClusterTopology topology = services.topology();
    Layout.Segment range = HintOwners.locateRange(services.layouts().get(), fetch.span().start());
    NodeId parent =
        services.transport().getLinkStatistics().stream()
            .filter(LinkStatistics::reachable)
            .filter(
                link ->
                    Integer.compareUnsigned(link.peer().value() - root, self.value() - root) < 0)
            .filter(
                link ->
                    link.peer().equals(fetch.root())
                        || HintOwners.selectOwners(
                                topology.getNodesOf(topology.getSiteOf(link.peer())), range)
                            .contains(link.peer()))
            .min(Comparator.comparingLong(LinkStatistics::rttNanos))
            .map(LinkStatistics::peer)
            .orElse(fetch.root());
    // A failure waits for the next refresh. A parent is late when the index's leader is, and all
    // owners would otherwise read there at once.
    return callNode(parent, fetch);
  }

  private Optional<HintSegment> callNode(NodeId node, HintRequest request) {
    return Optional.ofNullable(
            Futures.await(rpc.call(node, request, TrafficClass.QUERY, FETCH_TIMEOUT_NANOS))
                .segment())
        .map(HintSegment.Encoded::decode);
  }

  private HintSegment readIndex(IndexHints index, Span span) {
    long timestamp = services.environment().clock().getWallNanos();
    List<KeyValue> entries = new ArrayList<>();
    Span rest = span;
    for (int page = 0;
        rest != null && page < SEGMENT_ENTRY_COUNT / HintServices.PAGE_ROW_COUNT;
        page++) {
      ReadResult result = services.readPage(rest);
      entries.addAll(result.rows());
      rest = result.resumeSpan();
    }
    long startNanos = services.getMonotonicNanos();
    Span covered = new Span(span.start(), rest == null ? span.end() : rest.start());
    PrimaryKeyLink link = index.getLink();
    HintSegment segment;
    if (services.topology().isActive(ClusterFeature.PACKED_HINTS)) {
      if (link != null) {
        entries.replaceAll(entry -> new KeyValue(entry.key(), link.removePath(entry.value())));
      }
      segment = HintSegment.buildCompact(covered, timestamp, entries, link != null);
    } else {
      segment = HintSegment.build(covered, timestamp, entries);
    }
    services.chargeWork(startNanos);
    return segment;
  }
}
