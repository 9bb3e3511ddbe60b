package dev.muro.storage.rocks;

import dev.muro.common.Bytes;
import dev.muro.common.BytesWriter;
import dev.muro.common.Span;
import dev.muro.common.ThreadClass;
import dev.muro.storage.Direction;
import dev.muro.storage.KeyFilter;
import dev.muro.storage.Store;
import dev.muro.storage.StoreException;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.StoreKeys;
import dev.muro.storage.StoreView;
import dev.muro.storage.buffer.NetWrites;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One {@link KeyFilter} of RocksDB's newest versions for each key space in which many lookups find
 * nothing, as those before inserts do. RocksDB would probe a filter in each of about ten files. See
 * journal/transfer-cost.md. Thread-safe.
 *
 * <p>A filter is published before the scan that fills it begins, and a write looks for filters
 * after RocksDB has it. So one of the two adds each key, before it leaves the write-behind buffer.
 */
final class AbsenceFilters {
  private static final Logger LOG = LoggerFactory.getLogger(AbsenceFilters.class);

  static final long MIN_MISS_COUNT = 2048;

  /** A scan starts after one miss per this many bytes: before it repays, to precede a peak. */
  private static final long SCANNED_BYTES_PER_MISS = 128 << 10;

  /** A scan of this many keys takes a few seconds. */
  private static final int DEFAULT_KEYS_PER_CHECK = 1 << 22;

  /**
   * With fewer misses since its last check, a scan stops, as when tails have begun to answer them.
   */
  private static final int MIN_MISSES_PER_CHECK = 64;

  /** Leaves room for three times as many keys. */
  private static final int INITIAL_BYTES_PER_KEY = 3;

  private static final int MIN_FILTER_BYTES = 32 << 10;
  private static final int SAMPLE_ENTRY_COUNT = 256;

  private static final int PREFIX_LENGTH = StoreKeys.PARTITION_PREFIX_LENGTH;

  private static final VarHandle INT_VIEW =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  private static final class KeySpace {
    /** The miss that lowers it to 0 starts a build, which sets it again when it ends. */
    final AtomicLong remainingMissCount = new AtomicLong(MIN_MISS_COUNT);

    volatile @Nullable KeyFilter filter;

    /** The misses without a selective filter since the last scan. Confined to the builder. */
    long unfilteredMissCount;

    /** Exceeds the keys that have overfilled a filter. Confined to the builder. */
    long minKeyCount;
  }

  private final Store store;
  private final long maxBytes;
  private final int keysPerCheck;
  private final Map<Integer, KeySpace> keySpaces = new ConcurrentHashMap<>();
  private final ExecutorService builder =
      Executors.newSingleThreadExecutor(ThreadClass.BACKGROUND.createFactory("key-filters-"));

  /** {@code maxBytes} bounds the heap that all filters of {@code store} take. */
  AbsenceFilters(Store store, long maxBytes) {
    this(store, maxBytes, DEFAULT_KEYS_PER_CHECK);
  }

  AbsenceFilters(Store store, long maxBytes, int keysPerCheck) {
    this.keysPerCheck = keysPerCheck;
    this.store = store;
    this.maxBytes = maxBytes;
  }

  /** Returns true only if RocksDB lacks {@code key}, or the write-behind buffer still has it. */
  boolean excludesKey(Bytes key) {
    KeyFilter filter = findFilter(key.unwrap(), 0, key.length());
    return filter != null && filter.excludesKey(key);
  }

  /** Records that RocksDB was searched for {@code key} in vain. */
  void recordMiss(Bytes key) {
    if (!hasKeySpace(key.unwrap(), 0, key.length())) {
      return;
    }
    KeySpace space =
        keySpaces.computeIfAbsent(readKeySpaceId(key.unwrap(), 0), _ -> new KeySpace());
    if (space.remainingMissCount.decrementAndGet() == 0) {
      try {
        builder.execute(() -> refreshFilter(space, Span.ofPrefix(key.slice(0, PREFIX_LENGTH))));
      } catch (RejectedExecutionException _) {
        LOG.trace("Built no filter, since the store is closing");
      }
    }
  }

  /** Call it after RocksDB has {@code writes}, and before the buffer drops them. */
  void recordWrites(Consumer<NetWrites.Visitor> writes) {
    // Orders RocksDB's write before the reads of the filters.
    VarHandle.fullFence();
    if (countBytes() == 0) {
      return;
    }
    writes.accept(
        (data, keyOffset, valueOffset, _, isDeletion) -> {
          KeyFilter filter = isDeletion ? null : findFilter(data, keyOffset, valueOffset);
          if (filter != null) {
            filter.addKey(Bytes.wrap(Arrays.copyOfRange(data, keyOffset, valueOffset)));
          }
        });
  }

