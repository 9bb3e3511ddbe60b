package dev.muro.storage;

import dev.muro.common.Bytes;
import dev.muro.common.PrefixHashes;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;

/** A Bloom filter that keeps all bits of a key in one word. Thread-safe. */
public final class KeyFilter {
  /** At this density, about 4% of the absent keys pass. */
  private static final int MIN_BITS_PER_KEY = 8;

  private static final int PROBE_COUNT = 4;
  private static final int BIT_INDEX_WIDTH = 6;

  private final AtomicLongArray words;
  private final AtomicLong keyCount = new AtomicLong();
  private volatile boolean isComplete;

  public KeyFilter(int wordCount) {
    words = new AtomicLongArray(wordCount);
  }

  public void addKey(Bytes key) {
    long hash = computeHash(key);
    long bits = selectBits(hash);
    if ((words.getAndAccumulate(selectWord(hash), bits, (word, added) -> word | added) & bits)
        != bits) {
      keyCount.incrementAndGet();
    }
  }

  /** Declares that every stored key has been added. */
  public void markComplete() {
    isComplete = true;
  }

  public boolean excludesKey(Bytes key) {
    long hash = computeHash(key);
    long bits = selectBits(hash);
    return isComplete && (words.get(selectWord(hash)) & bits) != bits;
  }

  /** Returns the number of distinct keys, less the few whose bits were set already. */
  public long getKeyCount() {
    return keyCount.get();
  }

  public boolean isFull() {
    return getKeyCount() * MIN_BITS_PER_KEY > getSizeBytes() * Byte.SIZE;
  }

  public long getSizeBytes() {
    return (long) words.length() * Long.BYTES;
  }

  private static long computeHash(Bytes key) {
    return PrefixHashes.computeHash((byte) 0, key.unwrap(), key.length());
  }

  private int selectWord(long hash) {
    return (int) Math.unsignedMultiplyHigh(hash, words.length());
  }

  private static long selectBits(long hash) {
    long bits = 0;
    for (int probe = 0; probe < PROBE_COUNT; probe++) {
      bits |= 1L << (hash >>> (probe * BIT_INDEX_WIDTH));
    }
    return bits;
  }
}
