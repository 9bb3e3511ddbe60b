package dev.muro.txn.clock;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.NodeId;
import org.junit.jupiter.api.Test;

class HybridClockTest {
  private long monotonicNanos;
  private final HybridClock clock = new HybridClock(() -> monotonicNanos, 3);

  @Test
  void ignoresTheLocalWallClockUntilAPeerHasReported() {
    clock.recordWallTime(new NodeId(1), 9_000_000);

    assertThat(clock.getPhysicalTime()).isZero();
  }

  @Test
  void followsTheMedianWallClock() {
    clock.recordWallTime(new NodeId(1), 9_000_000);
    clock.recordWallTime(new NodeId(2), 1_000);
    clock.recordWallTime(new NodeId(3), 1_010);
    monotonicNanos += 5;

    assertThat(clock.getTimestamp()).isEqualTo(1_015);
  }

  @Test
  void neverGoesBackWithTheWallClocks() {
    clock.recordWallTime(new NodeId(1), 5_000);
    clock.recordWallTime(new NodeId(2), 5_000);
    long before = clock.nextTimestamp();

    clock.recordWallTime(new NodeId(1), 10);
    clock.recordWallTime(new NodeId(2), 10);

    assertThat(clock.nextTimestamp()).isEqualTo(before + 1);
  }

  @Test
  void ignoresAMinorityThatReportsFirst() {
    HybridClock clockOfFive = new HybridClock(() -> monotonicNanos, 5);
    clockOfFive.recordWallTime(new NodeId(1), 9_000_000);
    clockOfFive.recordWallTime(new NodeId(2), 9_000_000);
    assertThat(clockOfFive.getPhysicalTime()).isZero();

    clockOfFive.recordWallTime(new NodeId(3), 1_000);

    assertThat(clockOfFive.getPhysicalTime()).isEqualTo(1_000);
  }
}
