package dev.muro.raft.core;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Decides when the groups of a node send their new entries to one peer. Each message costs system
 * calls on both nodes and a sync, so all groups send together. A quiet peer is sent to at once.
 */
public final class AppendPacer {

  /** The shortest mean interval between messages that a commit waits for. */
  private static final long URGENT_INTERVAL_NANOS = 1_500_000;

  /** After a quiet period, this many urgent messages are sent without an interval. */
  private static final long BURST_MESSAGE_COUNT = 4;

  /** How long after the previous message other entries wait for an urgent one. */
  private static final long DEFERRED_INTERVAL_NANOS = 8_000_000;

  /** For a peer with a shorter round trip, both intervals shrink in proportion. */
  private static final long WIDE_AREA_ROUND_TRIP_NANOS = 20_000_000;

  private final SequencedSet<Replicator> waitingReplicators = new LinkedHashSet<>();
  private boolean hasUrgentEntries;
  private long roundTripNanos;
  private long urgentDueNanos = Long.MIN_VALUE;
  private long deferredDueNanos = Long.MIN_VALUE;

  /** Records the peer's round trip without queueing. */
  void recordRoundTrip(long nanos) {
    roundTripNanos = Math.min(nanos, WIDE_AREA_ROUND_TRIP_NANOS);
  }

  /** Asks for a call of {@link Replicator#sendEntries}. */
  void requestSend(Replicator replicator, boolean urgent) {
    waitingReplicators.add(replicator);
    hasUrgentEntries |= urgent;
  }

  void cancelSend(Replicator replicator) {
    waitingReplicators.remove(replicator);
  }

  /** Returns when to call {@link #sendEntries}, or {@code Long.MAX_VALUE} while no entry waits. */
  public long getDueNanos() {
    if (waitingReplicators.isEmpty()) {
      return Long.MAX_VALUE;
    }
    return hasUrgentEntries ? urgentDueNanos : deferredDueNanos;
  }

  /** Lets all waiting groups send. */
  public void sendEntries(long nowNanos) {
    boolean sent = false;
    while (!waitingReplicators.isEmpty()) {
      sent |= waitingReplicators.removeFirst().sendEntries();
    }
    if (sent) {
      deferredDueNanos = nowNanos + scaleInterval(DEFERRED_INTERVAL_NANOS);
    }
    if (sent && hasUrgentEntries) {
      long intervalNanos = scaleInterval(URGENT_INTERVAL_NANOS);
      urgentDueNanos =
          Math.max(urgentDueNanos, nowNanos - (BURST_MESSAGE_COUNT - 1) * intervalNanos)
              + intervalNanos;
    }
    hasUrgentEntries = false;
  }

  private long scaleInterval(long intervalNanos) {
    return intervalNanos * roundTripNanos / WIDE_AREA_ROUND_TRIP_NANOS;
  }
}