  /** Drops the filters of {@code ranges}, which got keys in any other way. Their builds stop. */
  void clearRanges(List<Span> ranges) {
    keySpaces.forEach(
        (id, space) -> {
          Span range =
              Span.ofPrefix(
                  new BytesWriter()
                      .writeByte(StoreKeys.NEWEST_VERSION_SECTION)
                      .writeInt(id)
                      .toBytes());
          if (ranges.stream().anyMatch(range::overlaps)) {
            space.filter = null;
          }
        });
  }

  /** Returns a future that completes when the builds that have started have ended. */
  CompletableFuture<Void> whenBuildsEnd() {
    return CompletableFuture.runAsync(() -> {}, builder);
  }

  /** Starts no further build, and stops the running one without waiting for it. */
  void stopBuilds() {
    builder.shutdownNow();
  }

  private void refreshFilter(KeySpace space, Span range) {

    try {
      KeyFilter previous = space.filter;
      if (previous == null || previous.isFull()) {
        long rangeBytes = store.estimateSizeBytes(range);
        space.unfilteredMissCount += MIN_MISS_COUNT - space.remainingMissCount.get();
        if (space.unfilteredMissCount >= rangeBytes / SCANNED_BYTES_PER_MISS) {
          space.unfilteredMissCount = 0;
          buildFilter(
              space,
              range,
              Math.max(
                  estimateKeyCount(range, rangeBytes),
                  previous == null ? space.minKeyCount : previous.getKeyCount()));
        }
      }
    } catch (StoreException | IllegalStateException e) {
      // The store reports corruption by itself, and throws the latter once it is closed.
      LOG.debug("Cannot build the filter of range {}", range, e);
      space.filter = null;
    }
    space.remainingMissCount.set(MIN_MISS_COUNT);
  }

  private void buildFilter(KeySpace space, Span range, long keyCount) {
    space.filter = null;
    long sizeBytes = Math.max(MIN_FILTER_BYTES, keyCount * INITIAL_BYTES_PER_KEY);
    if (countBytes() + sizeBytes > maxBytes) {
      return;
    }
    KeyFilter filter = new KeyFilter(Math.toIntExact(sizeBytes / Long.BYTES));
    space.filter = filter;
    try (StoreView view = store.openScanView();
        StoreIterator entries = view.openIterator(range, Direction.FORWARD)) {
      long checkedCountdown = space.remainingMissCount.get();
      for (long scannedCount = 1; entries.next(); scannedCount++) {
        if (scannedCount % keysPerCheck == 0) {
          long countdown = space.remainingMissCount.get();
          space.minKeyCount = filter.isFull() ? 2 * scannedCount : space.minKeyCount;
          if (filter.isFull() || checkedCountdown - countdown < MIN_MISSES_PER_CHECK) {
            space.filter = null;
          }
          checkedCountdown = countdown;
        }
        if (space.filter == null || builder.isShutdown()) {
          return;
        }
        filter.addKey(entries.getKey());
      }
    }
    filter.markComplete();
  }

  private long estimateKeyCount(Span range, long rangeBytes) {
    int entryCount = 0;
    long byteCount = 1;
    try (StoreView view = store.openScanView();
        StoreIterator entries = view.openIterator(range, Direction.FORWARD)) {
      for (; entryCount < SAMPLE_ENTRY_COUNT && entries.next(); entryCount++) {
        byteCount += entries.getKey().length() + entries.getValue().length();
      }
    }
    return rangeBytes * entryCount / byteCount;
  }

  private long countBytes() {
    long byteCount = 0;
    for (KeySpace space : keySpaces.values()) {
      KeyFilter filter = space.filter;
      byteCount += filter == null ? 0 : filter.getSizeBytes();
    }
    return byteCount;
  }

  private @Nullable KeyFilter findFilter(byte[] data, int keyOffset, int endOffset) {
    KeySpace space =
        hasKeySpace(data, keyOffset, endOffset)
            ? keySpaces.get(readKeySpaceId(data, keyOffset))
            : null;
    return space == null ? null : space.filter;
  }

  private static boolean hasKeySpace(byte[] data, int keyOffset, int endOffset) {
    return endOffset - keyOffset >= PREFIX_LENGTH
        && data[keyOffset] == StoreKeys.NEWEST_VERSION_SECTION;
  }

  private static int readKeySpaceId(byte[] data, int keyOffset) {
    return (int) INT_VIEW.get(data, keyOffset + 1);
  }
}
