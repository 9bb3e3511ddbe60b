package dev.muro.txn.routing;

import dev.muro.common.GroupId;
import dev.muro.txn.protocol.PackedWrites;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Timeouts;
import dev.muro.txn.protocol.TransactionId;
import dev.muro.txn.protocol.Write;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Spaces the large commits of all groups of a node. Each takes the node loop for tens of
 * milliseconds, so a queue of them would delay heartbeats and resolutions past their timeouts.
 * Confined to the loop.
 */
public final class LoadThrottle {
  /** A commit with more writes is part of a load. */
  private static final int MAX_SMALL_WRITE_COUNT = 512;

  /** A leader holds a reservation this much longer than other requests. */
  public static final long EXTRA_HOLD_NANOS = 1600 * Timeouts.MILLISECOND;

  /** A held commit is tried again after this long, since no event reports the end of a gap. */
  public static final long POLL_NANOS = 10 * Timeouts.MILLISECOND;

  /**
   * The gap after a commit, as a share of the time that admitting it took. The loop needs it for
   * its other work, which includes replicating and applying that commit.
   */
  private static final double GAP_SHARE = 0.5;

  /** Bounds the gap that follows a pause of the process. */
  private static final long MAX_GAP_NANOS = 100 * Timeouts.MILLISECOND;

  /** A write takes about as long as this many bytes. */
  private static final long BYTES_PER_WRITE = 400;

  /** A pause admits 2 MB or 5,000 writes a second, which delay no split or move. */
  private static final long PAUSED_NANOS_PER_BYTE = 500;

  /** The commits that may be on their way. The node serves that many within one hold. */
  private static final long MAX_RESERVED_BYTES = 16 << 20;

  /** Covers the answer's trip and that of the commit, which is not sent after a failure. */
  private static final long RESERVATION_TIMEOUT_NANOS = 1500 * Timeouts.MILLISECOND;

  private record ReservationKey(GroupId group, TransactionId transaction) {}

  private record Reservation(long weightBytes, long expiryNanos) {}

  private final Map<ReservationKey, Reservation> reservations = new HashMap<>();

  private final long maxDebtNanos;
  private long nextStartNanos = Long.MIN_VALUE;
  private long nextPausedStartNanos = Long.MIN_VALUE;

  /**
   * Commits start back to back until the gaps that they owe reach {@code maxDebtNanos}. That should
   * be the time after which a held commit is tried again, or else short commits would wait too
   * long.
   */
  LoadThrottle(long maxDebtNanos) {
    this.maxDebtNanos = maxDebtNanos;
  }

  /** Returns whether {@code request} is one group's part of a large commit. */
  public static boolean isLoad(Request.Commit request) {
    return isLoad(request.part().writes(), request.participants().size());
  }

  static boolean isLoad(List<Write> writes, int participantCount) {
    // Only the writes of a large transaction are packed, however many groups share them.
    int groupCount = writes instanceof PackedWrites ? Math.max(1, participantCount) : 1;
    return (long) writes.size() * groupCount > MAX_SMALL_WRITE_COUNT;
  }

  /** Returns whether an overdue commit may start although loads are paused. */
  public boolean mayStartInPause(long nowNanos) {
    return nowNanos >= nextPausedStartNanos;
  }

  public void recordCommitInPause(long nowNanos, int writeCount, long sizeBytes) {
    nextPausedStartNanos =
        nowNanos + computeWeightBytes(writeCount, sizeBytes) * PAUSED_NANOS_PER_BYTE;
  }

  private static long computeWeightBytes(int writeCount, long sizeBytes) {
    return Math.max(sizeBytes, writeCount * BYTES_PER_WRITE);
  }

  public boolean hasRoomForReservation(long nowNanos) {
    reservations.values().removeIf(reservation -> reservation.expiryNanos() <= nowNanos);
    return reservations.values().stream().mapToLong(Reservation::weightBytes).sum()
        < MAX_RESERVED_BYTES;
  }

  public void addReservation(Request.ReserveLoad request, long nowNanos) {
    reservations.put(
        new ReservationKey(request.group(), request.transaction()),
        new Reservation(
            computeWeightBytes(request.writeCount(), request.sizeBytes()),
            nowNanos + RESERVATION_TIMEOUT_NANOS));
  }

  public boolean hasReservation(GroupId group, TransactionId transaction) {
    return reservations.containsKey(new ReservationKey(group, transaction));
  }

  /** Returns whether there was one. */
  public boolean removeReservation(GroupId group, TransactionId transaction) {
    return reservations.remove(new ReservationKey(group, transaction)) != null;
  }

  public boolean mayStart(long nowNanos) {
    return nowNanos + maxDebtNanos >= nextStartNanos;
  }

  /** Returns the time from {@code nowNanos} until {@link #mayStart} holds. */
  long getDelayNanos(long nowNanos) {
    return mayStart(nowNanos) ? 0 : nextStartNanos - maxDebtNanos - nowNanos;
  }

  /** Records that admitting a large commit took from {@code startNanos} to {@code endNanos}. */
  public void recordCommit(long startNanos, long endNanos) {
    long debtNanos = Math.max(startNanos, nextStartNanos) - startNanos;
    nextStartNanos =
        endNanos
            + Math.min(
                MAX_GAP_NANOS, debtNanos + (long) (GAP_SHARE * (double) (endNanos - startNanos)));
  }
}
