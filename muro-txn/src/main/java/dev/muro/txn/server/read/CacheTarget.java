package dev.muro.txn.server.read;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.replica.GroupDescriptor;
import dev.muro.storage.cache.CacheChunk;
import dev.muro.storage.cache.RowCache;
import dev.muro.storage.cache.TailShape;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A cache whose spans {@link CacheLoads} makes resident: that of the store, or a mirror's. */
public interface CacheTarget {
  RowCache getCache();

  /** Returns the CPU time of a miss, in point reads of the store. */
  int getMissCost();

  /** Returns the group from which {@code userKey} can be loaded, or null. */
  @Nullable GroupDescriptor findGroup(Bytes userKey);

  /**
   * Starts to read the first chunk of the store keys {@code range}, or of their tails if {@code
   * tailShape} is set. The callback gets null after a failure, and otherwise runs once the cache
   * has recorded every write that the chunk has.
   */
  void readChunk(
      Span range, @Nullable TailShape tailShape, Consumer<@Nullable CacheChunk> callback);
}
