package dev.muro.common;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SuspensionDetectorTest {
  private static final long SECOND = 1_000_000_000;

  private long monotonicNanos = SECOND;
  private long wallNanos = 1000 * SECOND;
  private final SuspensionDetector detector =
      new SuspensionDetector(() -> monotonicNanos, () -> wallNanos);

  @Test
  void jumpCountsOnlyForEarlierReadings() {
    advanceClocks(SECOND, 21 * SECOND);
    advanceClocks(SECOND, SECOND);

    assertThat(detector.getMonotonicUpperBoundNanos(SECOND)).isEqualTo(23 * SECOND);
    assertThat(detector.getMonotonicUpperBoundNanos(3 * SECOND)).isEqualTo(3 * SECOND);
  }

  @Test
  void backwardJumpDoesNotHideALaterSuspension() {
    advanceClocks(SECOND, -100 * SECOND);
    assertThat(detector.getMonotonicUpperBoundNanos(SECOND)).isEqualTo(2 * SECOND);

    advanceClocks(0, 20 * SECOND);

    assertThat(detector.getMonotonicUpperBoundNanos(SECOND)).isEqualTo(22 * SECOND);
  }

  @Test
  void jumpsBeyondTheHistoryLimitStillCount() {
    for (int i = 0; i < 200; i++) {
      advanceClocks(SECOND, 2 * SECOND);
    }

    assertThat(detector.getMonotonicUpperBoundNanos(SECOND)).isEqualTo(401 * SECOND);
  }

  @Test
  void extremeJumpsDoNotOverflow() {
    for (int i = 0; i < 10; i++) {
      advanceClocks(SECOND, Long.MAX_VALUE / 4);
      advanceClocks(SECOND, -Long.MAX_VALUE / 4);
    }

    assertThat(detector.getMonotonicUpperBoundNanos(SECOND)).isEqualTo(Long.MAX_VALUE);
  }

  private void advanceClocks(long monotonicStepNanos, long wallStepNanos) {
    monotonicNanos += monotonicStepNanos;
    wallNanos += wallStepNanos;
    assertThat(detector.getMonotonicUpperBoundNanos(0)).isGreaterThanOrEqualTo(monotonicNanos);
  }
}
