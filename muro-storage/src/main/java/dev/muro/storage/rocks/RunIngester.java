package dev.muro.storage.rocks;

import dev.muro.common.Bytes;
import dev.muro.common.DiskSpace;
import dev.muro.common.Span;
import dev.muro.storage.Direction;
import dev.muro.storage.Store;
import dev.muro.storage.StoreException;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.StoreKeys;
import dev.muro.storage.WriteBatch;
import dev.muro.storage.buffer.NetWrites;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.EnvOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.SstFileWriter;
import org.rocksdb.WriteOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes a batch's {@link SortedRun} of wide values as a table file of the last level, so that no
 * flush or compaction writes it again. See journal/loading-sorted-files.md.
 *
 * <p>The file is durable before the preceding batches are. So an undo record with the run's range
 * is synced first, and the rest of the batch deletes that record. A restart clears the range of
 * each remaining record. That restores a prefix of the batches, because only a range that is empty
 * in RocksDB, and has no deletion in a memtable, is ingested.
 */
final class RunIngester {
  private static final Logger LOG = LoggerFactory.getLogger(RunIngester.class);

  /** Below this, the four syncs of an ingestion and the additional file cost more than it saves. */
  private static final int MIN_RUN_BYTES = 3 << 19;

  /** Each ingestion copies the list of all files, so the minimum grows with their number. */
  private static final long MIN_RUN_BYTES_PER_FILE = 1 << 10;

  private static final int MAX_BACKOFF_RUN_COUNT = 256;

  /** Narrower rows are soon read by scans and foreign keys, but the file is in no cache. */
  private static final int MIN_MEAN_WRITE_BYTES = 1024;

  /** Followed by the start of the range. The value is its end. */
  private static final Bytes UNDO_PREFIX = Bytes.ofUtf8("\0run/");

  private static final Span NEWEST_VERSIONS =
      Span.ofPrefix(Bytes.of(StoreKeys.NEWEST_VERSION_SECTION));

  /** Writes a batch to the memtable atomically. */
  @FunctionalInterface
  interface MemtableWriter {
    void writeBatch(NetWrites writes) throws RocksDBException;
  }

  private final RocksDB database;
  private final Options options;
  private final Path file;
  private final MemtableWriter memtable;
  private final Predicate<Span> isSealed;

  /** Held from the check of a run's range to the deletion of its undo record, or by an import. */
  private final ReentrantLock ingestionLock = new ReentrantLock();

  /** Whether a crash may leave an undo record. Guarded by {@link #ingestionLock}. */
  private boolean hasUnflushedRun;

  /** Covers the deletions of newest versions that the memtables may hold. */
  private @Nullable Span deletionBounds;

  /** The runs to skip after the next file that misses the last level, and those still to skip. */
  private int backoffRunCount = 1;

  private int remainingSkipCount;

  private ByteBuffer keyBuffer = ByteBuffer.allocateDirect(0);
  private ByteBuffer valueBuffer = ByteBuffer.allocateDirect(0);

  /**
   * Table files are built with {@code options} in {@code directory}.
   *
   * @param isSealed whether a segment overlaps a range, which an undo would then cut
   */
  RunIngester(
      RocksDB database,
      Options options,
      Path directory,
      MemtableWriter memtable,
      Predicate<Span> isSealed) {
    this.isSealed = isSealed;
    this.database = database;
    this.options = options;
    this.file = directory.resolve("run");
    this.memtable = memtable;
  }

  /** Removes the runs of the batches that a crash has lost. It precedes every other write. */
  static void undoLostRuns(Store store) {
    WriteBatch batch = store.createBatch();
    try (StoreIterator records =
        store.openIterator(Span.ofPrefix(UNDO_PREFIX), Direction.FORWARD)) {
      while (records.next()) {
        Bytes key = records.getKey();
        batch.deleteRange(
            new Span(key.slice(UNDO_PREFIX.length(), key.length()), records.getValue()));
        batch.delete(key);
      }
    }
    if (batch.getSizeBytes() > 0) {
      store.write(batch);
      store.flush();
    }
  }

  /**
   * Applies {@code writes}, and returns the bytes that it has added to the last level. One call at
   * a time.
   */
  int writeBatch(NetWrites writes) throws RocksDBException {
    SortedRun run = findIngestibleRun(writes);
    int lastLevelBytes = 0;
    if (run != null && ingestionLock.tryLock()) {
      try {
        lastLevelBytes = writeRunBatch(run);
      } finally {
        ingestionLock.unlock();
      }
    } else {
      memtable.writeBatch(writes);
    }
    recordDeletions(writes);
    return lastLevelBytes;
  }

  /**
   * Ingests other {@code files}, whose keys may lie between those of a run, so no undo may follow.
   */
  void ingestImport(List<String> files) throws RocksDBException {
    ingestionLock.lock();
    try {
      if (hasUnflushedRun) {
        flushMemtables();
      }
      moveFilesIntoDatabase(files);
    } finally {
      ingestionLock.unlock();
    }
  }

  private void moveFilesIntoDatabase(List<String> files) throws RocksDBException {
    try (IngestExternalFileOptions ingestion =
        new IngestExternalFileOptions().setMoveFiles(true).setWriteGlobalSeqno(false)) {
      database.ingestExternalFile(files, ingestion);
    }
  }

  private static @Nullable SortedRun findIngestibleRun(NetWrites writes) {
    SortedRun run =
        writes.getSizeBytes() >= MIN_RUN_BYTES && writes.getDeletedRanges().isEmpty()
            ? SortedRun.findLargest(writes)
            : null;
    return run != null
            && run.sizeBytes() >= MIN_RUN_BYTES
            && run.sizeBytes() / run.writeCount() >= MIN_MEAN_WRITE_BYTES
        ? run
        : null;
  }

