package dev.muro.exec.operator.memory;

/** The part of a {@link MemoryAccount} that one data structure uses. */
public final class MemoryReservation {
  /** A structure this small never spills, so that every partition makes progress. */
  private static final long MIN_SPILL_BYTES = 128 * 1024;

  private final MemoryAccount account;
  private long sizeBytes;

  public MemoryReservation(MemoryAccount account) {
    this.account = account;
  }

  /** Records the structure's new size, or fails with 53200. */
  public void resize(long newSizeBytes) {
    long growthBytes = newSizeBytes - sizeBytes;
    sizeBytes = newSizeBytes;
    if (growthBytes > 0) {
      account.allocate(growthBytes);
    } else if (growthBytes < 0) {
      account.free(-growthBytes);
    }
  }

  /** Records the structure's new size, or returns false if it should spill instead. */
  public boolean tryResize(long newSizeBytes) {
    long growthBytes = newSizeBytes - sizeBytes;
    if (growthBytes > 0 && account.getPool().forcesSpills()) {
      return false;
    }
    if (growthBytes <= 0 || newSizeBytes <= MIN_SPILL_BYTES) {
      resize(newSizeBytes);
      return true;
    }
    // Sessions and transactions can fill the ledger while the queries are within their share.
    return account.hasRoomFor(growthBytes) && tryResizeWithoutWait(newSizeBytes);
  }

  /** As {@link #resize}, but returns false instead of waiting or failing. */
  boolean tryResizeWithoutWait(long newSizeBytes) {
    if (newSizeBytes <= sizeBytes) {
      account.free(sizeBytes - newSizeBytes);
    } else if (!account.tryAllocate(newSizeBytes - sizeBytes)) {
      return false;
    }
    sizeBytes = newSizeBytes;
    return true;
  }
}
