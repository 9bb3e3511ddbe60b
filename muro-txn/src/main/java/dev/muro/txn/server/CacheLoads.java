package dev.muro.txn.server;

import dev.muro.common.Span;
import dev.muro.storage.Direction;
import dev.muro.storage.Store;
import dev.muro.storage.WriteBatch;
import dev.muro.storage.cache.CacheEntry;
import dev.muro.storage.cache.RowCache;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ValueTransformer;
import dev.muro.txn.protocol.CacheLoadRequest;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.PackedWrites;
import dev.muro.txn.protocol.Timeouts;
import dev.muro.txn.routing.NodeServices;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Loads a key space's part of a group into the row cache or a mirror once it is read often, so that
 * a peak does not begin with the first read of every row.
 */
final class CacheLoads {

  /** A prime, so that it samples every round of a periodic workload. */
  private static final int ROUNDS_PER_SAMPLE = 61;

  private static final int SAMPLES_PER_LOAD = 8;
  private static final long STEP_INTERVAL_NANOS = 5 * Timeouts.MILLISECOND;

  /** Loads may replace half of the cache in this time, and one load a sixth. */
  private static final long BUDGET_PERIOD_NANOS = 600_000 * Timeouts.MILLISECOND;

  /** The reads that one load serves. {@code direction} is null for point reads. */
  record Shape(Span span, @Nullable Direction direction) {}

  private record Sample(DirectReads.PermittedSpan permitted, ReadRequest read) {}

  private final NodeServices node;
  private final Store store;
  private final DirectReads permits;
  private final ValueTransformer transformer;
  private final Queue<Sample> samples = new ConcurrentLinkedQueue<>();
  private final List<CacheLoad> runningLoads = new ArrayList<>();
  private @Nullable CacheLoad localLoad;

  /** Any thread increments it, and a lost increment is harmless. */
  private int roundCount;

  private long recentlyLoadedBytes;
  private long capacityBytes;

  CacheLoads(NodeServices node, Store store, DirectReads permits, ValueTransformer transformer) {
    this.node = node;
    this.store = store;
    this.permits = permits;
    this.transformer = transformer;
  }

  /** Returns {@code read} within the limits of a cached result, or null if none can serve it. */
  static @Nullable ReadRequest limitToCacheable(ReadRequest read) {
    if (!(read instanceof ReadRequest.Scan scan)) {
      return read;
    }
    int maxRows = Math.min(scan.maxRows(), RowCache.MAX_SCAN_ENTRY_COUNT);
    return scan.span().end().equals(scan.span().start().prefixEnd())
        ? new ReadRequest.Scan(
            scan.span(), scan.reverse(), maxRows, scan.maxBytes(), scan.rowKeySpaceId())
        : null;
  }

  /** Counts a round whose {@code reads} were admitted under {@code spans}. Thread-safe. */
  void recordRound(List<ReadRequest> reads, List<DirectReads.PermittedSpan> spans) {
    if (++roundCount % ROUNDS_PER_SAMPLE == 0) {
      int index = Math.floorMod(roundCount / ROUNDS_PER_SAMPLE, reads.size());
      samples.add(new Sample(spans.get(index), reads.get(index)));
    }
  }

  /** Must be called with each batch that a replica applies. */
  void recordBatch(WriteBatch batch) {
    for (int index = 0; index < runningLoads.size(); index++) {
      runningLoads.get(index).recordBatch(batch);
    }
  }

  /** Returns a load from this node's store, which the caller must finish or cancel. */
  CacheLoad startLoad(CacheLoadRequest request) {
    runningLoads.add(new CacheLoad(node, store, permits, transformer, request));
    return runningLoads.getLast();
  }

  /** Adds the {@code entries} of a load to {@code cache}. */
  void putEntries(RowCache cache, List<CacheEntry> entries) {
    for (CacheEntry entry : entries) {
      cache.putEntry(entry);
      recentlyLoadedBytes += entry.getSizeBytes();
    }
  }

  void runTick() {
    runningLoads.removeIf(CacheLoad::isFinished);
    recentlyLoadedBytes -=
        Math.min(
            recentlyLoadedBytes, capacityBytes / 2 / (BUDGET_PERIOD_NANOS / Timeouts.TICK_NANOS));
    for (Sample sample; (sample = samples.poll()) != null; ) {
      RowCache cache = sample.permitted().permit().getCache();
      boolean isUserKey = Span.USER.contains(KeyRange.ofRead(sample.read()).start());
      ReadRequest example = isUserKey ? limitToCacheable(sample.read()) : null;
      if (cache != null && example != null) {
        countSample(sample.permitted(), cache, example);
      }
    }
  }

  private void countSample(
      DirectReads.PermittedSpan permitted, RowCache cache, ReadRequest example) {
    capacityBytes = cache.getCapacityBytes();
    Mirror mirror = permitted.permit().getMirror();
    Span span =
        permitted.span().intersect(PackedWrites.getKeySpace(KeyRange.ofRead(example).start()));
    Direction direction =
        example instanceof ReadRequest.Scan scan
            ? (scan.reverse() ? Direction.REVERSE : Direction.FORWARD)
            : null;
    if (span == null) {
      return;
    }
    Shape shape = new Shape(span, direction);
    Map<Shape, Integer> sampleCounts = permitted.permit().getSampleCounts();
    int count = sampleCounts.getOrDefault(shape, 0);
    boolean isBusy =
        recentlyLoadedBytes > capacityBytes / 2
            || (mirror == null ? localLoad != null : mirror.isLoading());
    if (count < SAMPLES_PER_LOAD || (count == SAMPLES_PER_LOAD && !isBusy)) {
      sampleCounts.put(shape, count + 1);
    }
    if (count == SAMPLES_PER_LOAD && !isBusy) {
      CacheLoadRequest request = new CacheLoadRequest(span, example, capacityBytes / 6);
      if (mirror == null) {
        localLoad = startLoad(request);
        continueLocalLoad(localLoad, cache);
      } else {
        mirror.requestLoad(request);
      }
    }
  }

  private void continueLocalLoad(CacheLoad load, RowCache cache) {
    putEntries(cache, load.takeEntries());
    if (load.isFinished()) {
      localLoad = null;
    } else {
      node.schedule(STEP_INTERVAL_NANOS, () -> continueLocalLoad(load, cache));
    }
  }
}
