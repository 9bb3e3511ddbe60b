package dev.muro.net.netty;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SystemClockTest {
  @Test
  void advancesAtTheRateOfTheJvmClock() throws InterruptedException {
    SystemClock clock = new SystemClock();
    long outerStartNanos = System.nanoTime();
    long startNanos = clock.getMonotonicNanos();
    long innerStartNanos = System.nanoTime();
    Thread.sleep(50);
    long innerNanos = System.nanoTime() - innerStartNanos;
    long elapsedNanos = clock.getMonotonicNanos() - startNanos;
    long outerNanos = System.nanoTime() - outerStartNanos;

    assertThat(elapsedNanos).isBetween(innerNanos * 99 / 100, outerNanos * 101 / 100);
  }
}
