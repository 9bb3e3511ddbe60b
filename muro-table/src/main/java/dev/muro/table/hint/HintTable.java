package dev.muro.table.hint;

import dev.muro.common.Bytes;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A bounded map from index keys to row suffixes, in primitive arrays: about 20 bytes per entry plus
 * the suffix. It stores only a hash of each key, so it may return another key's suffix.
 * Thread-safe.
 */
final class HintTable {
  /** Growing a shard blocks its readers, so each has only a small part of the entries. */
  private static final int SHARD_COUNT = 256;

  private static final int BYTES_PER_MAP_ENTRY = 20;
  static final int MAX_SUFFIX_BYTES = Byte.MAX_VALUE;
  private static final long FNV_PRIME = 0x100000001b3L;

  /** Each is created by its first entry, since most indexes have few single hints. */
  private final AtomicReferenceArray<Shard> shards = new AtomicReferenceArray<>(SHARD_COUNT);

  private final long maxShardBytes;

  HintTable(long maxBytes) {
    maxShardBytes = maxBytes / SHARD_COUNT;
  }

  @Nullable Bytes findSuffix(Bytes key) {
    long hash = hashKey(key);
    Shard shard = shards.get(getShardIndex(hash));
    return shard == null ? null : shard.findSuffix(hash);
  }

  /** Stores an entry. A full shard is emptied first. */
  void putSuffix(Bytes key, Bytes suffix) {
    long hash = hashKey(key);
    if (suffix.length() <= MAX_SUFFIX_BYTES) {
      shards
          .updateAndGet(getShardIndex(hash), shard -> shard == null ? new Shard() : shard)
          .putSuffix(hash, suffix, maxShardBytes);
    }
  }

  long getSizeBytes() {
    return IntStream.range(0, SHARD_COUNT)
        .mapToObj(shards::get)
        .filter(Objects::nonNull)
        .mapToLong(Shard::getSizeBytes)
        .sum();
  }

  private static int getShardIndex(long hash) {
    return Math.floorMod(hash >>> Integer.SIZE, SHARD_COUNT);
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

    synchronized long getSizeBytes() {
      return (long) offsets.size() * BYTES_PER_MAP_ENTRY + suffixes.size();
    }

    synchronized void putSuffix(long hash, Bytes suffix, long maxBytes) {
      if (suffix.equals(findSuffix(hash))) {
        return;
      }
      if (getSizeBytes() > maxBytes) {
        offsets.clear();
        suffixes.clear();
      }
      offsets.put(hash, suffixes.size());
      suffixes.add((byte) suffix.length());
      suffixes.addElements(suffixes.size(), suffix.unwrap());
    }
  }
}
