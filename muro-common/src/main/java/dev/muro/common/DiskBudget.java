package dev.muro.common;

/**
 * The spare space of a node's disk, less what accepted work will still write. Confined to the node
 * loop.
 */
public final class DiskBudget {
  /**
   * The margin below the spare space covers a few of these, so a small group is always repaired.
   */
  private static final long MAX_UNCONDITIONAL_BYTES = 16 << 20;

  private long spareBytes;
  private long reservedBytes;

  /** Records a result of {@link Disk#measureSpareBytes}. */
  public void setSpareBytes(long byteCount) {
    spareBytes = byteCount;
  }

  /** Returns the spare space that is not reserved, which can be negative. */
  public long getAvailableBytes() {
    return spareBytes - reservedBytes;
  }

  /** Returns whether new work of {@code byteCount} bytes may be accepted. */
  public boolean canReserve(long byteCount) {
    return byteCount <= Math.max(MAX_UNCONDITIONAL_BYTES, getAvailableBytes());
  }

  /** Returns a reservation of 0 bytes. */
  public Reservation createReservation() {
    return new Reservation();
  }

  /** The space of one piece of work. */
  public final class Reservation {
    private long remainingBytes;

    private Reservation() {}

    /** Sets the bytes that the work has yet to write, even beyond the budget. 0 releases all. */
    public void setRemainingBytes(long byteCount) {
      reservedBytes += byteCount - remainingBytes;
      remainingBytes = byteCount;
    }

    public void recordWrite(long byteCount) {
      setRemainingBytes(Math.max(0, remainingBytes - byteCount));
    }
  }
}
