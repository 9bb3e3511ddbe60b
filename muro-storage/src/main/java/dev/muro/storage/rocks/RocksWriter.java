package dev.muro.storage.rocks;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.storage.buffer.NetWrites;
import dev.muro.storage.segment.SegmentManifest;
import java.nio.file.Path;
import java.util.List;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.rocksdb.WriteOptions;

/**
 * Makes every change to RocksDB, and keeps the absence filters and the load mode up to date. It
 * takes no reference, because the store drains its buffer before it closes the database.
 */
final class RocksWriter implements AutoCloseable {
  /** Stepping over this many deleted entries takes about half a millisecond. */
  private static final int MAX_SKIPPED_ENTRY_COUNT = 4096;

  private final RocksDB database;
  private final FailureReporter failures;
  private final AbsenceFilters absenceFilters;
  private final LoadMode loadMode;
  private final CompactionBacklog backlog;
  private final RunIngester runIngester;
  private final BatchEncoder batchEncoder = new BatchEncoder();
  private final WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);

  /** Sorted runs are built with {@code options} in {@code transferDirectory}. */
  RocksWriter(
      RocksDB database,
      Options options,
      Path transferDirectory,
      FailureReporter failures,
      AbsenceFilters absenceFilters,
      LoadMode loadMode,
      SegmentManifest segments) {
    this.database = database;
    this.failures = failures;
    this.absenceFilters = absenceFilters;
    this.loadMode = loadMode;
    backlog = new CompactionBacklog(database);
    runIngester =
        new RunIngester(
            database, options, transferDirectory, this::writeToMemtable, segments::overlapsExtent);
  }

  /** Applies {@code writes} atomically. One call at a time. */
  void writeBatch(NetWrites writes) {
    try {
      int ingestedBytes = runIngester.writeBatch(writes);
      absenceFilters.recordWrites(writes::visitWrites);
      loadMode.recordIngestion(ingestedBytes);
      backlog.measureIfDue(System.nanoTime(), loadMode.getMaxLevel0FileCount());
    } catch (RocksDBException e) {
      throw failures.reportFailure("write failed: " + e.getMessage(), e);
    }
  }

  private void writeToMemtable(NetWrites writes) throws RocksDBException {
    try (org.rocksdb.WriteBatch nativeBatch =
        new org.rocksdb.WriteBatch(batchEncoder.encodeBatch(writes))) {
      database.write(writeOptions, nativeBatch);
    }
  }

  /** Moves {@code files} into the database, atomically and durably. They lie in {@code ranges}. */
  void ingestFiles(List<Path> files, List<Span> ranges) throws RocksDBException {
    try {
      runIngester.ingestImport(files.stream().map(Path::toString).toList());
    } finally {
      absenceFilters.clearRanges(ranges);
    }
  }

  /**
   * Returns the first key of {@code range} in RocksDB, or else its end. After many deleted entries
   * it returns its start.
   */
  Bytes findVacantEnd(Span range) {
    try {
      return runIngester.findVacantEnd(range, MAX_SKIPPED_ENTRY_COUNT);
    } catch (RocksDBException e) {
      if (e.getStatus() != null && e.getStatus().getCode() == Status.Code.Incomplete) {
        return range.start();
      }
      throw failures.reportFailure("read of range " + range + " failed", e);
    }
  }

  boolean isCompactionBehind() {
    return backlog.isExcessive();
  }

  @Override
  public void close() {
    writeOptions.close();
  }
}
