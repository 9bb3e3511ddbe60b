package dev.muro.table.hint;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A node's hints for one index: immutable segments, and a table of the single hints that those lack
 * or contradict. Thread-safe.
 */
final class IndexHints {
  private static final int MAX_SITE_LOOKUP_COUNT = 256;

  private final AtomicLong siteLookupCount = new AtomicLong();
  private final int keySpaceId;
  private final long maxTableBytes;
  private volatile HintTable table;

  /**
   * By key hash, whether {@link #table} contradicts a segment. Otherwise a segment's hint spares
   * the lookup in that table. A lost update costs one more miss.
   */
  private final boolean[] correctedBuckets = new boolean[4096];

  /** Disjoint, by start key. Guarded by this. */
  private final NavigableMap<Bytes, StoredSegment> segments = new TreeMap<>();

  private volatile HintSegmentIndex segmentIndex = new HintSegmentIndex(List.of());
  private volatile long segmentBytes;

  /** The misses of keys outside all segments. */
  private final AtomicLong uncoveredMissCount = new AtomicLong();

  /** Whether {@link #table} has answered since {@link #pollTableUse}. A lost update is harmless. */
  private boolean isTableUsed;

  /** The last report of a bulk load, if any. */
  private volatile @Nullable LoadState loadState;

  /** A load counts as running until {@code deadlineNanos}, unless it is reported again. */
  private record LoadState(long deadlineNanos, long timestamp) {}

  IndexHints(int keySpaceId, long maxTableBytes) {
    this.keySpaceId = keySpaceId;
    this.maxTableBytes = maxTableBytes;
    this.table = new HintTable(maxTableBytes);
  }

  int getKeySpaceId() {
    return keySpaceId;
  }

  @Nullable Bytes findSuffix(Bytes indexKey) {
    long hash = HintTable.hashKey(indexKey);
    HintSegment segment = segmentIndex.findSegment(indexKey);
    Bytes stored = segment == null ? null : segment.findSuffix(indexKey, hash);
    Bytes single =
        stored == null || correctedBuckets[getBucket(hash)] ? table.findSuffix(indexKey) : null;
    if (single == null) {
      return stored;
    }
    if (!isTableUsed) {
      isTableUsed = true;
    }
    return single;
  }

  /** Makes {@code suffix} the hint for {@code indexKey}. Returns false if it already was. */
  boolean putSuffix(Bytes indexKey, Bytes suffix) {
    Bytes previous = findSuffix(indexKey);
    if (suffix.equals(previous) || suffix.length() > HintTable.MAX_SUFFIX_BYTES) {
      return false;
    }
    table.putSuffix(indexKey, suffix);
    if (previous != null) {
      correctedBuckets[getBucket(HintTable.hashKey(indexKey))] = true;
    }
    return true;
  }

  private int getBucket(long hash) {
    return (int) hash & (correctedBuckets.length - 1);
  }

  /** Counts a read of the index for {@code indexKey}. Returns whether a segment is now due. */
  boolean recordMiss(Bytes indexKey) {
    StoredSegment stored = findSegment(indexKey);
    if (stored == null) {
      return uncoveredMissCount.incrementAndGet() == StoredSegment.MAX_MISS_COUNT;
    }
    return stored.recordMiss();
  }

  void recordSiteLookup() {
    siteLookupCount.incrementAndGet();
  }

  /**
   * Returns whether other nodes have supplied so many hints that a scan of the site's rows pays.
   */
  boolean hasManySiteLookups() {
    return siteLookupCount.get() >= MAX_SITE_LOOKUP_COUNT;
  }

  /** Returns whether lookups justify segments. A few ad hoc ones cause no scan. */
  boolean isInDemand() {
    return segmentBytes > 0 || uncoveredMissCount.get() >= StoredSegment.MAX_MISS_COUNT;
  }

  /** Outdates the segments to which {@code load} has added at least 1%. */
  void recordLoad(HintRequest.BulkLoad load, long deadlineNanos) {
    LoadState previous = loadState;
    // The end at one leader says nothing about the others, so it leaves the deadline unchanged.
    loadState =
        new LoadState(
            load.hasEnded() && previous != null ? previous.deadlineNanos() : deadlineNanos,
            load.timestamp());
    List<StoredSegment> affected =
        load.spans().stream().flatMap(span -> listSegments(span).stream()).toList();
    if (100 * load.skippedCount()
        >= affected.stream().mapToLong(stored -> stored.getSegment().entryCount()).sum()) {
      affected.forEach(stored -> stored.markOutdated(load.timestamp()));
    }
  }

  boolean isBeingLoaded(long nowNanos) {
    LoadState state = loadState;
    return state != null && nowNanos - state.deadlineNanos() < 0;
  }

  /** Returns the wall time at which the last known bulk load ended, or 0. */
  long getLoadTimestamp() {
    LoadState state = loadState;
    return state == null ? 0 : state.timestamp();
  }

  synchronized @Nullable StoredSegment findSegment(Bytes indexKey) {
    Map.Entry<Bytes, StoredSegment> floor = segments.floorEntry(indexKey);
    return floor != null && floor.getValue().getSegment().span().contains(indexKey)
        ? floor.getValue()
        : null;
  }

  /** Returns the segments that overlap {@code span}, in key order. */
  synchronized List<StoredSegment> listSegments(Span span) {
    StoredSegment first = findSegment(span.start());
    Bytes start = first == null ? span.start() : first.getSegment().span().start();
    return List.copyOf(segments.subMap(start, span.end()).values());
  }

  /** Replaces the segments that overlap {@code span} by {@code added}, if any, and returns them. */
  synchronized List<StoredSegment> replaceSegments(Span span, @Nullable StoredSegment added) {
    List<StoredSegment> removed = listSegments(span);
    removed.forEach(stored -> segments.remove(stored.getSegment().span().start()));
    if (added != null) {
      segments.put(added.getSegment().span().start(), added);
    }
    List<HintSegment> current = segments.values().stream().map(StoredSegment::getSegment).toList();
    segmentIndex = new HintSegmentIndex(current);
    segmentBytes = current.stream().mapToLong(HintSegment::getSizeBytes).sum();
    return removed;
  }

  long getSegmentBytes() {
    return segmentBytes;
  }

  long getTableBytes() {
    return table.getSizeBytes();
  }

  /** Returns whether a single hint was used since the previous call. */
  boolean pollTableUse() {
    boolean wasUsed = isTableUsed;
    isTableUsed = false;
    return wasUsed;
  }

  void clearTable() {
    table = new HintTable(maxTableBytes);
  }
}
