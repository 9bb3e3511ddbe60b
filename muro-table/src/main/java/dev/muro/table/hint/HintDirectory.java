package dev.muro.table.hint;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.common.Clock;
import dev.muro.common.Environment;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.net.Transport;
import dev.muro.replica.Layout;
import dev.muro.txn.api.KvClient;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's hints for all unique global indexes. It learns single keys from lookups. Lookups of a
 * large table rarely repeat, so after enough misses it also loads hints for the whole index in the
 * background.
 */
public final class HintDirectory implements KeyHints {
  private static final Logger LOG = LoggerFactory.getLogger(HintDirectory.class);

  /** The misses after which an index is first loaded. A few ad hoc lookups cause no scan. */
  private static final long FIRST_LOAD_MISS_COUNT = 16;

  /**
   * A miss costs a round trip, in which a link carries about this many entries. Reloading once the
   * misses have cost as much as the last load at most doubles the cost of the best schedule.
   */
  private static final long ENTRIES_PER_MISS = 2_000;

  /** After a scan of a table's rows, the next one waits this many times as long as it took. */
  private static final long ROW_SCAN_PAUSE_FACTOR = 20;

  /** Single learned hints, on the heap, may take the segments' memory divided by this. */
  private static final int LEARNED_MEMORY_DIVISOR = 4;

  /** The groups of one index that are loaded at once. */
  private static final int MAX_PARALLEL_LOADS = 4;

  /** The misses of a smaller table end within a few round trips. */
  private static final double MIN_PRELOADED_ROW_COUNT = 100_000;

  /** Twice an entry's usual size, so that half of the memory is left to indexes that are missed. */
  private static final long BYTES_PER_PRELOADED_ENTRY = 20;

  private static final double RELOAD_GROWTH_FACTOR = 1.25;
  private static final double STABLE_GROWTH_FACTOR = 1.01;

  /**
   * Row counts are refreshed about as often as they are checked, so one equal pair shows nothing.
   */
  private static final int MIN_STABLE_CALL_COUNT = 2;

  /** A load takes cached segments of up to twice this age. Older ones may lack many rows. */
  private static final long MAX_AGE_STEP_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** A load that finds this multiple of the previous one's entries may have missed later rows. */
  private static final double UNSETTLED_GROWTH_FACTOR = 1.005;

  /** {@code absentKeyCount} counts the later misses for which the load had no hint at all. */
  private record LoadResult(long entryCount, AtomicLong absentKeyCount, boolean hasGrown) {}

  private record Growth(double preloadedRowCount, double lastRowCount, int stableCallCount) {}

  private final long maxPreloadedEntryCount;
  private final Map<Integer, LoadResult> lastLoads = new ConcurrentHashMap<>();
  private Map<Integer, Growth> growths = Map.of();
  private final Executor executor;
  private final Supplier<Layout> layouts;
  private final Clock clock;

  private final HintTable table;

  /**
   * By key hash, whether a learned hint contradicts a segment. Otherwise a segment's hint spares
   * the lookup in {@link #table}. A lost update costs one more miss.
   */
  private final boolean[] correctedBuckets = new boolean[4096];

  private final HintSegmentCache segments;

  /** By key space: the highest timestamp of the segments of its last load. */
  private final Map<Integer, Long> loadTimestamps = new ConcurrentHashMap<>();

  /** By key space: the misses left until the next load. Not positive while a load runs. */
  private final Map<Integer, AtomicLong> missBudgets = new ConcurrentHashMap<>();

  /** By key space: when its table's rows may be scanned again. Each is also that scan's lock. */
  private final Map<Integer, AtomicLong> nextRowScanNanos = new ConcurrentHashMap<>();

  /**
   * Creates a directory whose segments take at most {@code maxBytes} of direct memory, and whose
   * loads block threads of {@code executor}.
   */
  public HintDirectory(
      Environment environment,
      Transport transport,
      KvClient client,
      Supplier<Layout> layouts,
      Executor executor,
      long maxBytes) {
    this.layouts = layouts;
    this.clock = environment.clock();
    this.maxPreloadedEntryCount = maxBytes / BYTES_PER_PRELOADED_ENTRY;
    this.executor = executor;
    this.table = new HintTable(maxBytes / LEARNED_MEMORY_DIVISOR);
    this.segments =
        new HintSegmentCache(environment, transport, client.withoutSampling(), executor, maxBytes);
  }

