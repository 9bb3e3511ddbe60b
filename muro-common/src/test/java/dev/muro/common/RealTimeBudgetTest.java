package dev.muro.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RealTimeBudgetTest {
  private final RealTimeBudget budget = new RealTimeBudget(100, 2);

  @Test
  void newThreadsEarlierCpuTimeIsIgnored() {
    assertThat(budget.recordInterval(Map.of(1L, 5_000L))).isTrue();
    assertThat(budget.recordInterval(Map.of(1L, 5_080L, 2L, 9_000L))).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"95, 0", "88, 88"})
  void onlyALastingExcessSuspendsThePriority(long firstNanos, long secondNanos) {
    long index = 0;
    for (; index <= RealTimeBudget.TOLERATED_INTERVAL_COUNT; index++) {
      assertThat(budget.recordInterval(Map.of(1L, index * firstNanos, 2L, index * secondNanos)))
          .isTrue();
    }
    Map<Long, Long> finalNanos = Map.of(1L, index * firstNanos, 2L, index * secondNanos);
    for (int count = 0; count < RealTimeBudget.HOLD_INTERVAL_COUNT; count++) {
      assertThat(budget.recordInterval(finalNanos)).isFalse();
    }
    assertThat(budget.recordInterval(finalNanos)).isTrue();
  }
}