  private int writeRunBatch(SortedRun run) throws RocksDBException {
    boolean isSkipped = remainingSkipCount > 0;
    remainingSkipCount -= isSkipped ? 1 : 0;
    int fileCount = countLastLevelFiles();
    if (isSkipped
        || run.sizeBytes() < MIN_RUN_BYTES_PER_FILE * fileCount
        || !hasDiskSpace()
        || isSealed.test(run.range())
        || !isEmpty(run.range())
        || !tryWriteFile(run)) {
      memtable.writeBatch(run.writes());
      return 0;
    }
    ingestRun(run);
    if (countLastLevelFiles() > fileCount) {
      backoffRunCount = Math.max(1, backoffRunCount / 2);
      return run.sizeBytes();
    }
    // A file or a compaction covers the range. Many small files in level 0 would add compactions.
    remainingSkipCount = backoffRunCount;
    // A compaction of level 0 ends, and many skipped runs would then cause the next.
    if (!LoadMode.isLevel0Full(database)) {
      backoffRunCount = Math.min(MAX_BACKOFF_RUN_COUNT, 2 * backoffRunCount);
    }
    return 0;
  }

  private int countLastLevelFiles() throws RocksDBException {
    return Integer.parseInt(
        database.getProperty("rocksdb.num-files-at-level" + (options.numLevels() - 1)));
  }

  /** Ingests the written file, and applies the rest of the batch. */
  private void ingestRun(SortedRun run) throws RocksDBException {
    if (deletionBounds != null && deletionBounds.overlaps(run.range())) {
      flushMemtables();
      deletionBounds = null;
    }
    Bytes undoKey = UNDO_PREFIX.concat(run.range().start());
    hasUnflushedRun = true;
    // This is the only kind of write in RocksDB's write-ahead log.
    try (WriteOptions synced = new WriteOptions().setSync(true)) {
      database.put(synced, undoKey.unwrap(), run.range().end().unwrap());
    }
    moveFilesIntoDatabase(List.of(file.toString()));
    memtable.writeBatch(run.createRemainder(undoKey));
  }

  /** After a sync or a flush that finds the disk full, RocksDB would refuse all writes. */
  private boolean hasDiskSpace() {
    File directory = file.toFile().getParentFile();
    return DiskSpace.classify(directory.getUsableSpace(), directory.getTotalSpace())
        == DiskSpace.AVAILABLE;
  }

  private boolean isEmpty(Span range) throws RocksDBException {
    return findVacantEnd(range, 0).equals(range.end());
  }

  /**
   * Returns the first key of {@code range}, or else its end. Fails as incomplete after {@code
   * maxSkippedCount} deleted entries, unless that is 0.
   */
  Bytes findVacantEnd(Span range, long maxSkippedCount) throws RocksDBException {
    try (Slice end = new Slice(range.end().unwrap());
        ReadOptions readOptions =
            new ReadOptions()
                .setIterateUpperBound(end)
                .setFillCache(false)
                .setMaxSkippableInternalKeys(maxSkippedCount)
                .setTotalOrderSeek(true);
        RocksIterator stored = database.newIterator(readOptions)) {
      stored.seek(range.start().unwrap());
      stored.status();
      return stored.isValid() ? Bytes.wrap(stored.key()) : range.end();
    }
  }

  private void flushMemtables() throws RocksDBException {
    try (FlushOptions flushOptions = new FlushOptions().setWaitForFlush(true)) {
      database.flush(flushOptions);
    }
    hasUnflushedRun = false;
  }

  private void recordDeletions(NetWrites writes) {
    for (Span range : writes.getDeletedRanges()) {
      if (range.overlaps(NEWEST_VERSIONS)) {
        extendDeletionBounds(range);
      }
    }
    writes.visitWrites(
        (data, keyOffset, valueOffset, _, isDeletion) -> {
          if (isDeletion
              && keyOffset < valueOffset
              && data[keyOffset] == StoreKeys.NEWEST_VERSION_SECTION) {
            extendDeletionBounds(
                Span.ofKey(Bytes.wrap(Arrays.copyOfRange(data, keyOffset, valueOffset))));
          }
        });
  }

  private void extendDeletionBounds(Span range) {
    deletionBounds =
        deletionBounds == null
            ? range
            : new Span(
                Bytes.min(deletionBounds.start(), range.start()),
                Bytes.max(deletionBounds.end(), range.end()));
  }

  /** Returns false after an I/O error, such as a lack of descriptors. */
  private boolean tryWriteFile(SortedRun run) {
    try (EnvOptions environment = new EnvOptions();
        SstFileWriter writer = new SstFileWriter(environment, options)) {
      // A leftover may be a link to a table file.
      Files.deleteIfExists(file);
      writer.open(file.toString());
      run.visitWrites(
          (data, keyOffset, valueOffset, endOffset, _) -> {
            keyBuffer = fillBuffer(keyBuffer, data, keyOffset, valueOffset);
            valueBuffer = fillBuffer(valueBuffer, data, valueOffset, endOffset);
            try {
              writer.put(keyBuffer, valueBuffer);
            } catch (RocksDBException e) {
              throw new StoreException("cannot append to file " + file, e);
            }
          });
      writer.finish();
      return true;
    } catch (IOException | RocksDBException | StoreException e) {
      LOG.warn("Cannot write a sorted run to file {}: {}", file, e.toString());
      return false;
    }
  }

  private static ByteBuffer fillBuffer(ByteBuffer buffer, byte[] data, int start, int end) {
    ByteBuffer target =
        buffer.capacity() >= end - start ? buffer : ByteBuffer.allocateDirect(2 * (end - start));
    return target.clear().put(data, start, end - start).flip();
  }
}
