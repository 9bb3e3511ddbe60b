package dev.muro.net.netty;

/** Bounds the send queues of all peers together. Confined to the node loop. */
final class SendBudget {
  /** A queue this short always accepts a frame, so slow peers cannot cut off the others. */
  private static final long GUARANTEED_QUEUE_BYTES = 256 << 10;

  private final long capacityBytes;
  private long pendingBytes;

  SendBudget(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Returns a budget of an eighth of the heap. */
  static SendBudget createForHeap() {
    return new SendBudget(Runtime.getRuntime().maxMemory() / 8);
  }

  /** Returns whether a queue that holds {@code queueBytes} may grow. */
  boolean allowsGrowth(long queueBytes) {
    return queueBytes < GUARANTEED_QUEUE_BYTES || pendingBytes < capacityBytes;
  }

  void addPendingBytes(long byteCount) {
    pendingBytes += byteCount;
  }
}