  @Override
  public @Nullable Bytes findSuffix(Bytes indexKey) {
    Bytes loaded = findLoadedSuffix(indexKey);
    Bytes learned =
        loaded == null || correctedBuckets[getBucket(indexKey)] ? table.findSuffix(indexKey) : null;
    return learned == null ? loaded : learned;
  }

  private @Nullable Bytes findLoadedSuffix(Bytes indexKey) {
    HintSegment segment = segments.findSegment(indexKey);
    return segment == null ? null : segment.findSuffix(indexKey);
  }

  private void learnSuffix(Bytes indexKey, Bytes suffix) {
    table.putSuffix(indexKey, suffix);
    Bytes loaded = findLoadedSuffix(indexKey);
    if (loaded != null && !loaded.equals(suffix)) {
      correctedBuckets[getBucket(indexKey)] = true;
    }
  }

  private int getBucket(Bytes indexKey) {
    return indexKey.hashCode() & (correctedBuckets.length - 1);
  }

  /** Frees the hints of indexes that {@code catalog} no longer has. */
  public void retainIndexes(Catalog catalog) {
    Set<Integer> live =
        catalog.tables().values().stream()
            .flatMap(descriptor -> descriptor.indexes().stream())
            .map(IndexDescriptor::keySpaceId)
            .collect(Collectors.toSet());
    segments.retainKeySpaces(live::contains);
  }

  /**
   * Loads the indexes of large tables before their first miss: after a start, and once a table has
   * grown by a quarter and then stopped. A load during that growth is repeated after a few misses.
   * Call it every few seconds, from one thread.
   */
  public void preloadIndexes(Catalog catalog, ToDoubleFunction<TableDescriptor> rowCounts) {
    Map<Integer, Growth> current = new HashMap<>();
    double remainingEntryCount = (double) maxPreloadedEntryCount;
    for (TableDescriptor descriptor : catalog.tables().values()) {
      double rowCount = rowCounts.applyAsDouble(descriptor);
      for (IndexDescriptor index : descriptor.indexes()) {
        if (index.kind() == IndexDescriptor.Kind.GLOBAL
            && index.unique()
            && rowCount >= MIN_PRELOADED_ROW_COUNT
            && rowCount <= remainingEntryCount) {
          remainingEntryCount -= rowCount;
          current.put(index.keySpaceId(), preloadIfGrown(index.keySpaceId(), rowCount));
        }
      }
    }
    growths = current;
  }

  private Growth preloadIfGrown(int keySpaceId, double rowCount) {
    Growth growth = growths.getOrDefault(keySpaceId, new Growth(0, 0, 0));
    int stableCallCount =
        rowCount > STABLE_GROWTH_FACTOR * growth.lastRowCount() ? 0 : growth.stableCallCount() + 1;
    LoadResult last =
        lastLoads.getOrDefault(keySpaceId, new LoadResult(0, new AtomicLong(), false));
    double loadedCount = Math.max(growth.preloadedRowCount(), (double) last.entryCount());
    AtomicLong budget = getMissBudget(keySpaceId);
    boolean isIncomplete = last.hasGrown() && last.absentKeyCount().get() >= FIRST_LOAD_MISS_COUNT;
    boolean isDue =
        stableCallCount >= MIN_STABLE_CALL_COUNT
            && (isIncomplete || rowCount > RELOAD_GROWTH_FACTOR * loadedCount);

    if (isDue && budget.getAndUpdate(missCount -> Math.min(missCount, 0)) > 0) {
      executor.execute(() -> budget.set(loadIndex(keySpaceId)));
    }
    return new Growth(isDue ? rowCount : growth.preloadedRowCount(), rowCount, stableCallCount);
  }

  private AtomicLong getMissBudget(int keySpaceId) {
    return missBudgets.computeIfAbsent(keySpaceId, _ -> new AtomicLong(FIRST_LOAD_MISS_COUNT));
  }

