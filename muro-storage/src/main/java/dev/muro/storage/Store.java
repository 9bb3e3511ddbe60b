package dev.muro.storage;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.storage.cache.RowCache;
import dev.muro.storage.cache.Tail;
import dev.muro.storage.cache.TailShape;
import dev.muro.storage.mvcc.DeletedRuns;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The ordered key-value store that holds the applied state of all replicas on a node.
 *
 * <p>Batches are atomic and become durable in the order they were written, at the latest when a
 * later {@link #flush} returns. After a crash the store holds a prefix of the batches.
 *
 * <p>All methods are thread-safe. Methods documented as blocking must be offloaded from the node
 * loop. I/O errors are thrown as {@link StoreException}.
 */
public interface Store extends StoreReader, AutoCloseable {
  /** The size above which a batch yields to smaller ones in {@link #hasCapacity}. */
  int LARGE_BATCH_BYTES = 32 << 10;

  /** Creates an empty batch whose reads fall through to this store. */
  default WriteBatch createBatch() {
    return new WriteBatch(this);
  }

  /** Applies {@code batch} atomically, in memory. */
  void write(WriteBatch batch);

  /**
   * Returns a reader for threads that serve many clients. It throws {@link ColdReadException}
   * instead of waiting for the disk or stepping over many deleted keys; a view must then do the
   * read.
   */
  default StoreReader getNonBlockingReader() {
    return this;
  }

  /** Like {@link #getNonBlockingReader}, but it throws for every read of a file. */
  default StoreReader getMemoryReader() {
    return getNonBlockingReader();
  }

  /**
   * Returns whether reads have lately waited for the disk. Only then does the non-blocking reader
   * refuse a read of a table file.
   */
  default boolean isWaitingForDisk() {
    return false;
  }

  /**
   * Returns false while earlier batches wait for the processor or the disk. A caller that must not
   * block then postpones its write of about {@code batchBytes}.
   */
  default boolean hasCapacity(int batchBytes) {
    return true;
  }

  /** Returns whether so much waits for compaction that loads should slow down. */
  default boolean isCompactionBehind() {
    return false;
  }

  /** Returns whether large batches have arrived in the last seconds, as those of a load do. */
  default boolean isLoading() {
    return false;
  }

  /** Returns the cache through which this store reads, or null if it has none. */
  default @Nullable RowCache getRowCache() {
    return null;
  }

  @Override
  default @Nullable Tail readTail(TailShape shape, Bytes prefix) {
    RowCache cache = getRowCache();
    return cache == null ? null : cache.readTail(shape, prefix);
  }

  /** See {@link RowCache#createRemoteCache}. */
  RowCache createRemoteCache();

  /** Returns the ranges that scans of this store itself may skip. */
  DeletedRuns getDeletedRuns();

  /** Opens a view whose point reads and iterators fill the block cache. */
  StoreView openView();

  /** Opens a view for large scans, which must not evict hot blocks from the block cache. */
  StoreView openScanView();

  /**
   * Like {@link #openScanView}, but it may also see later batches. An open snapshot would make the
   * store rewrite the files that a load adds meanwhile.
   */
  default StoreView openSamplingView() {
    return openScanView();
  }

  /** Makes every batch written before the call durable. Blocking. */
  void flush();

  /** Estimates the stored bytes of {@code range}, at the granularity of a block. Blocking. */
  long estimateSizeBytes(Span range);

  /** Starts an export of the disjoint {@code ranges} as they are now. Does not block. */
  default RangeExport openExport(List<Span> ranges) {
    return openExport(openScanView(), ranges);
  }

  /** As above from any {@code view}, such as one of the rows at a timestamp. It closes that. */
  RangeExport openExport(StoreView view, List<Span> ranges);

  /** Opens the staging area {@code id}, which only one import may use at a time. Does not block. */
  RangeImport openImport(long id);

  /** Returns the staging areas that hold data. Blocking. */
  List<Long> listImports();

  @Override
  void close();
}
