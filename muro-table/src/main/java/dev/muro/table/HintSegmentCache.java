package dev.muro.table;

import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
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
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The hint segments of a node. It gets a missing one from its parent, the nearest node with a lower
 * identifier, which does likewise. So one node reads the index for the whole cluster, and each
 * segment enters a site once. Thread-safe.
 */
final class HintSegmentCache {
  private static final Logger LOG = LoggerFactory.getLogger(HintSegmentCache.class);

  /** A segment has about 60 KiB. Fetching one at a time keeps them from filling a link. */
  private static final int SEGMENT_ENTRY_COUNT = 4096;

  private static final int MAX_SCAN_BYTES = 512 * 1024;
  private static final long FETCH_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Asks for the segment that covers {@code key} and was read at or after a timestamp. */
  record Fetch(Bytes key, long minimumTimestamp) {}

  private final NodeId self;
  private final Transport transport;
  private final KvClient client;
  private final Rpc<Fetch, HintSegment.Encoded> rpc;
  private final long maxBytes;

  /** By start key. Segments of different loads may overlap; the later start then decides. */
  private final NavigableMap<Bytes, HintSegment> segments = new ConcurrentSkipListMap<>();

  /** Several children tend to ask for one segment at once. */
  private final Map<Fetch, CompletableFuture<HintSegment>> runningFetches =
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
    this.client = client;
    this.maxBytes = maxBytes;
    rpc =
        new Rpc<>(
            environment,
            transport,
            Service.HINTS,
            Codec.of(Fetch.class),
            Codec.of(HintSegment.Encoded.class));
    rpc.serve(
        (_, fetch) -> CompletableFuture.supplyAsync(() -> getSegment(fetch).encode(), executor));
  }

  @Nullable HintSegment findSegment(Bytes key) {
    Map.Entry<Bytes, HintSegment> floor = segments.floorEntry(key);
    return floor != null && floor.getValue().span().contains(key) ? floor.getValue() : null;
  }

  /** Returns the requested segment, which is kept if there is memory for it. Blocking. */
  HintSegment getSegment(Fetch fetch) {
    HintSegment cached = findSegment(fetch.key());
    if (cached != null && cached.timestamp() >= fetch.minimumTimestamp()) {
      return cached;
    }
    CompletableFuture<HintSegment> result = new CompletableFuture<>();
    CompletableFuture<HintSegment> running = runningFetches.putIfAbsent(fetch, result);
    if (running != null) {
      return Futures.await(running);
    }
    try {
      HintSegment segment = fetchFromParent(fetch).orElseGet(() -> readIndex(fetch.key()));
      storeSegment(segment);
      result.complete(segment);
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
  }

  private Optional<HintSegment> fetchFromParent(Fetch fetch) {
    try {
      return transport.getLinkStatistics().stream()
          .filter(link -> link.reachable() && link.peer().compareTo(self) < 0)
          .min(Comparator.comparingLong(LinkStatistics::rttNanos))
          .map(link -> rpc.call(link.peer(), fetch, TrafficClass.QUERY, FETCH_TIMEOUT_NANOS))
          .map(response -> Futures.await(response).decode());
    } catch (MuroException e) {
      LOG.debug("the parent node has no hints for key {}: {}", fetch.key(), e.getMessage());
      return Optional.empty();
    }
  }

  private HintSegment readIndex(Bytes startKey) {
    Bytes endKey =
        StorageKeys.createSpan(StorageKeys.getKeySpaceId(startKey), StorageKeys.ALL_SUFFIXES).end();
    ReadRequest scan =
        new ReadRequest.Scan(
            new Span(startKey, endKey), false, SEGMENT_ENTRY_COUNT, MAX_SCAN_BYTES);
    try (KvSnapshot snapshot = client.beginAdaptiveSnapshot(KvClient.ANY_SCHEMA_VERSION)) {
      ReadResult result = Futures.await(snapshot.read(List.of(scan))).getFirst();
      Span rest = result.resumeSpan();
      return HintSegment.build(
          new Span(startKey, rest == null ? endKey : rest.start()),
          snapshot.getTimestamp(),
          result.rows());
    }
  }

  private synchronized void storeSegment(HintSegment segment) {
    Collection<HintSegment> previous =
        segments.subMap(segment.span().start(), segment.span().end()).values();
    long newSizeBytes =
        sizeBytes
            + segment.getSizeBytes()
            - previous.stream().mapToLong(HintSegment::getSizeBytes).sum();
    if (newSizeBytes <= maxBytes) {
      // The new segment comes first, so that its keys are never without hints.
      segments.put(segment.span().start(), segment);
      segments.subMap(segment.span().start(), false, segment.span().end(), false).clear();
      sizeBytes = newSizeBytes;
    }
  }
}