  @Override
  public void recordSuffix(Bytes indexKey, Bytes suffix) {
    learnSuffix(indexKey, suffix);
    int keySpaceId = StorageKeys.getKeySpaceId(indexKey);
    Bytes loaded = findLoadedSuffix(indexKey);
    if (suffix.equals(loaded)) {
      return;
    }
    LoadResult last = lastLoads.get(keySpaceId);
    // A wrong hint is usually a hash collision, which the next load would repeat.
    if (loaded == null && last != null) {
      last.absentKeyCount().incrementAndGet();
    }
    AtomicLong budget = getMissBudget(keySpaceId);
    if (budget.decrementAndGet() == 0) {
      executor.execute(() -> budget.set(loadIndex(keySpaceId)));
    }
  }

  @Override
  public void loadFromRows(int keySpaceId, Consumer<BiConsumer<Bytes, Bytes>> scanner) {
    AtomicLong dueNanos =
        nextRowScanNanos.computeIfAbsent(keySpaceId, _ -> new AtomicLong(System.nanoTime()));
    synchronized (dueNanos) {
      long startNanos = System.nanoTime();
      if (startNanos - dueNanos.get() >= 0) {
        scanner.accept(this::learnSuffix);
        long endNanos = System.nanoTime();
        dueNanos.set(endNanos + ROW_SCAN_PAUSE_FACTOR * (endNanos - startNanos));
      }
    }
  }

  /** Returns the number of misses after which to load the index again. */
  private long loadIndex(int keySpaceId) {
    IndexLoad load = new IndexLoad(keySpaceId);
    try {
      Futures.await(
          Futures.collectAll(
              Stream.generate(() -> CompletableFuture.supplyAsync(load::loadRanges, executor))
                  .limit(MAX_PARALLEL_LOADS)
                  .toList()));
    } catch (MuroException e) {

      LOG.info("loading the hints of key space {} failed: {}", keySpaceId, e.getMessage());
      return FIRST_LOAD_MISS_COUNT;
    }
    if (load.isMemoryFull) {
      LOG.info("key space {} has more than the {} hints that fit", keySpaceId, load.entryCount);
      return Long.MAX_VALUE;
    }
    long entryCount = load.entryCount.get();
    long missBudget = FIRST_LOAD_MISS_COUNT + entryCount / ENTRIES_PER_MISS;
    lastLoads.compute(
        keySpaceId,
        (_, previous) ->
            new LoadResult(
                entryCount,
                new AtomicLong(),
                previous == null || entryCount > UNSETTLED_GROWTH_FACTOR * previous.entryCount()));
    loadTimestamps.put(keySpaceId, load.maxTimestamp.get());
    LOG.info("loaded {} hints of key space {}", load.entryCount, keySpaceId);
    return missBudget;
  }

  /** One load of an index, which several threads share. */
  private final class IndexLoad {
    private final Queue<Layout.Segment> ranges;
    private final long minimumTimestamp;
    private final AtomicLong entryCount = new AtomicLong();
    private final AtomicLong maxTimestamp = new AtomicLong();
    private volatile boolean isMemoryFull;

    IndexLoad(int keySpaceId) {
      ranges =
          new ConcurrentLinkedQueue<>(
              layouts
                  .get()
                  .partitionSpan(StorageKeys.createSpan(keySpaceId, StorageKeys.ALL_SUFFIXES)));
      // Rounded, so that the nodes that load at about the same time share their fetches.
      long recentNanos = (clock.getWallNanos() / MAX_AGE_STEP_NANOS - 1) * MAX_AGE_STEP_NANOS;
      minimumTimestamp = Math.max(recentNanos, loadTimestamps.getOrDefault(keySpaceId, 0L) + 1);
    }

    /** Loads ranges until none is left, and returns how many. */
    int loadRanges() {
      int rangeCount = 0;
      for (Layout.Segment range = ranges.poll(); range != null; range = ranges.poll()) {
        loadRange(range.span(), range.route().leader());
        rangeCount++;
      }
      return rangeCount;
    }

    private void loadRange(Span span, NodeId leader) {
      for (Bytes key = span.start(); span.contains(key) && !isMemoryFull; ) {
        for (HintSegment segment :
            segments.getSegments(
                new HintSegmentCache.Fetch(new Span(key, span.end()), minimumTimestamp, leader))) {
          if (segments.findSegment(key) == null && !segments.hasMemoryFor(segment)) {
            isMemoryFull = true;
            return;
          }
          maxTimestamp.accumulateAndGet(segment.timestamp(), Math::max);
          entryCount.addAndGet(segment.entryCount());
          key = segment.span().end();
        }
      }
    }
  }
}
