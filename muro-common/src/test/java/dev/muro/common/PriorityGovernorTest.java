package dev.muro.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class PriorityGovernorTest {
  @Test
  void findsARunnableThreadThatGetsNoTime() {
    assertThat(PriorityGovernor.isStarved(createSamples('R', 70), createSamples('R', 70), 0.05))
        .isTrue();
  }

  @Test
  void findsAThreadThatGetsLessThanItsShare() {
    assertThat(PriorityGovernor.isStarved(createSamples('R', 70), createSamples('R', 75), 0.3))
        .isTrue();
  }

  @Test
  void ignoresThreadsThatRunOrSleepOrHaveJustWoken() {
    assertThat(PriorityGovernor.isStarved(createSamples('R', 70), createSamples('R', 75), 0.05))
        .isFalse();
    assertThat(PriorityGovernor.isStarved(createSamples('R', 70), createSamples('S', 70), 0.05))
        .isFalse();
    assertThat(PriorityGovernor.isStarved(createSamples('S', 70), createSamples('R', 70), 0.05))
        .isFalse();
    assertThat(PriorityGovernor.isStarved(Map.of(), createSamples('R', 0), 0.05)).isFalse();
  }

  private static Map<Long, PriorityGovernor.Sample> createSamples(char state, int userTicks) {
    String status = "9 (a) R b) %c 1 1 1 0 -1 4194368 55 0 0 0 %d 4 0 0 25 5 50 0 9";
    return Map.of(9L, PriorityGovernor.parseStatus(status.formatted(state, userTicks)));
  }
}
