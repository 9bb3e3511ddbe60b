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
  private volatile boolean isCopiedWhole;
  private volatile boolean exceedsMemory;

  /** The misses of keys outside all segments. */
  private final AtomicLong uncoveredMissCount = new AtomicLong();

  /** Whether {@link #table} has answered since {@link #pollTableUse}. A lost update is harmless. */
  private boolean isTableUsed;

  /** The last report of a bulk load, if any. */
  private volatile @Nullable LoadState loadState;

  /** Null for the primary index, and for a table whose suffixes don't end with its key. */
  private volatile @Nullable PrimaryKeyLink link;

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

  /** Sets the link of this index's table, which is ignored if it leads to this index. */
  void setLink(@Nullable PrimaryKeyLink tableLink) {
    link = tableLink == null || equals(tableLink.primaryHints()) ? null : tableLink;
  }

  @Nullable PrimaryKeyLink getLink() {
    return link;
  }

  /** Returns the key in the primary index that a segment has for {@code indexKey}, or null. */
  @Nullable Bytes findPrimaryIndexKey(Bytes indexKey) {
    PrimaryKeyLink current = link;
    HintSegment segment = current == null ? null : segmentIndex.findSegment(indexKey);
    Bytes primaryKey =
        segment != null && segment.hasPrimaryKeys()
            ? segment.findValue(indexKey, HintTable.hashKey(indexKey))
            : null;
    return current == null || primaryKey == null ? null : current.createIndexKey(primaryKey);
  }

  private @Nullable Bytes findStoredSuffix(Bytes indexKey, long hash) {
    HintSegment segment = segmentIndex.findSegment(indexKey);
    Bytes value = segment == null ? null : segment.findValue(indexKey, hash);
    if (segment == null || value == null || !segment.hasPrimaryKeys()) {
      return value;
    }
    PrimaryKeyLink current = link;
    return current == null
        ? null
        : current.primaryHints().findSuffix(current.createIndexKey(value));
  }

  @Nullable Bytes findSuffix(Bytes indexKey) {
    long hash = HintTable.hashKey(indexKey);
    Bytes stored = findStoredSuffix(indexKey, hash);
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
    // A primary key without a hint may get one later, which would then hide this one.
    if (previous != null || findPrimaryIndexKey(indexKey) != null) {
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

  /** Reports that another node needs the segments that this one owns. */
  void recordDemand() {
    uncoveredMissCount.accumulateAndGet(StoredSegment.MAX_MISS_COUNT, Math::max);
  }

  void recordSiteLookup() {
    siteLookupCount.incrementAndGet();
  }

  /** Returns whether other nodes have supplied so many hints that having them here pays. */
  boolean hasManySiteLookups() {
    return siteLookupCount.get() >= MAX_SITE_LOOKUP_COUNT;
  }

  /** Returns whether this node keeps all segments, and not only those that it owns. */
  boolean isCopiedWhole() {
    return isCopiedWhole;
  }

  /** Records whether all segments fit on this node, and whether it keeps them. */
  void recordCopyDecision(boolean fits, boolean isCopiedWhole) {
    this.exceedsMemory = !fits;
    this.isCopiedWhole = isCopiedWhole;
  }

  /** Returns whether only a scan of the rows that its site leads can spare this node's lookups. */
  boolean needsRowsOfSite() {
    return exceedsMemory && hasManySiteLookups();
  }

  /** Returns whether lookups justify segments. A few ad hoc ones cause no scan. */
  boolean isInDemand() {
    return segmentBytes > 0
        || hasManySiteLookups()
        || uncoveredMissCount.get() >= StoredSegment.MAX_MISS_COUNT;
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
