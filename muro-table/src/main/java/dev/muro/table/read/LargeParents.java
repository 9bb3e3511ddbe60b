package dev.muro.table.read;

/**
 * Remembers the parents for which a {@link SiblingScan} was in vain. It is lossy and has no lock,
 * since an error only changes which of two equivalent reads runs.
 */
final class LargeParents {
  private static final int MIN_SLOT_COUNT = 64;
  private static final int MAX_SLOT_COUNT = 256 << 10;

  /** While most scans are in vain, only one in this many unknown parents is scanned. */
  private static final int PROBE_INTERVAL = 16;

  private static final int MAX_FAILURE_SCORE = 32;

  /** Each is 0, or the tag of one hash. The array is replaced by a larger one as it fills. */
  private volatile byte[] tags = new byte[MIN_SLOT_COUNT];

  private int addedCount;

  /** Rises with each scan of a large parent, and falls with each other one. */
  private int failureScore;

  private int unknownCount;

  boolean shouldSkip(int parentHash) {
    byte[] slots = tags;
    long mixed = mixHash(parentHash);
    return slots[getIndex(mixed, slots)] == getTag(mixed)
        || (failureScore > MAX_FAILURE_SCORE / 2 && ++unknownCount % PROBE_INTERVAL != 0);
  }

  void recordLargeParent(int parentHash) {
    failureScore = Math.min(MAX_FAILURE_SCORE, failureScore + 1);
    byte[] slots = tags;
    if (slots.length < MAX_SLOT_COUNT && ++addedCount > slots.length / 4) {
      slots = new byte[4 * slots.length];
      tags = slots;
      addedCount = 0;
    }
    long mixed = mixHash(parentHash);
    slots[getIndex(mixed, slots)] = getTag(mixed);
  }

  void recordSmallParent() {
    failureScore = Math.max(0, failureScore - 1);
  }

  private static long mixHash(int hash) {
    return hash * 0x9E3779B97F4A7C15L;
  }

  private static int getIndex(long mixedHash, byte[] slots) {
    return (int) (mixedHash >>> Integer.SIZE) & (slots.length - 1);
  }

  private static byte getTag(long mixedHash) {
    return (byte) (mixedHash >>> (Long.SIZE - Byte.SIZE) | 1);
  }
}
