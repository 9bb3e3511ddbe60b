package dev.muro.storage.rocks;

import dev.muro.common.Bytes;
import dev.muro.common.DiskSpace;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.storage.StoreException;
import dev.muro.storage.StoreKeys;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes deleted data from the table files, which RocksDB compacts only as new data arrives. A
 * compaction keeps what open views read, and RocksDB repeats it once they are closed. Thread-safe.
 */
final class StoreCompactor {
  private static final Logger LOG = LoggerFactory.getLogger(StoreCompactor.class);
  private static final long POLL_INTERVAL_SECONDS = 5;
  private static final long MIN_FULL_INTERVAL_SECONDS = 60;

  /** The mean rate at which full compactions may rewrite the store. */
  private static final long FULL_BYTES_PER_SECOND = 512 << 10;

  /** The same in files. Each key space has its own, whose rewrite takes about 3 ms. */
  private static final long FULL_FILES_PER_SECOND = 4;

  /** A smaller deleted range waits for the next full compaction. */
  private static final long MIN_RANGE_BYTES = 4 << 20;

  /**
   * The same for records. A large transaction's spill and chunks exceed it, but outcomes do not.
   */
  private static final long MIN_RECORD_RANGE_BYTES = 64 << 20;

  /** Exceeds the output of one compaction job, which RocksDB limits to about 25 files. */
  private static final long MAX_OUTPUT_BYTES = 1L << 30;

  private static final Span ALL_KEYS = new Span(Bytes.of(0), Bytes.of(0xFF));
  private static final Span USER_KEYS =
      new Span(Bytes.of(StoreKeys.NEWEST_VERSION_SECTION), ALL_KEYS.end());

  private final RocksStore store;
  private final RocksDB database;
  private final Path directory;
  private final LoadMode loadMode;
  private final RocksSegments segments;
  private final BlockingQueue<Span> deletedRanges = new LinkedBlockingQueue<>(1 << 16);
  private final CompactRangeOptions options =
      new CompactRangeOptions().setExclusiveManualCompaction(false);
  private final ScheduledExecutorService executor =
      Executors.newScheduledThreadPool(
          2, Thread.ofPlatform().name("store-compactor").daemon().factory());
  private long fullCompactionNanos = System.nanoTime();

  StoreCompactor(
      RocksStore store,
      RocksDB database,
      Path directory,
      LoadMode loadMode,
      RocksSegments segments) {
    this.segments = segments;
    this.loadMode = loadMode;
    this.store = store;
    this.database = database;
    this.directory = directory;
  }

  void startPolling() {
    // A compaction can take minutes, so the load mode has a thread of its own.
    for (LongConsumer task : List.<LongConsumer>of(this::compactIfDue, this::updateLoadMode)) {
      var _ =
          executor.scheduleWithFixedDelay(
              () -> task.accept(System.nanoTime()),
              POLL_INTERVAL_SECONDS,
              POLL_INTERVAL_SECONDS,
              TimeUnit.SECONDS);
    }
  }

  void updateLoadMode(long nowNanos) {
    runLogged(
        "change of the compaction options",
        () -> {
          // RocksDB writes its options to a file.
          if (measureSpaceAfter(0) != DiskSpace.EXHAUSTED) {
            loadMode.updateOptions(nowNanos);
          }
        });
  }

  /** Records range deletions. Those that exceed the queue wait for the next full compaction. */
  void recordDeletions(List<Span> ranges) {
    for (Span range : ranges) {
      var _ = deletedRanges.offer(range);
    }
  }

  synchronized void compactIfDue(long nowNanos) {
    runLogged("compaction", () -> runDueCompactions(nowNanos));
  }

  private void runLogged(String operationName, RocksStore.NativeCall call) {
    try {
      store.runNative(operationName, call);
    } catch (StoreException e) {
      if (!executor.isShutdown()) {
        LOG.warn("Cannot compact the store", e);
      }
    }
  }

  private void runDueCompactions(long nowNanos) throws RocksDBException, IOException {
    // After a flush that finds the disk full, RocksDB would refuse all writes.
    if (measureSpaceAfter(0) != DiskSpace.EXHAUSTED) {
      List<Span> ranges = new ArrayList<>();
      deletedRanges.drainTo(ranges);
      if (!ranges.isEmpty()) {
        store.drainBuffer();
      }
      segments.getManifest().deleteObsoleteFiles(store::flush);
      compactRanges(SpanSets.normalize(ranges).stream().filter(this::isWorthCompacting).toList());
    }
    long elapsedSeconds = TimeUnit.NANOSECONDS.toSeconds(nowNanos - fullCompactionNanos);
    if (elapsedSeconds < MIN_FULL_INTERVAL_SECONDS) {
      return;
    }
    long storeBytes = segments.estimateDatabaseBytes(ALL_KEYS);
    if (elapsedSeconds >= storeBytes / FULL_BYTES_PER_SECOND
        && elapsedSeconds >= database.getLiveFilesMetaData().size() / FULL_FILES_PER_SECOND
        && measureSpaceAfter(Math.min(storeBytes, MAX_OUTPUT_BYTES)) == DiskSpace.AVAILABLE) {
      fullCompactionNanos = nowNanos;
      compactRanges(List.of(ALL_KEYS));
    }
  }

  private DiskSpace measureSpaceAfter(long outputBytes) throws IOException {
    FileStore fileSystem = Files.getFileStore(directory);
    return DiskSpace.classify(
        fileSystem.getUsableSpace() - outputBytes, fileSystem.getTotalSpace());
  }

  private boolean isWorthCompacting(Span range) {
    return segments.estimateDatabaseBytes(range)
        >= (range.overlaps(USER_KEYS) ? MIN_RANGE_BYTES : MIN_RECORD_RANGE_BYTES);
  }

  /** Flushes once, since each new file of level 0 makes a compaction rewrite the next level. */
  private void compactRanges(List<Span> ranges) throws RocksDBException {
    if (!ranges.isEmpty()) {
      store.flush();
    }
    for (Span range : ranges) {
      database.compactRange(
          database.getDefaultColumnFamily(), range.start().unwrap(), range.end().unwrap(), options);
    }
  }

  /** Cancels the running compaction and waits for its end. Idempotent. */
  void stopCompactions() {
    synchronized (options) {
      if (!executor.isShutdown()) {
        executor.shutdown();
        options.setCanceled(true);
        executor.close();
        options.close();
      }
    }
  }
}
