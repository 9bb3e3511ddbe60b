package dev.muro.table;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import dev.muro.common.Environment;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.net.Transport;
import dev.muro.txn.api.KvClient;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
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

  private final Executor executor;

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
      Executor executor,
      long maxBytes) {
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
    long entryCount = 0;
    Span span = StorageKeys.createSpan(keySpaceId, StorageKeys.ALL_SUFFIXES);
    long minimumTimestamp = loadTimestamps.getOrDefault(keySpaceId, 0L) + 1;
    try {
      for (Bytes key = span.start(); span.contains(key); ) {
        HintSegment segment =
            segments.getSegment(new HintSegmentCache.Fetch(key, minimumTimestamp));
        if (segments.findSegment(key) == null) {
          LOG.info("key space {} has more than the {} hints that fit", keySpaceId, entryCount);
          return Long.MAX_VALUE;
        }
        loadTimestamps.merge(keySpaceId, segment.timestamp(), Math::max);
        entryCount += segment.entryCount();
        key = segment.span().end();
      }
      LOG.info("loaded {} hints of key space {}", entryCount, keySpaceId);
    } catch (MuroException e) {
      LOG.info("loading the hints of key space {} failed: {}", keySpaceId, e.getMessage());
    }
    return FIRST_LOAD_MISS_COUNT + entryCount / ENTRIES_PER_MISS;
  }
}
