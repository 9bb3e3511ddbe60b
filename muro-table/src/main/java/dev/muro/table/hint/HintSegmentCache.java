package dev.muro.table.hint;

import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import dev.muro.common.Clock;
import dev.muro.common.Codec;
import dev.muro.common.Environment;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.net.LinkStatistics;
import dev.muro.net.Rpc;
import dev.muro.net.Service;
import dev.muro.net.TrafficClass;
import dev.muro.net.Transport;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The hint segments of a node. The leader of an index's group reads them, and is the root of a tree
 * in which every other node gets them from its parent: the nearest node before it, in the order of
 * identifiers from the root on. Thread-safe.
 */
final class HintSegmentCache {
  private static final Logger LOG = LoggerFactory.getLogger(HintSegmentCache.class);

  /** One fetch then has about 250 KiB, which a commit on a 1 Gbit/s link waits 2 ms for. */
  private static final int SEGMENTS_PER_FETCH = 8;

  private static final int SEGMENT_ENTRY_COUNT = 4096;

  private static final int MAX_SCAN_BYTES = 512 * 1024;
  private static final long FETCH_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /**
   * Asks for the first segments of {@code span}, as {@code root} read them at or after a timestamp.
   */
  record Fetch(Span span, long minimumTimestamp, NodeId root) {}

  record Fetched(List<HintSegment.Encoded> segments) {}

  private final NodeId self;
  private final Clock clock;
  private final Transport transport;
  private final KvClient client;
  private final Rpc<Fetch, Fetched> rpc;
  private final long maxBytes;

  /**
   * By start key. Segments of different loads may overlap; the later start then decides. Guarded by
   * this.
   */
  private final NavigableMap<Bytes, HintSegment> segments = new TreeMap<>();

  private volatile HintSegmentIndex segmentIndex = new HintSegmentIndex(List.of());

  /** Several children tend to ask for one segment at once. */
  private final Map<Fetch, CompletableFuture<List<HintSegment>>> runningFetches =
      new ConcurrentHashMap<>();

  private long sizeBytes;

  HintSegmentCache(
      Environment environment,
      Transport transport,
      KvClient client,
      Executor executor,
      long maxBytes) {
    this.self = environment.nodeId();
    this.transport = transport;
    this.clock = environment.clock();
    this.client = client;
    this.maxBytes = maxBytes;
    rpc =
        new Rpc<>(
            environment, transport, Service.HINTS, Codec.of(Fetch.class), Codec.of(Fetched.class));
    rpc.serve(
        (_, fetch) ->
            CompletableFuture.supplyAsync(
                () -> new Fetched(getSegments(fetch).stream().map(HintSegment::encode).toList()),
                executor));
  }

  @Nullable HintSegment findSegment(Bytes key) {
    return segmentIndex.findSegment(key);
  }

  /** Returns consecutive segments, at least one, and keeps them if there is memory. Blocking. */
  List<HintSegment> getSegments(Fetch fetch) {
    List<HintSegment> cached =
        collectSegments(
            fetch.span(),
            key -> {
              HintSegment segment = findSegment(key);
              return segment != null && segment.timestamp() >= fetch.minimumTimestamp()
                  ? segment
                  : null;
            });
    if (!cached.isEmpty()) {
      return cached;
    }

    CompletableFuture<List<HintSegment>> result = new CompletableFuture<>();
    CompletableFuture<List<HintSegment>> running = runningFetches.putIfAbsent(fetch, result);
    if (running != null) {
      return Futures.await(running);
    }
    try {
      List<HintSegment> fetched =
          fetchFromParent(fetch)
              .orElseGet(
                  () -> collectSegments(fetch.span(), key -> readIndex(key, fetch.span().end())));
      storeSegments(fetched);
      result.complete(fetched);
    } catch (RuntimeException e) {
      result.completeExceptionally(e);
    } finally {
      runningFetches.remove(fetch);
    }
    return Futures.await(result);
  }

  /** Frees the segments of the key spaces that are not {@code live}. */
  synchronized void retainKeySpaces(IntPredicate live) {
    for (HintSegment segment : List.copyOf(segments.values())) {
      if (!live.test(StorageKeys.getKeySpaceId(segment.span().start()))) {
        segments.remove(segment.span().start());
        sizeBytes -= segment.getSizeBytes();
      }
    }
    segmentIndex = new HintSegmentIndex(segments.values());
  }

  private static List<HintSegment> collectSegments(
      Span span, Function<Bytes, @Nullable HintSegment> segmentAt) {
    List<HintSegment> collected = new ArrayList<>();
    for (Bytes key = span.start();
        span.contains(key) && collected.size() < SEGMENTS_PER_FETCH;
        key = collected.getLast().span().end()) {
      HintSegment segment = segmentAt.apply(key);
      if (segment == null) {
        break;
      }
      collected.add(segment);
    }
    return collected;
  }

  private Optional<List<HintSegment>> fetchFromParent(Fetch fetch) {
    int root = fetch.root().value();
    try {
      return transport.getLinkStatistics().stream()
          .filter(LinkStatistics::reachable)
          .filter(
              link -> Integer.compareUnsigned(link.peer().value() - root, self.value() - root) < 0)
          .min(Comparator.comparingLong(LinkStatistics::rttNanos))
          .map(link -> rpc.call(link.peer(), fetch, TrafficClass.QUERY, FETCH_TIMEOUT_NANOS))
          .map(
              response ->
                  Futures.await(response).segments().stream()
                      .map(HintSegment.Encoded::decode)
                      .toList());
    } catch (MuroException e) {
      LOG.debug("the parent node has no hints for {}: {}", fetch.span(), e.getMessage());
      return Optional.empty();
    }
  }

  private HintSegment readIndex(Bytes startKey, Bytes endKey) {

    ReadRequest scan =
        new ReadRequest.Scan(
            new Span(startKey, endKey),
            false,
            SEGMENT_ENTRY_COUNT,
            MAX_SCAN_BYTES,
            ReadRequest.Scan.BULK);
    long startWallNanos = clock.getWallNanos();
    try (KvSnapshot snapshot = client.beginAdaptiveSnapshot(KvClient.ANY_SCHEMA_VERSION)) {
      ReadResult result = Futures.await(snapshot.read(List.of(scan))).getFirst();
      Span rest = result.resumeSpan();
      return HintSegment.build(
          new Span(startKey, rest == null ? endKey : rest.start()), startWallNanos, result.rows());
    }
  }

  synchronized boolean hasMemoryFor(HintSegment segment) {
    return sizeBytes + segment.getSizeBytes() <= maxBytes;
  }

  private synchronized void storeSegments(List<HintSegment> fetched) {
    fetched.forEach(this::storeSegment);
    segmentIndex = new HintSegmentIndex(segments.values());
  }

  private void storeSegment(HintSegment segment) {
    Collection<HintSegment> previous =
        segments.subMap(segment.span().start(), segment.span().end()).values();
    long newSizeBytes =
        sizeBytes
            + segment.getSizeBytes()
            - previous.stream().mapToLong(HintSegment::getSizeBytes).sum();
    if (newSizeBytes <= maxBytes) {
      previous.clear();
      segments.put(segment.span().start(), segment);
      sizeBytes = newSizeBytes;
    }
  }
}
