package dev.muro.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

final class RealTimeBudgetTest {
  private final RealTimeBudget budget = new RealTimeBudget(100, 2);

  @Test
  void newThreadsEarlierCpuTimeIsIgnored() {
    assertThat(budget.recordInterval(Map.of(1L, 5_000L))).isTrue();
    assertThat(budget.recordInterval(Map.of(1L, 5_080L, 2L, 9_000L))).isTrue();
  }

  @Test
  void saturatedThreadSuspendsThePriority() {
    budget.recordInterval(Map.of(1L, 0L, 2L, 0L));
    for (int index = 0; index < RealTimeBudget.HOLD_INTERVAL_COUNT; index++) {
      assertThat(budget.recordInterval(Map.of(1L, 95L, 2L, 0L))).isFalse();
    }
    assertThat(budget.recordInterval(Map.of(1L, 175L, 2L, 80L))).isTrue();
  }

  @Test
  void threadsThatFillTheCpusTogetherSuspendThePriority() {
    budget.recordInterval(Map.of(1L, 0L, 2L, 0L, 3L, 0L));
    assertThat(budget.recordInterval(Map.of(1L, 80L, 2L, 80L, 3L, 20L))).isFalse();
  }
}
