package dev.muro.exec.distributed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.resource.BackgroundBudget;
import org.junit.jupiter.api.Test;

class CpuThrottleTest {
  private static final long WORK_NANOS = 7_000_000;

  private long nowNanos;
  private long cpuNanos;
  private final BackgroundBudget budget = new BackgroundBudget(() -> nowNanos);
  private final CpuThrottle throttle = new CpuThrottle(budget, () -> cpuNanos);

  @Test
  void pausesOnlyWhileTransactionsQueue() {
    assertThat(computePauseMillis(WORK_NANOS, 1)).isZero();
    runTicks(10_000_000);
    assertThat(computePauseMillis(WORK_NANOS, 1)).isEqualTo(13);
    runTicks(0);
    assertThat(computePauseMillis(WORK_NANOS, 1)).isZero();
  }

  @Test
  void preemptedTimeIsNotCharged() {
    runTicks(10_000_000);
    assertThat(computePauseMillis(0, 1)).isZero();
  }

  @Test
  void eachQueryBeyondTwoAddsTheMinimumAgain() {
    runTicks(10_000_000);
    assertThat(computePauseMillis(WORK_NANOS, 2)).isEqualTo(13);
    assertThat(computePauseMillis(WORK_NANOS, 4)).isEqualTo(4);
    assertThat(computePauseMillis(WORK_NANOS, 50)).isZero();
  }

  private void runTicks(long delayNanos) {
    for (int index = 0; index < 100; index++) {
      nowNanos += 100_000_000;
      budget.runTick(delayNanos);
    }
  }

  private long computePauseMillis(long usedCpuNanos, int queryCount) {
    nowNanos += 1_000_000_000;
    cpuNanos += usedCpuNanos;
    return Math.round(throttle.computePauseNanos(WORK_NANOS, queryCount) / 1e6);
  }
}
