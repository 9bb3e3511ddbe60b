package dev.muro.storage.rocks;

import dev.muro.common.resource.DescriptorShare;
import dev.muro.storage.StoreKeys;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.CompressionType;
import org.rocksdb.HyperClockCache;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.Options;
import org.rocksdb.SstPartitionerFixedPrefixFactory;

/** The tuning of RocksDB, and the native objects that it needs. */
final class RocksOptions implements AutoCloseable {
  private static final long MIB = 1 << 20;

  /**
   * Selects the cache's wait-free table. The growing one spins on its locks, and a loop that spins
   * keeps the holder from running.
   */
  private static final long ESTIMATED_ENTRY_BYTES = 3072;

  private static final int AUTOMATIC_SHARD_BITS = -1;

  private static final long MIN_MEMTABLE_BYTES = 16 * MIB;

  /**
   * A split waits for a flush, and each insertion into a larger memtable misses the caches more.
   */
  private static final long MAX_MEMTABLE_BYTES = 32 * MIB;

  /**
   * Scattered writes make each compaction of level 0 rewrite the whole next level, so its cost
   * falls with this count. Each file costs a read one more probe.
   */
  static final int LEVEL_0_FILE_COUNT = 8;

  /**
   * Bloom filters also hold the key prefixes of this length, so a scan within one prefix skips most
   * files. That is a key space and about two integers. See journal/full-bank-on-41-sites.md.
   */
  static final int FILTERED_PREFIX_LENGTH = 12;

  /** RocksDB delays writes when all but one are waiting for a flush. */
  private static final int MAX_MEMTABLES = 5;

  private final Cache blockCache;
  private final BloomFilter bloomFilter = new BloomFilter(10);
  private final SstPartitionerFixedPrefixFactory partitioner =
      new SstPartitionerFixedPrefixFactory(StoreKeys.PARTITION_PREFIX_LENGTH);
  private final Options options;

  RocksOptions(long blockCacheBytes) {
    // Index and filter blocks are charged to the cache, so memory does not grow with the data.
    // Its lookups take no lock, which a preempted compaction could hold while a teller waits.
    blockCache =
        new HyperClockCache(
            blockCacheBytes,
            ESTIMATED_ENTRY_BYTES,
            AUTOMATIC_SHARD_BITS,
            /* strictCapacityLimit= */ false);
    BlockBasedTableConfig table =
        new BlockBasedTableConfig()
            .setBlockCache(blockCache)
            .setBlockSize(4096)
            .setFilterPolicy(bloomFilter)
            // A miss then loads 4 KiB, instead of a file's whole index or filter.
            .setIndexType(IndexType.kTwoLevelIndexSearch)
            .setPartitionFilters(true)
            .setPinTopLevelIndexAndFilter(true)
            .setOptimizeFiltersForMemory(true)
            .setCacheIndexAndFilterBlocks(true)
            .setCacheIndexAndFilterBlocksWithHighPriority(true)
            .setPinL0FilterAndIndexBlocksInCache(true);
    long memtableBytes = Math.clamp(blockCacheBytes / 8, MIN_MEMTABLE_BYTES, MAX_MEMTABLE_BYTES);
    options =
        new Options()
            .setCreateIfMissing(true)
            .setMaxOpenFiles(DescriptorShare.TABLE_FILES.computeLimit())
            .setTableFormatConfig(table)
            .setWriteBufferSize(memtableBytes)
            .setMaxWriteBufferNumber(MAX_MEMTABLES)
            // An iterator whose range exceeds one prefix must request a total order.
            .useFixedLengthPrefixExtractor(FILTERED_PREFIX_LENGTH)
            .setMemtableWholeKeyFiltering(true)
            .setMemtablePrefixBloomSizeRatio(0.02)
            .setAllowConcurrentMemtableWrite(false)
            .setTargetFileSizeBase(32 * MIB)
            // No file then covers the end of a key space, where a load adds its own files.
            .setSstPartitionerFactory(partitioner)
            .setLevel0FileNumCompactionTrigger(LEVEL_0_FILE_COUNT)
            .setMaxBytesForLevelBase(2 * LEVEL_0_FILE_COUNT * memtableBytes)
            // The last level holds most of the data, and the others are rewritten most often.
            .setCompressionType(CompressionType.NO_COMPRESSION)
            .setBottommostCompressionType(CompressionType.LZ4_COMPRESSION)
            // A write stall would stop the node loop, and with it every lease on the node. Reads
            // get slower instead when compaction falls behind, which slows the writers down.
            .setLevel0SlowdownWritesTrigger(10_000)
            .setLevel0StopWritesTrigger(20_000)
            .setSoftPendingCompactionBytesLimit(0)
            .setHardPendingCompactionBytesLimit(0)
            .setDelayedWriteRate(256 * MIB)
            // One thread flushes and one compacts.
            .setMaxBackgroundJobs(2)
            // Steady writeback keeps large files from delaying the Raft log's fsyncs.
            .setBytesPerSync(MIB)
            .setCompactionReadaheadSize(MIB / 2)
            .setAvoidUnnecessaryBlockingIO(true)
            .setStatsDumpPeriodSec(0)
            .setInfoLogLevel(InfoLogLevel.INFO_LEVEL)
            .setMaxLogFileSize(8 * MIB)
            .setKeepLogFileNum(4);
  }

  /**
   * Returns the options with which level 0 is compacted at {@code fileCount} files, into a level of
   * twice {@code baseFileCount} memtables.
   */
  MutableColumnFamilyOptions createLevelOptions(int fileCount, int baseFileCount) {
    return MutableColumnFamilyOptions.builder()
        .setLevel0FileNumCompactionTrigger(fileCount)
        .setMaxBytesForLevelBase(2L * baseFileCount * options.writeBufferSize())
        .build();
  }

  Options getOptions() {
    return options;
  }

  long getBlockCacheUsageBytes() {
    return blockCache.getUsage();
  }

  @Override
  public void close() {
    options.close();
    partitioner.close();
    bloomFilter.close();
    blockCache.close();
  }
}
