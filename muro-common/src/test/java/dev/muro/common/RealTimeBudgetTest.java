package dev.muro.common;

import static dev.muro.common.RealTimeBudget.HOLD_NANOS;
import static dev.muro.common.RealTimeBudget.TOLERATED_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RealTimeBudgetTest {
  private final RealTimeBudget budget = new RealTimeBudget(2, 0);
  private long nowNanos;
  private long firstCpuNanos = 50 * TOLERATED_NANOS;
  private long secondCpuNanos;

  @Test
  void newThreadsEarlierCpuTimeIsIgnored() {
    assertThat(recordInterval(TOLERATED_NANOS, 1, 1)).isTrue();
    assertThat(
            budget.recordInterval(
                2 * TOLERATED_NANOS, Map.of(1L, firstCpuNanos, 3L, 90 * TOLERATED_NANOS)))
        .isTrue();
  }

  @ParameterizedTest
  @CsvSource({"0.93, 0", "0.88, 0.88"})
  void onlyALastingExcessSuspendsThePriority(double firstShare, double secondShare) {
    recordInterval(1, 0, 0);
    assertThat(recordInterval(TOLERATED_NANOS / 2, firstShare, secondShare)).isTrue();
    assertThat(recordInterval(TOLERATED_NANOS / 2, 0.85, 0.85)).isTrue();
    assertThat(recordInterval(TOLERATED_NANOS / 100 * 99, firstShare, secondShare)).isTrue();
    assertThat(recordInterval(TOLERATED_NANOS / 100, firstShare, secondShare)).isFalse();
    assertThat(recordInterval(HOLD_NANOS - 1, 0, 0)).isFalse();
    assertThat(recordInterval(1, 0, 0)).isTrue();
  }

  @Test
  void coldCodeLeavesHalfOfTheCpusToTheCompiler() {
    recordInterval(1, 0, 0);
    assertThat(recordInterval(TOLERATED_NANOS, 0.8, 0.6)).isTrue();
    budget.setCodeCold(true);
    assertThat(recordInterval(TOLERATED_NANOS, 0.5, 0.4)).isTrue();
    assertThat(recordInterval(TOLERATED_NANOS, 0.8, 0.6)).isFalse();
  }

  @Test
  void oneLateIntervalSuspendsThePriority() {
    recordInterval(1, 0, 0);
    assertThat(recordInterval(TOLERATED_NANOS, 0.95, 0.95)).isFalse();
  }

  private boolean recordInterval(long intervalNanos, double firstShare, double secondShare) {
    nowNanos += intervalNanos;
    firstCpuNanos += (long) Math.ceil(firstShare * intervalNanos);
    secondCpuNanos += (long) Math.ceil(secondShare * intervalNanos);
    return budget.recordInterval(nowNanos, Map.of(1L, firstCpuNanos, 2L, secondCpuNanos));
  }
}
