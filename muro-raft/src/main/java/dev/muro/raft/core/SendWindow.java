package dev.muro.raft.core;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Limits the unacknowledged bytes that all groups of a node have sent to one peer. Requests and
 * responses queue behind them on the same connection, and time out after one second. So the limit
 * follows the rate at which the peer acknowledges.
 */
public final class SendWindow {

  /** The queueing delay at which the window is congested. It is full at twice those bytes. */
  private static final long TARGET_DELAY_NANOS = 200_000_000;

  private static final long MIN_CONGESTED_BYTES = 1 << 20;

  /** Bounds the memory on both nodes when many groups send large entries at once. */
  private static final long MAX_CONGESTED_BYTES = 12 << 20;

  /** The groups that found the window full, in the order of their attempts. */
  private final SequencedSet<Replicator> blockedReplicators = new LinkedHashSet<>();

  private long inFlightBytes;

  /** Above this, groups stop pipelining large amounts, so that all of them get a share. */
  private long congestedBytes = MIN_CONGESTED_BYTES;

  void acquire(long bytes) {
    inFlightBytes += bytes;
  }

  void release(long bytes) {
    inFlightBytes -= bytes;
  }

  /**
   * Adapts the limit to an append that was acknowledged after {@code latencyNanos}.
   *
   * @param queuedBytes the bytes in flight just after the append was sent
   * @param roundTripNanos the peer's round trip without queueing
   */
  void recordAcknowledgement(long queuedBytes, long latencyNanos, long roundTripNanos) {
    // The latency of fewer bytes is mostly that of the follower's sync, and shows no rate.
    if (queuedBytes >= MIN_CONGESTED_BYTES) {
      double bytesPerNano = (double) queuedBytes / Math.max(1, latencyNanos);
      congestedBytes =
          Math.clamp(
              (long) (bytesPerNano * (TARGET_DELAY_NANOS + (double) roundTripNanos)),
              MIN_CONGESTED_BYTES,
              MAX_CONGESTED_BYTES);
    }
  }

  boolean isCongested() {
    return inFlightBytes >= congestedBytes;
  }

  boolean isFull() {
    return inFlightBytes >= 2 * congestedBytes;
  }

  void addBlockedReplicator(Replicator replicator) {
    blockedReplicators.add(replicator);
  }

  void removeBlockedReplicator(Replicator replicator) {
    blockedReplicators.remove(replicator);
  }

  /** Lets the blocked groups send before {@code releaser}, which could keep the window full. */
  void resumeBlockedReplicators(AppendPacer pacer, Replicator releaser) {
    if (!blockedReplicators.isEmpty() && !isFull()) {
      pacer.cancelSend(releaser);
      while (!blockedReplicators.isEmpty()) {
        pacer.requestSend(blockedReplicators.removeFirst(), /* urgent= */ true);
      }
    }
  }

  public long getInFlightBytes() {
    return inFlightBytes;
  }
}
