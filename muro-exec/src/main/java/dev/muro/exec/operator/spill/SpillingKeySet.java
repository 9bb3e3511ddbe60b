package dev.muro.exec.operator.spill;

import dev.muro.common.Bytes;
import dev.muro.common.resource.HeapGuard;
import dev.muro.exec.operator.TaskContext;
import dev.muro.exec.operator.memory.MemoryReservation;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.Set;

/** A set of keys. When memory is short they spill, and keep eight bytes each in memory. */
public final class SpillingKeySet {
  private static final long ENTRY_HEAP_BYTES = 96;

  /** A spill sorts the whole index, so it must add at least this share of it, inverted. */
  private static final int MIN_GROWTH_DIVISOR = 16;

  private final MemoryReservation recentMemory;
  private final MemoryReservation indexMemory;
  private final SpillingRowList spilledKeys;
  private Set<Bytes> recentKeys = new LinkedHashSet<>();
  private long recentBytes;

  /** Sorted. Each element has a key's hash code above its index in {@link #spilledKeys}. */
  private long[] hashIndex = {};

  public SpillingKeySet(TaskContext context) {
    recentMemory = new MemoryReservation(context.memory());
    indexMemory = new MemoryReservation(context.memory());
    spilledKeys = new SpillingRowList(context, 1);
  }

  public boolean containsKey(Bytes key) {
    return recentKeys.contains(key) || isSpilled(key);
  }

  /** Returns false if {@code key} was already present. */
  public boolean addKey(Bytes key) {
    if (isSpilled(key) || !recentKeys.add(key)) {
      return false;
    }
    recentBytes += ENTRY_HEAP_BYTES + key.length();
    if (recentKeys.size() < hashIndex.length / MIN_GROWTH_DIVISOR) {
      recentMemory.resize(recentBytes);
    } else if (!recentMemory.tryResize(recentBytes)) {
      spillRecentKeys();
    }
    return true;
  }

  private boolean isSpilled(Bytes key) {
    if (hashIndex.length == 0) {
      return false;
    }
    long hash = key.hashCode();
    int found = Arrays.binarySearch(hashIndex, hash << Integer.SIZE);
    for (int index = found < 0 ? -found - 1 : found;
        index < hashIndex.length && hashIndex[index] >> Integer.SIZE == hash;
        index++) {
      if (key.equals(spilledKeys.get((int) hashIndex[index])[0])) {
        return true;
      }
    }
    return false;
  }

  private void spillRecentKeys() {
    int keyCount = hashIndex.length + recentKeys.size();
    indexMemory.resize((long) Long.BYTES * keyCount);
    HeapGuard.PROCESS.checkRoomFor((long) Long.BYTES * keyCount);
    hashIndex = Arrays.copyOf(hashIndex, keyCount);
    for (Bytes key : recentKeys) {
      hashIndex[spilledKeys.size()] = ((long) key.hashCode() << Integer.SIZE) | spilledKeys.size();
      spilledKeys.add(new Object[] {key});
    }
    Arrays.sort(hashIndex);
    recentKeys = new LinkedHashSet<>();
    recentBytes = 0;
    recentMemory.resize(0);
  }
}
