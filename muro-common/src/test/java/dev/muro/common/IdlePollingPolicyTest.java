package dev.muro.common;

import static dev.muro.common.IdlePollingPolicy.MAX_USELESS_SECONDS;
import static dev.muro.common.IdlePollingPolicy.MIN_STEAL_SECONDS;
import static dev.muro.common.IdlePollingPolicy.POLLING_SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class IdlePollingPolicyTest {
  private final IdlePollingPolicy policy = new IdlePollingPolicy();

  @Test
  void needsBothStealAndWork() {
    assertThat(countPollingSeconds(100, 0.03, 2)).isZero();
    assertThat(countPollingSeconds(100, Double.NaN, 2)).isZero();
    assertThat(countPollingSeconds(100, 0.05, 0.1)).isZero();
  }

  @Test
  void ignoresShortBurstsOfSteal() {
    for (int burst = 0; burst < 3; burst++) {
      assertThat(countPollingSeconds(MIN_STEAL_SECONDS - 1, 0.2, 2)).isZero();
      assertThat(countPollingSeconds(1, 0, 2)).isZero();
    }
  }

  @Test
  void outlastsTheStealThatItHides() {
    assertThat(countPollingSeconds(MIN_STEAL_SECONDS, 0.05, 1)).isOne();
    assertThat(countPollingSeconds(3 * POLLING_SECONDS, 0, 1)).isEqualTo(POLLING_SECONDS - 1);
  }

  @Test
  void endsAndResumesWithTheWork() {
    assertThat(countPollingSeconds(MIN_STEAL_SECONDS, 0.05, 1)).isOne();
    assertThat(countPollingSeconds(100, 0, 0.1)).isLessThan(MAX_USELESS_SECONDS);
    assertThat(countPollingSeconds(MIN_STEAL_SECONDS, 0.05, 1)).isOne();
  }

  @Test
  void isSuspendedIfStealPersists() {
    assertThat(countPollingSeconds(POLLING_SECONDS, 0.3, 1)).isEqualTo(MAX_USELESS_SECONDS);
  }

  private int countPollingSeconds(int seconds, double stealShare, double workCores) {
    int count = 0;
    for (int index = 0; index < seconds; index++) {
      count += policy.recordSecond(stealShare, workCores) ? 1 : 0;
    }
    return count;
  }
}
