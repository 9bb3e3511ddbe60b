package dev.muro.table;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import dev.muro.common.Environment;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.net.Transport;
import dev.muro.replica.Layout;
import dev.muro.txn.api.KvClient;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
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

  private final Executor executor;
  private final Supplier<Layout> layouts;

  /** Newer than the segments, so it is consulted first. */
  private final HintTable table;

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
    this.executor = executor;
    this.table = new HintTable(maxBytes / LEARNED_MEMORY_DIVISOR);
    this.segments =
        new HintSegmentCache(environment, transport, client.withoutSampling(), executor, maxBytes);
  }

  @Override
  public @Nullable Bytes findSuffix(Bytes indexKey) {
    Bytes learned = table.findSuffix(indexKey);
    if (learned != null) {
      return learned;
    }
    HintSegment segment = segments.findSegment(indexKey);
    return segment == null ? null : segment.findSuffix(indexKey);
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

  @Override
  public void recordSuffix(Bytes indexKey, Bytes suffix) {
    table.putSuffix(indexKey, suffix);
    int keySpaceId = StorageKeys.getKeySpaceId(indexKey);
    AtomicLong budget =
        missBudgets.computeIfAbsent(keySpaceId, _ -> new AtomicLong(FIRST_LOAD_MISS_COUNT));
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
        scanner.accept((indexKey, suffix) -> table.putSuffix(indexKey, suffix));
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
      // The next load keeps the segments that this one has stored.
      LOG.info("loading the hints of key space {} failed: {}", keySpaceId, e.getMessage());
      return FIRST_LOAD_MISS_COUNT;
    }
    if (load.isMemoryFull) {
      LOG.info("key space {} has more than the {} hints that fit", keySpaceId, load.entryCount);
      return Long.MAX_VALUE;
    }
    loadTimestamps.put(keySpaceId, load.maxTimestamp.get());
    LOG.info("loaded {} hints of key space {}", load.entryCount, keySpaceId);
    return FIRST_LOAD_MISS_COUNT + load.entryCount.get() / ENTRIES_PER_MISS;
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
      minimumTimestamp = loadTimestamps.getOrDefault(keySpaceId, 0L) + 1;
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
