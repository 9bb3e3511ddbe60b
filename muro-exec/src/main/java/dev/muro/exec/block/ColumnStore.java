package dev.muro.exec.block;

import dev.muro.common.Bytes;
import dev.muro.common.BytesWriter;
import dev.muro.common.ThreadClass;
import dev.muro.common.resource.BackgroundBudget;
import dev.muro.common.resource.BackgroundClass;
import dev.muro.exec.column.BatchCodec;
import dev.muro.exec.column.ColumnBatch;
import dev.muro.storage.Store;
import dev.muro.storage.StoreView;
import dev.muro.storage.mvcc.Mvcc;
import dev.muro.storage.mvcc.ObservedStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The column blocks of one node. Thread-safe. */
public final class ColumnStore {
  private static final long MAINTENANCE_INTERVAL_MILLIS = 200;

  private static final long MAINTENANCE_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

  /** A block whose build takes longer is not installed. Each build searches this long a list. */
  private static final long PURGE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final long MIN_LOG_BYTES = 8 << 20;
  private static final long MAX_UNUSED_NANOS = TimeUnit.HOURS.toNanos(24);

  /** Bounds the disk that a block may take from a nearly full store. */
  private static final long MIN_FREE_DISK_BYTES = 1L << 30;

  private static final Logger LOGGER = LoggerFactory.getLogger(ColumnStore.class);

  final BlockLimits limits;
  final ChangeLog log;
  final BlockIndex index;
  final AtomicLong builtRowCount = new AtomicLong();

  private final Path directory;
  private final ObservedStore store;
  private final AtomicLong fileCount = new AtomicLong();
  private final AtomicLong openedBlockCount = new AtomicLong();
  private final AtomicBoolean hasLoggedFailure = new AtomicBoolean();

  /** These three are written by {@link #runMaintenance}. */
  private Bytes refreshPosition = Bytes.EMPTY;

  private long purgedAtNanos = System.nanoTime();
  private volatile long purgeSequence;

  /** Creates an empty cache of {@code store}, and deletes what {@code directory} holds. */
  public ColumnStore(Store store, Path directory, BlockLimits limits) throws IOException {

    this.directory = Files.createDirectories(directory);
    this.limits = limits;
    log = new ChangeLog(Math.max(MIN_LOG_BYTES, limits.heapBytes() / 4));
    this.store = new ObservedStore(store, log);
    index = new BlockIndex(log, limits);
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.toList()) {
        Files.delete(file);
      }
    }
  }

  /** Returns the store through which all writes must go. */
  public ObservedStore getObservedStore() {
    return store;
  }

  /** Returns how many rows were read from the store to build blocks. */
  public long getBuiltRowCount() {
    return builtRowCount.get();
  }

  public long getHeapBytes() {
    return index.getHeapBytes();
  }

  public long getDiskBytes() {
    return index.getDiskBytes();
  }

  /** Starts a thread that calls {@link #runMaintenance} until the result is closed. */
  public AutoCloseable startMaintenance(BackgroundBudget budget) {
    ScheduledExecutorService thread =
        Executors.newSingleThreadScheduledExecutor(
            ThreadClass.BACKGROUND.createFactory("column-blocks-"));
    var _ =
        thread.scheduleWithFixedDelay(
            () -> {
              try {
                long startNanos = System.nanoTime();
                runMaintenance();
                LockSupport.parkNanos(
                    budget.chargeWork(
                        BackgroundClass.COLUMN_BLOCKS, System.nanoTime() - startNanos));
              } catch (RuntimeException e) {
                LOGGER.warn("maintenance of the column blocks failed", e);
              }
            },
            MAINTENANCE_INTERVAL_MILLIS,
            MAINTENANCE_INTERVAL_MILLIS,
            TimeUnit.MILLISECONDS);
    return thread;
  }

  /** Applies changes to some blocks, so that neither they nor the next scan's work pile up. */
  public synchronized void runMaintenance() {
    long startNanos = System.nanoTime();
    if (startNanos - purgedAtNanos > PURGE_INTERVAL_NANOS) {
      index.dropBlocksUnusedFor(MAX_UNUSED_NANOS);
      index.forgetUncoveredChanges(purgeSequence);
      purgeSequence = log.takeSequence();
      purgedAtNanos = startNanos;
    }
    index.dropUnscannedKeySpaces();

    int minChangeCount = Math.max(1, limits.blockRowCount() / (isShortOfHeap() ? 512 : 64));
    try (BlockLoader loader = new BlockLoader(this)) {
      do {
        Bytes start = index.findChangedBlock(refreshPosition, minChangeCount);
        refreshPosition = Objects.requireNonNullElse(start, Bytes.EMPTY);
        if (start == null) {
          return;
        }
        refreshBlock(loader);
      } while (System.nanoTime() - startNanos < MAINTENANCE_STEP_NANOS);
    }
  }

  /** Returns the sequence below which the index will soon refuse the blocks of a view. */
  long getNextMinSequence() {
    return purgeSequence;
  }

  /** Counts a cached block that a scan has opened, and returns whether it must be verified. */
  boolean countOpenedBlock() {
    return openedBlockCount.incrementAndGet() % limits.verificationInterval() == 0;
  }

  boolean isShortOfHeap() {
    return index.getHeapBytes() > limits.heapBytes() / 2;
  }

  /** Writes {@code rows} to a new file. Returns null if there is no room or the write fails. */
  @Nullable BlockFile writeFile(ColumnBatch rows, BatchCodec codec, BytesWriter writer) {
    if (directory.toFile().getUsableSpace() < Math.min(MIN_FREE_DISK_BYTES, limits.diskBytes())) {
      index.dropBlocksUnusedFor(0);
      return null;
    }
    try {
      return BlockFile.writeRows(
          directory.resolve(fileCount.incrementAndGet() + ".block"), rows, codec, writer);
    } catch (IOException e) {
      if (!hasLoggedFailure.getAndSet(true)) {
        LOGGER.warn(
            "cannot write a column block in {}; scans read the store instead", directory, e);
      }
      return null;
    }
  }

  /** Needs no closed timestamp: a block records how new its rows are, and each reader checks it. */
  private void refreshBlock(BlockLoader loader) {
    long requestSequence = log.takeSequence();
    try (StoreView storeView = store.openScanView()) {
      long openedSequence = log.takeSequence();
      BlockIndex.Lookup lookup = index.findBlock(refreshPosition, false);
      ColumnBlock block = lookup.block();
      if (block != null) {
        SourceView view =
            new SourceView(
                storeView, block.span, Mvcc.MAX_TIMESTAMP, requestSequence, openedSequence);
        List<Change> changes = Change.selectLatest(lookup.changes(), view);
        if (loader.isWorthRebuilding(block, changes)) {
          index.dropBlock(block);
        } else if (view.isAtOrAfter(block)) {
          var _ = loader.openBlock(block, changes, view);
        }
      }
    }
  }
}
