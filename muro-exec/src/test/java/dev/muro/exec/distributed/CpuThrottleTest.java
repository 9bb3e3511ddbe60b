package dev.muro.exec.distributed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CpuThrottleTest {
  private static final long INTERVAL_NANOS = 100_000_000;
  private static final long WORK_NANOS = 10;

  private long nowNanos;
  private long cpuNanos;
  private long queryNanos;
  private final CpuThrottle throttle =
      new CpuThrottle(() -> cpuNanos, () -> queryNanos, 2, nowNanos);

  @Test
  void pausesOnlyWhileTheNodeIsBusy() {
    assertThat(runForOneSecond(1.0, 0)).isZero();
    assertThat(runForOneSecond(1.9, 1.0)).isEqualTo(5 * WORK_NANOS);
    assertThat(runForOneSecond(0.5, 0.5)).isZero();
  }

  @Test
  void queryThatSaturatesAnIdleNodeDoesNotPause() {
    assertThat(runForOneSecond(2.0, 1.7)).isZero();
  }

  @Test
  void eachQueryBeyondTwoAddsASixthOfTheTime() {
    runForOneSecond(1.9, 1.0);

    assertThat(
            IntStream.of(2, 3, 4, 7, 50)
                .mapToLong(
                    queryCount -> throttle.computePauseNanos(WORK_NANOS, queryCount, nowNanos)))
        .containsExactly(5 * WORK_NANOS, 2 * WORK_NANOS, WORK_NANOS, 0L, 0L);
  }

  /** Returns the last pause. */
  private long runForOneSecond(double busyCoreCount, double queryCoreCount) {
    long pauseNanos = 0;
    for (int interval = 0; interval < 10; interval++) {
      nowNanos += INTERVAL_NANOS;
      cpuNanos += (long) (busyCoreCount * INTERVAL_NANOS);
      queryNanos += (long) (queryCoreCount * INTERVAL_NANOS);
      pauseNanos = throttle.computePauseNanos(WORK_NANOS, 1, nowNanos);
    }
    return pauseNanos;
  }
}
