package dev.muro.table.hint;

import dev.muro.common.Bytes;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A bounded map from index keys to row suffixes, in primitive arrays: about 20 bytes per entry plus
 * the suffix. It stores only a hash of each key, so it may return another key's suffix.
 * Thread-safe.
 */
final class HintTable {
  /** Enough shards that none of their arrays is a humongous object for the garbage collector. */
  private static final int SHARD_COUNT = 1024;

  private static final int BYTES_PER_MAP_ENTRY = 20;
  static final int MAX_SUFFIX_BYTES = Byte.MAX_VALUE;
  private static final long FNV_PRIME = 0x100000001b3L;

  private final Shard[] shards =
      Stream.generate(Shard::new).limit(SHARD_COUNT).toArray(Shard[]::new);
  private final long maxShardBytes;

  HintTable(long maxBytes) {
    maxShardBytes = maxBytes / SHARD_COUNT;
  }

  @Nullable Bytes findSuffix(Bytes key) {
    long hash = hashKey(key);
    return getShard(hash).findSuffix(hash);
  }

  /** Stores an entry. A full shard is emptied first. */
  void putSuffix(Bytes key, Bytes suffix) {
    long hash = hashKey(key);
    if (suffix.length() <= MAX_SUFFIX_BYTES) {
      getShard(hash).putSuffix(hash, suffix, maxShardBytes);
    }
  }

  private Shard getShard(long hash) {
    return shards[Math.floorMod(hash >>> Integer.SIZE, SHARD_COUNT)];
  }

  static long hashKey(Bytes key) {
    long hash = key.length();
    for (byte value : key.unwrap()) {
      hash = (hash ^ (value & 0xff)) * FNV_PRIME;
    }
    return HashCommon.murmurHash3(hash);
  }

  private static final class Shard {
    private final Long2IntOpenHashMap offsets = new Long2IntOpenHashMap(1);

    /** Each suffix follows its length. A replaced suffix stays until the shard is emptied. */
    private final ByteArrayList suffixes = new ByteArrayList();

    synchronized @Nullable Bytes findSuffix(long hash) {
      int offset = offsets.getOrDefault(hash, -1);
      if (offset < 0) {
        return null;
      }
      byte[] suffix = new byte[suffixes.getByte(offset)];
      suffixes.getElements(offset + 1, suffix, 0, suffix.length);
      return Bytes.wrap(suffix);
    }

    synchronized void putSuffix(long hash, Bytes suffix, long maxBytes) {
      if (suffix.equals(findSuffix(hash))) {
        return;
      }
      if ((long) offsets.size() * BYTES_PER_MAP_ENTRY + suffixes.size() > maxBytes) {
        offsets.clear();
        suffixes.clear();
      }
      offsets.put(hash, suffixes.size());
      suffixes.add((byte) suffix.length());
      suffixes.addElements(suffixes.size(), suffix.unwrap());
    }
  }
}
