package dev.muro.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class RealTimeThreadsTest {
  private final RealTimeThreads threads = new RealTimeThreads();
  private long cpuNanos = 5_000;

  @Test
  void keepsThePriorityBelowSaturation() {
    assertThat(recordInterval(0, false)).isTrue();
    assertThat(recordInterval(90, false)).isTrue();
  }

  @Test
  void givesThePriorityUpUntilASaturationHasPassed() {
    recordInterval(0, false);
    assertThat(recordInterval(99, false)).isFalse();
    for (int count = 1; count < RealTimeThreads.HOLD_INTERVAL_COUNT; count++) {
      assertThat(recordInterval(50, false)).isFalse();
    }
    assertThat(recordInterval(50, false)).isTrue();
  }

  @Test
  void givesThePriorityUpForStarvedBackgroundThreads() {
    assertThat(recordInterval(50, true)).isFalse();
  }

  private boolean recordInterval(int busyPercent, boolean isBackgroundStarved) {
    cpuNanos += busyPercent;
    threads.recordInterval(List.of(7L), _ -> cpuNanos, 100, isBackgroundStarved);
    return threads.isEnabled();
  }
}
