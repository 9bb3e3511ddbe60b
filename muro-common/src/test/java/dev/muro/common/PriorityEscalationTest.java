package dev.muro.common;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.PriorityEscalation.Level;
import org.junit.jupiter.api.Test;

class PriorityEscalationTest {
  private final PriorityEscalation escalation = new PriorityEscalation();
  private int graceIntervalCount;

  @Test
  void onlyProlongedStarvationGivesOrdinaryPriority() {
    assertThat(recordIntervals(true, 1)).isEqualTo(Level.BATCH);
    assertThat(recordIntervals(true, PriorityEscalation.ORDINARY_INTERVAL_COUNT - 2))
        .isEqualTo(Level.BATCH);
    assertThat(recordIntervals(false, 1)).isEqualTo(Level.BATCH);
    assertThat(recordIntervals(true, 1)).isEqualTo(Level.ORDINARY);
  }

  @Test
  void escalationRestartsAfterTheHoldPeriod() {
    recordIntervals(true, PriorityEscalation.ORDINARY_INTERVAL_COUNT);
    assertThat(recordIntervals(false, PriorityEscalation.HOLD_INTERVAL_COUNT - 1))
        .isEqualTo(Level.ORDINARY);
    assertThat(recordIntervals(false, 1)).isEqualTo(Level.IDLE);
    assertThat(recordIntervals(true, 1)).isEqualTo(Level.BATCH);
  }

  @Test
  void starvationWithinTheGracePeriodChangesNothing() {
    graceIntervalCount = 10;
    assertThat(recordIntervals(true, 10)).isEqualTo(Level.IDLE);
    recordIntervals(false, PriorityEscalation.HOLD_INTERVAL_COUNT + 3);
    assertThat(recordIntervals(true, 3)).isEqualTo(Level.IDLE);
    assertThat(recordIntervals(true, 1)).isEqualTo(Level.BATCH);
    assertThat(recordIntervals(false, PriorityEscalation.HOLD_INTERVAL_COUNT))
        .isEqualTo(Level.IDLE);
    assertThat(recordIntervals(true, 1)).isEqualTo(Level.BATCH);
  }

  private Level recordIntervals(boolean isStarved, int intervalCount) {
    for (int i = 0; i < intervalCount; i++) {
      escalation.recordInterval(isStarved, graceIntervalCount);
    }
    return escalation.getLevel();
  }
}
