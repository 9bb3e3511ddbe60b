package dev.muro.storage.rocks;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.storage.StoreException;
import dev.muro.storage.buffer.NetWrites;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.rocksdb.EnvOptions;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.SstFileMetaData;
import org.rocksdb.SstFileWriter;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the long runs of a load as table files of the last level, so that no flush or compaction
 * writes them again. See journal/loading-sorted-files.md. Not thread-safe.
 *
 * <p>RocksDB flushes its memtables before it ingests a file that overlaps them. So a run becomes
 * durable only after all earlier writes of its range.
 */
final class RunIngester {
  private static final Logger LOG = LoggerFactory.getLogger(RunIngester.class);

  /** Below this, the three syncs of an ingestion cost more than it saves. */
  static final long MIN_RUN_BYTES = 512 << 10;

  /** The minimum grows by this per file, so runs of at most 8 MiB create at most 8,192 files. */
  private static final long MIN_RUN_BYTES_PER_FILE = 1 << 10;

  /** A load with such runs waits for a compaction, or else its own flushes would cause the next. */
  private static final long WIDE_RUN_BYTES = 3 << 20;

  /** Listing the files takes at most the inverse of this as its share of the time. */
  private static final int LISTING_INTERVAL_FACTOR = 100;

  /** Follows a file that has landed in level 0, where many small ones would add compactions. */
  private static final long SUSPENSION_NANOS = SECONDS.toNanos(2);

  /** Concurrent flushes explain this many. */
  private static final int MAX_LEVEL_0_COUNT = 2;

  private final RocksDB database;
  private final Options options;
  private final CompactionBacklog backlog;

  private final Path directory;

  /** The end of each file of the last level by its first key, as of the latest listing. */
  private final NavigableMap<Bytes, Bytes> lastLevelFiles = new TreeMap<>();

  private long nextListingNanos = System.nanoTime();
  private long suspensionEndNanos = nextListingNanos;

  /** The consecutive ingestions during which level 0 has grown. */
  private int level0Count;

  private ByteBuffer keyBuffer = ByteBuffer.allocateDirect(0);
  private ByteBuffer valueBuffer = ByteBuffer.allocateDirect(0);

  /** Files are built in {@code directory}. */
  RunIngester(RocksDB database, Options options, CompactionBacklog backlog, Path directory) {
    this.backlog = backlog;
    this.database = database;
    this.options = options;

    this.directory = directory;
  }

  /** Ingests the runs of {@code writes} that gain from it, and returns them. */
  List<NetWrites.LoadedRun> ingestRuns(NetWrites writes) throws RocksDBException {
    List<NetWrites.LoadedRun> runs = new ArrayList<>(0);
    List<String> files = new ArrayList<>(0);
    List<NetWrites.LoadedRun> candidates = findLongRuns(writes);
    if (candidates.isEmpty() || System.nanoTime() - suspensionEndNanos < 0) {
      return runs;
    }
    // A compaction of level 0 covers all keys, and RocksDB ingests no file below a running one.
    if (CompactionBacklog.countLevel0Files(database) >= RocksOptions.LEVEL_0_FILE_COUNT) {
      if (candidates.stream()
          .anyMatch(run -> run.getSizeBytes() >= WIDE_RUN_BYTES && fitsLastLevel(run.getRange()))) {
        backlog.awaitLevel0Compaction();
      }
      return runs;
    }
    for (NetWrites.LoadedRun run : candidates) {
      Path file = directory.resolve("run-" + files.size());
      if (fitsLastLevel(run.getRange()) && tryWriteFile(run, file)) {
        runs.add(run);
        files.add(file.toString());
      }
    }
    if (!files.isEmpty()) {
      int previousCount = CompactionBacklog.countLevel0Files(database);
      RocksStore.moveFilesInto(database, files);
      level0Count =
          CompactionBacklog.countLevel0Files(database) > previousCount ? level0Count + 1 : 0;
      if (level0Count > MAX_LEVEL_0_COUNT) {
        suspensionEndNanos = System.nanoTime() + SUSPENSION_NANOS;
        nextListingNanos = suspensionEndNanos;
      }
      runs.forEach(NetWrites.LoadedRun::markWritten);
    }
    return runs;
  }

  private List<NetWrites.LoadedRun> findLongRuns(NetWrites writes) {
    long startNanos = System.nanoTime();
    if (startNanos - nextListingNanos >= 0 && !writes.findLoadedRuns(MIN_RUN_BYTES).isEmpty()) {
      lastLevelFiles.clear();
      for (SstFileMetaData file : database.getColumnFamilyMetaData().levels().getLast().files()) {
        lastLevelFiles.put(
            Bytes.wrap(file.smallestKey()), Bytes.wrap(file.largestKey()).successor());
      }
      nextListingNanos = startNanos + LISTING_INTERVAL_FACTOR * (System.nanoTime() - startNanos);
    }
    return writes.findLoadedRuns(
        Math.max(MIN_RUN_BYTES, MIN_RUN_BYTES_PER_FILE * lastLevelFiles.size()));
  }

  /**
   * A file in a higher level would be compacted, at a higher cost than the same rows in a flush.
   */
  private boolean fitsLastLevel(Span range) {
    Map.Entry<Bytes, Bytes> previous = lastLevelFiles.lowerEntry(range.end());
    if (previous != null && previous.getValue().compareTo(range.start()) > 0) {
      return false;
    }
    try (Slice end = new Slice(range.end().unwrap());
        ReadOptions readOptions = new ReadOptions().setIterateUpperBound(end);
        RocksIterator stored = database.newIterator(readOptions)) {
      stored.seek(range.start().unwrap());
      // After a read error, the ingestion finds any overlap itself.
      return !stored.isValid();
    }
  }

  /** Returns false after an I/O error, such as a full disk, which the memtables outlast. */
  private boolean tryWriteFile(NetWrites.LoadedRun run, Path file) {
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
      loadIntoPageCache(file);
      return true;
    } catch (IOException | RocksDBException | StoreException e) {
      LOG.warn("Cannot write the loaded rows to file {}: {}", file, e.toString());
      return false;
    }
  }

  private static ByteBuffer fillBuffer(ByteBuffer buffer, byte[] data, int start, int end) {
    ByteBuffer target =
        buffer.capacity() >= end - start ? buffer : ByteBuffer.allocateDirect(2 * (end - start));
    return target.clear().put(data, start, end - start).flip();
  }

  /** RocksDB's writer evicts its file, but the node loop soon reads chunks and referenced rows. */
  private static void loadIntoPageCache(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file);
        Arena arena = Arena.ofConfined()) {
      channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena).load();
    }
  }
}
