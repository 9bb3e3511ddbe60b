package dev.muro.common;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Records when the wall clock advances without the monotonic clock, as it does when a hypervisor
 * resumes a machine and corrects only the wall clock. A wall clock that is merely set forward looks
 * the same, and only ends leases early. Thread-safe.
 */
public final class SuspensionDetector {
  /** Above the resolution of the wall clock, and well within the drift margin of a lease. */
  private static final long TOLERANCE_NANOS = 20_000_000;

  private static final int MAX_JUMP_COUNT = 64;

  /** How far a corrected wall clock may be from its setting before the jump. */
  private static final long CORRECTION_TOLERANCE_NANOS = 250_000_000;

  private static final long MIN_UNDONE_JUMP_NANOS = 4 * CORRECTION_TOLERANCE_NANOS;

  private record Jump(long detectedNanos, long durationNanos) {}

  /**
   * The expected offset of the wall clock from the monotonic clock, and the jumps, oldest first.
   */
  private record State(long offsetNanos, List<Jump> jumps) {}

  private final LongSupplier monotonicNanos;
  private final LongSupplier wallNanos;
  private volatile State state;

  /** Reads both clocks once, to establish their offset. */
  public SuspensionDetector(LongSupplier monotonicNanos, LongSupplier wallNanos) {
    this.monotonicNanos = monotonicNanos;
    this.wallNanos = wallNanos;
    state = new State(wallNanos.getAsLong() - monotonicNanos.getAsLong(), List.of());
  }

  /** Implements {@link Clock#getMonotonicUpperBoundNanos}. */
  public long getMonotonicUpperBoundNanos(long sinceNanos) {
    long nowNanos = monotonicNanos.getAsLong();
    State current = state;
    if (Math.abs(wallNanos.getAsLong() - nowNanos - current.offsetNanos()) > TOLERANCE_NANOS) {
      current = recordJump();
    }
    List<Jump> jumps = current.jumps();
    for (int i = jumps.size() - 1; i >= 0 && jumps.get(i).detectedNanos() >= sinceNanos; i--) {
      nowNanos = addSaturated(nowNanos, jumps.get(i).durationNanos());
    }
    return nowNanos;
  }

  /** Reads the clocks again, since the caller may have been preempted between its two reads. */
  private synchronized State recordJump() {
    long epochNanos = wallNanos.getAsLong();
    long nowNanos = monotonicNanos.getAsLong();
    long jumpNanos = epochNanos - nowNanos - state.offsetNanos();
    List<Jump> jumps = new ArrayList<>(state.jumps());
    if (jumpNanos > 0) {
      jumps.add(new Jump(nowNanos, jumpNanos));
    } else {
      cancelUndoneJump(jumps, -jumpNanos);
    }
    if (jumps.size() > MAX_JUMP_COUNT) {
      // Dating the oldest jump later can only raise a bound.
      long oldestNanos = jumps.removeFirst().durationNanos();
      Jump next = jumps.getFirst();
      jumps.set(0, new Jump(next.detectedNanos(), addSaturated(next.durationNanos(), oldestNanos)));
    }
    State updated = new State(epochNanos - nowNanos, List.copyOf(jumps));
    state = updated;
    return updated;
  }

  /**
   * A wall clock that is set back by what it last jumped was wrong, and showed no suspension. Any
   * other backward step proves nothing, and neither does a short one.
   */
  private static void cancelUndoneJump(List<Jump> jumps, long backwardNanos) {
    for (int index = jumps.size() - 1; index >= 0; index--) {
      Jump jump = jumps.get(index);
      if (jump.durationNanos() >= MIN_UNDONE_JUMP_NANOS) {
        long remainingNanos = jump.durationNanos() - backwardNanos;
        if (Math.abs(remainingNanos) <= CORRECTION_TOLERANCE_NANOS) {
          jumps.set(index, new Jump(jump.detectedNanos(), Math.max(0, remainingNanos)));
        }
        return;
      }
    }
  }

  private static long addSaturated(long nanos, long durationNanos) {
    return Math.min(nanos, Long.MAX_VALUE - durationNanos) + durationNanos;
  }
}
