package dev.muro.exec.operator;

/** The part of a {@link MemoryAccount} that one data structure uses. */
final class MemoryReservation {
  /** A structure this small never spills, so that every partition makes progress. */
  private static final long MIN_SPILL_BYTES = 128 * 1024;

  private final MemoryAccount account;
  private long sizeBytes;

  MemoryReservation(MemoryAccount account) {
    this.account = account;
  }

  /** Records the structure's new size, or fails with 53200. */
  void resize(long newSizeBytes) {
    long growthBytes = newSizeBytes - sizeBytes;
    sizeBytes = newSizeBytes;
    if (growthBytes > 0) {
      account.allocate(growthBytes);
    } else if (growthBytes < 0) {
      account.free(-growthBytes);
    }
  }

  /** Records the structure's new size, or returns false if it should spill instead. */
  boolean tryResize(long newSizeBytes) {
    if (newSizeBytes > sizeBytes
        && (account.getPool().forcesSpills()
            || (newSizeBytes > MIN_SPILL_BYTES && !account.hasRoomFor(newSizeBytes - sizeBytes)))) {
      return false;
    }
    resize(newSizeBytes);
    return true;
  }
}
