package dev.muro.txn.lock;

import dev.muro.common.Bytes;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.PackedWrites;
import dev.muro.txn.protocol.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The keys of disjoint chunks of writes, without their values or an object per key. */
final class KeyChunks {
  private final NavigableMap<Bytes, PackedWrites> chunksByFirstKey = new TreeMap<>();
  private long sizeBytes;

  /** Adds the keys of {@code writes}, which are sorted. Idempotent. */
  void addChunk(List<Write> writes) {
    List<Write> keys = new ArrayList<>(writes.size());
    for (Write write : writes) {
      keys.add(new Write(write.key(), write.value() == null ? null : Bytes.EMPTY));
    }
    if (!keys.isEmpty()) {
      PackedWrites chunk = PackedWrites.pack(keys);
      PackedWrites repeated = chunksByFirstKey.put(keys.getFirst().key(), chunk);
      sizeBytes += chunk.getSizeBytes() - (repeated == null ? 0 : repeated.getSizeBytes());
    }
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  void addKeysTo(List<Bytes> keys) {
    for (PackedWrites chunk : chunksByFirstKey.values()) {
      for (int index = 0; index < chunk.size(); index++) {
        keys.add(chunk.getKey(index));
      }
    }
  }

  boolean hasKeyIn(KeyRange range) {
    Bytes end = range.end();
    Map.Entry<Bytes, PackedWrites> floor = chunksByFirstKey.floorEntry(range.start());
    if (floor != null) {
      PackedWrites chunk = floor.getValue();
      int index = chunk.findCeilingIndex(range.start());
      if (index < chunk.size()) {
        return range.containsKey(chunk.getKey(index));
      }
    }
    Bytes nextKey = end == null ? null : chunksByFirstKey.higherKey(range.start());
    return nextKey != null && range.containsKey(nextKey);
  }

  boolean deletesKey(Bytes key) {
    Map.Entry<Bytes, PackedWrites> floor = chunksByFirstKey.floorEntry(key);
    if (floor == null) {
      return false;
    }
    PackedWrites chunk = floor.getValue();
    int index = chunk.findCeilingIndex(key);
    return index < chunk.size()
        && chunk.compareKey(index, key) == 0
        && chunk.openValue(index) == null;
  }
}
