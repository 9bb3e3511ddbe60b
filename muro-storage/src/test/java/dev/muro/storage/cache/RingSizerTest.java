package dev.muro.storage.cache;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class RingSizerTest {
  private static final long MAX_CAPACITY_BYTES = 8000;

  private final RingSizer sizer = new RingSizer();
  private long appendedBytes;

  @Test
  void idleTableShrinksOnlyWhileSpansAreShort() {
    assertThat(runPeriods(10, 0, false)).isOne();
    assertThat(runPeriods(10, 1000, true)).isOne();
    assertThat(runPeriods(10, 0, true)).isEqualTo(RingSizer.MAX_DIVISOR);
  }

  @Test
  void busyTableGrowsAndThenKeepsItsSize() {
    runPeriods(10, 0, true);
    assertThat(runPeriods(2, 3000, true)).isEqualTo(2);
    assertThat(runPeriods(RingSizer.PERIODS_AFTER_GROWTH - 1, 0, true)).isEqualTo(2);
    assertThat(runPeriods(1, 0, true)).isEqualTo(4);
  }

  private int runPeriods(int count, long bytesPerPeriod, boolean areSpansShort) {
    for (int call = 0; call < count * RingSizer.CALLS_PER_PERIOD; call++) {
      appendedBytes += call % RingSizer.CALLS_PER_PERIOD == 0 ? bytesPerPeriod : 0;
      sizer.recordUsage(appendedBytes, MAX_CAPACITY_BYTES / sizer.getDivisor(), areSpansShort);
    }
    return sizer.getDivisor();
  }
}
