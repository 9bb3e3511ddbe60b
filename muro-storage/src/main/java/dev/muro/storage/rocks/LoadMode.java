package dev.muro.storage.rocks;

import dev.muro.common.IdlePolling;
import dev.muro.common.PriorityGovernor;
import dev.muro.storage.WriteBatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Lets level 0 grow while the store receives a load. Each compaction of that level rewrites all of
 * an index with scattered keys, so their total cost falls with their number. See
 * journal/load-cost.md.
 */
final class LoadMode {
  static final int LEVEL_0_FILE_COUNT = 32;

  private enum State {
    IDLE(RocksOptions.LEVEL_0_FILE_COUNT, RocksOptions.LEVEL_0_FILE_COUNT),
    /** The next level grows too, since all levels hold scattered index keys. */
    NARROW(LEVEL_0_FILE_COUNT, LEVEL_0_FILE_COUNT),

    /** Most bytes bypass the memtables through the {@link RunIngester}. */
    INGESTING(LEVEL_0_FILE_COUNT, RocksOptions.LEVEL_0_FILE_COUNT),
    /**
     * Level 0 is compacted for its size. For its file count it would always precede the next level,
     * which it rewrites and which would never shrink.
     */
    WIDE(CompactionBacklog.MAX_LEVEL_0_FILE_COUNT, RocksOptions.LEVEL_0_FILE_COUNT);

    private final int triggerFileCount;
    private final int baseFileCount;

    State(int triggerFileCount, int baseFileCount) {
      this.triggerFileCount = triggerFileCount;
      this.baseFileCount = baseFileCount;
    }
  }

  /** From this mean size of a write, rows outweigh their index entries. */
  private static final int MIN_WIDE_WRITE_BYTES = 512;

  /** With more files above the trigger, the probes of point reads cost more than the compaction. */
  private static final int MAX_EXCESS_FILE_COUNT = 16;

  /**
   * A batch with more writes belongs to a load. Smaller ones often read the rows that they change.
   */
  static final int MAX_SMALL_WRITE_COUNT = 1024;

  /** The mode lasts while such batches reach this size once per {@link #TIMEOUT_NANOS}. */
  static final long MIN_LOADED_BYTES = 8 << 20;

  static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(12);

  private final RocksDB database;
  private final RocksOptions tuning;
  private final AtomicLong loadedBytes = new AtomicLong();
  private final AtomicLong loadedWriteCount = new AtomicLong();
  private final AtomicLong ingestedBytes = new AtomicLong();
  private long countStartNanos = System.nanoTime();
  private volatile State state = State.IDLE;

  LoadMode(RocksDB database, RocksOptions tuning) {
    this.database = database;
    this.tuning = tuning;
  }

  /** Thread-safe. */
  void recordWrite(WriteBatch batch) {
    if (batch.getPointWrites().size() > MAX_SMALL_WRITE_COUNT) {
      loadedBytes.addAndGet(batch.getSizeBytes());
      loadedWriteCount.addAndGet(batch.getPointWrites().size());
    }
  }

  /** Thread-safe. */
  void recordIngestion(int sizeBytes) {
    ingestedBytes.addAndGet(sizeBytes);
  }

  /**
   * Returns the count beyond which loads should wait. A compaction of level 0 covers all keys, and
   * RocksDB ingests no file below a running one. Thread-safe.
   */
  int getMaxLevel0FileCount() {
    return state == State.INGESTING
        ? LEVEL_0_FILE_COUNT - 1
        : CompactionBacklog.MAX_LEVEL_0_FILE_COUNT;
  }

  /** Returns whether a load's compaction of level 0 is due or running. */
  static boolean isLevel0Full(RocksDB database) throws RocksDBException {
    return CompactionBacklog.countLevel0Files(database) >= LEVEL_0_FILE_COUNT;
  }

  /** Thread-safe. */
  boolean isActive() {
    return state != State.IDLE;
  }

  /** Starts or ends the mode, and has the files that a load leaves compacted first. Blocking. */
  synchronized void updateOptions(long nowNanos) throws RocksDBException {
    if (CompactionBacklog.countLevel0Files(database)
        > Math.min(state.triggerFileCount, LEVEL_0_FILE_COUNT) + MAX_EXCESS_FILE_COUNT) {
      PriorityGovernor.prioritizeCompaction(TIMEOUT_NANOS);
    }
    boolean isLoading = loadedBytes.get() >= MIN_LOADED_BYTES;
    if (!isLoading && nowNanos - countStartNanos < TIMEOUT_NANOS) {
      return;
    }
    long byteCount = loadedBytes.getAndSet(0);
    boolean isWide = byteCount >= MIN_WIDE_WRITE_BYTES * loadedWriteCount.getAndSet(0);
    // The few commits that pass during a compaction of level 0 must not end the wait for it.
    boolean isIngesting =
        2 * ingestedBytes.getAndSet(0) > byteCount
            || (state == State.INGESTING && isLevel0Full(database));
    State next =
        !isLoading
            ? State.IDLE
            : isIngesting ? State.INGESTING : isWide ? State.WIDE : State.NARROW;
    countStartNanos = nowNanos;
    if (isLoading) {
      IdlePolling.suspendPolling(TIMEOUT_NANOS);
    }
    if (next != state) {
      database.setOptions(tuning.createLevelOptions(next.triggerFileCount, next.baseFileCount));
      state = next;
    }
  }
}
