package dev.muro.storage.rocks;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Tells whether writes have outrun compaction, which costs disk space and slows reads down. */
final class CompactionBacklog {
  /** Each compaction of level 0 rewrites the next level, so a lower limit adds work to a load. */
  static final int MAX_LEVEL_0_FILE_COUNT = 256;

  /** A compaction of level 0 needs as much free disk space as that level has bytes. */
  private static final long MAX_LEVEL_0_BYTES = 5L << 29;

  /** Fewer files cannot reach {@link #MAX_LEVEL_0_BYTES}. */
  private static final int MIN_MEASURED_FILE_COUNT = 64;

  /** RocksDB counts each excess byte about eleven times, for the bytes that it is merged with. */
  private static final long MAX_PENDING_BYTES = 8L << 30;

  private static final long MEASUREMENT_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  private final RocksDB database;
  private long nextMeasurementNanos = System.nanoTime();
  private volatile boolean isExcessive;

  CompactionBacklog(RocksDB database) {
    this.database = database;
  }

  /** Takes RocksDB's mutex, so the node loop may not call it. One thread at a time. */
  void measureIfDue(long nowNanos, int maxLevel0FileCount) throws RocksDBException {
    if (nowNanos - nextMeasurementNanos >= 0) {
      nextMeasurementNanos = nowNanos + MEASUREMENT_INTERVAL_NANOS;
      int fileCount = countLevel0Files(database);
      isExcessive =
          fileCount > maxLevel0FileCount
              || (fileCount >= MIN_MEASURED_FILE_COUNT
                  && database.getColumnFamilyMetaData().levels().getFirst().size()
                      > MAX_LEVEL_0_BYTES)
              || database.getLongProperty("rocksdb.estimate-pending-compaction-bytes")
                  > MAX_PENDING_BYTES;
    }
  }

  static int countLevel0Files(RocksDB database) throws RocksDBException {
    return Integer.parseInt(database.getProperty("rocksdb.num-files-at-level0"));
  }

  /** Thread-safe. */
  boolean isExcessive() {
    return isExcessive;
  }
}
