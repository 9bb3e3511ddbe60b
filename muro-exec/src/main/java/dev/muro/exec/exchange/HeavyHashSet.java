package dev.muro.exec.exchange;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;

/** A set of a few key hashes, whose test has no branch that depends on the answer. */
public final class HeavyHashSet {
  private static final int SLOT_COUNT = 1024;

  /** A hash is in the slot of its lowest bits. An empty slot has a value with other such bits. */
  private final long[] slots = new long[SLOT_COUNT];

  private final boolean[] hasCollision = new boolean[SLOT_COUNT];
  private final LongSet hashes = new LongOpenHashSet();

  public HeavyHashSet() {
    Arrays.setAll(slots, slot -> slot + 1);
  }

  public boolean isEmpty() {
    return hashes.isEmpty();
  }

  public int size() {
    return hashes.size();
  }

  public void add(long hash) {
    int slot = getSlot(hash);
    hasCollision[slot] |= hashes.add(hash) && getSlot(slots[slot]) == slot;
    slots[slot] = hash;
  }

  /** Returns -1 if the set contains {@code hash}, and otherwise 0. */
  public int computeMask(long hash) {
    int slot = getSlot(hash);
    if (hasCollision[slot]) {
      return hashes.contains(hash) ? -1 : 0;
    }
    long difference = slots[slot] ^ hash;
    return ~(int) ((difference | -difference) >> 63);
  }

  private static int getSlot(long hash) {
    return (int) hash & (SLOT_COUNT - 1);
  }
}
