package dev.muro.pgwire.io;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TimeSliceAccountTest {
  private final TimeSliceAccount debt = new TimeSliceAccount();

  @Test
  void preemptedSessionReturnsAfterOneShortRun() {
    debt.recordElapsedTime(80_000_000);
    assertThat(debt.isAboveLimit()).isTrue();

    debt.recordCpuTime(400_000);

    assertThat(debt.isAboveLimit()).isFalse();
  }

  @Test
  void busySessionStaysAboveTheLimitThroughSomeShortRuns() {
    debt.recordCpuTime(80_000_000);
    int shortRunCount = 0;
    for (; debt.isAboveLimit(); shortRunCount++) {
      debt.recordCpuTime(50_000);
    }

    assertThat(shortRunCount).isBetween(8, 12);
  }
}
