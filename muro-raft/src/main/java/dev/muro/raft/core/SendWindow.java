package dev.muro.raft.core;

/** Counts the unacknowledged bytes that all groups of a node have sent to one peer. */
public final class SendWindow {

  /** Above this, groups stop pipelining large amounts, so that all of them get a share. */
  private static final long CONGESTED_BYTES = 12 << 20;

  /** Bounds the memory on both nodes when many groups send large entries at once. */
  private static final long FULL_BYTES = 24 << 20;

  private long inFlightBytes;

  void acquire(long bytes) {
    inFlightBytes += bytes;
  }

  void release(long bytes) {
    inFlightBytes -= bytes;
  }

  boolean isCongested() {
    return inFlightBytes >= CONGESTED_BYTES;
  }

  boolean isFull() {
    return inFlightBytes >= FULL_BYTES;
  }

  public long getInFlightBytes() {
    return inFlightBytes;
  }
}
