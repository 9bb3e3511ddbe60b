package dev.muro.txn.lock;

import dev.muro.txn.protocol.PackedWrites;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;

/**
 * Counts the hash codes of the keys of many large commits, so that one lookup shows that none has a
 * key. Parallel loads of an index overlap in range, and each would have to be searched.
 */
final class PackedKeyFilter {
  private final Int2IntOpenHashMap countsByHashCode = new Int2IntOpenHashMap();

  void addWrites(PackedWrites writes) {
    for (int index = 0; index < writes.size(); index++) {
      countsByHashCode.addTo(writes.getKey(index).hashCode(), 1);
    }
  }

  /** {@code writes} must have been added. */
  void removeWrites(PackedWrites writes) {
    for (int index = 0; index < writes.size(); index++) {
      int hashCode = writes.getKey(index).hashCode();
      if (countsByHashCode.addTo(hashCode, -1) == 1) {
        countsByHashCode.remove(hashCode);
      }
    }
  }

  /** Returns false only if {@code lock} covers none of the keys. */
  boolean mayOverlap(Lock lock) {
    return lock.range().end() != null
        || countsByHashCode.containsKey(lock.range().start().hashCode());
  }
}
