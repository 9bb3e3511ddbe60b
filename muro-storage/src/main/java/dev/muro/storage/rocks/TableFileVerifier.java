package dev.muro.storage.rocks;

import dev.muro.common.CorruptDataException;
import dev.muro.storage.StoreException;
import dev.muro.storage.segment.SegmentFile;
import dev.muro.storage.segment.SegmentManifest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.LRUCache;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies table files and segments as they are on the device, not in any cache. Thread-safe. All
 * methods block.
 */
public final class TableFileVerifier {
  private static final Logger LOG = LoggerFactory.getLogger(TableFileVerifier.class);
  private static final long CACHE_BYTES = 1 << 20;

  /** Added to the identifier of a segment. It exceeds the numbers of RocksDB's files. */
  private static final long SEGMENT_NUMBER_BASE = 1L << 48;

  /**
   * A live table file or segment. A newer file has a higher {@code number} than others of its kind.
   */
  public record TableFile(long number, String path, long sizeBytes) {}

  private final RocksStore store;
  private final RocksDB database;
  private final SegmentManifest segments;

  TableFileVerifier(RocksStore store, RocksDB database, SegmentManifest segments) {
    this.segments = segments;
    this.store = store;
    this.database = database;
  }

  /** Returns the live files, newest first. */
  public List<TableFile> listFiles() {
    List<LiveFileMetaData> files = new ArrayList<>();
    store.runNative(
        "listing of the table files", () -> files.addAll(database.getLiveFilesMetaData()));
    Stream<TableFile> segmentFiles =
        segments.mapFiles().entrySet().stream()
            .map(
                entry ->
                    new TableFile(
                        SEGMENT_NUMBER_BASE + entry.getKey(),
                        entry.getValue().getPath().toString(),
                        entry.getValue().getSizeBytes()));
    Stream<TableFile> tableFiles =
        files.stream()
            .map(
                file ->
                    new TableFile(
                        Long.parseLong(file.fileName().replaceAll("\\D", "")),
                        file.path() + file.fileName(),
                        file.size()));
    return Stream.concat(segmentFiles, tableFiles)
        .sorted(Comparator.comparingLong(TableFile::number).reversed())
        .toList();
  }

  /** Returns whether {@code file} is live and damaged, without calling the corruption listener. */
  public boolean isDamaged(TableFile file) {
    try {
      verifyChecksums(file);
      return false;
    } catch (RocksDBException | IOException e) {
      if (!listFiles().contains(file)) {
        return false;
      }
      StoreException failure =
          new FailureReporter(_ -> {}).reportFailure("cannot verify " + file.path(), e);
      if (!CorruptDataException.isCauseOf(failure)) {
        throw failure;
      }
      LOG.error("table file {} is damaged: {}", file.path(), e.getMessage());
      return true;
    }
  }

  /**
   * Verifies {@code file} like any other read: damage reaches the corruption listener, and is
   * thrown.
   */
  public void reportDamage(TableFile file) {
    store.runNative("verification of " + file.path(), () -> verifyChecksums(file));
  }

  private static void verifyChecksums(TableFile file) throws RocksDBException, IOException {
    if (file.number() < SEGMENT_NUMBER_BASE) {
      verifyTableFile(file);
    } else {
      SegmentFile.verifyOnDevice(Path.of(file.path()));
    }
  }

  /**
   * RocksDB reads the partitions of a filter only when it opens a file with a policy and a cache.
   */
  private static void verifyTableFile(TableFile file) throws RocksDBException {
    try (Cache cache = new LRUCache(CACHE_BYTES);
        BloomFilter filter = new BloomFilter();
        Options options =
            new Options()
                .setUseDirectReads(true)
                .setTableFormatConfig(
                    new BlockBasedTableConfig().setBlockCache(cache).setFilterPolicy(filter));
        SstFileReader reader = new SstFileReader(options)) {
      reader.open(file.path());
      reader.verifyChecksum();
    }
  }
}
