package dev.muro.engine.batch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.DoublePredicate;
import org.junit.jupiter.api.Test;

final class ChunkPacerTest {
  private static final long ROUND_TRIP_NANOS = 80_000_000;

  private final ChunkPacer pacer = new ChunkPacer();
  private long nowNanos;

  @Test
  void rateSettlesWhereCommitsStartToQueue() {
    recordCommits(1000, rate -> rate > 60);
    assertThat(measureMeanRate(rate -> rate > 60)).isBetween(52.0, 60.0);
    assertThat(getChunksPerSecond()).isBetween(45.0, 61.0);

    recordCommits(30, rate -> rate > 20);
    assertThat(getChunksPerSecond()).isBetween(15.0, 21.0);
    assertThat(measureMeanRate(rate -> rate > 20)).isBetween(17.0, 20.0);
  }

  @Test
  void commitsBehindOnePauseLowerTheRateOnce() {
    recordCommits(384, _ -> false);

    for (int index = 0; index < 16; index++) {
      pacer.recordCommit(nowNanos + index, nowNanos + 5 * ROUND_TRIP_NANOS);
    }

    assertThat(getChunksPerSecond()).isBetween(74.0, 76.0);
  }

  @Test
  void rateHasAFloorAndRecoversFromALongerRoundTrip() {
    recordCommits(1, _ -> false);

    recordCommits(15, _ -> true);
    assertThat(getChunksPerSecond()).isEqualTo(ChunkPacer.MIN_CHUNKS_PER_SECOND);

    recordCommits(450, _ -> true);
    assertThat(getChunksPerSecond()).isGreaterThan(100);
  }

  @Test
  void isolatedDelaysDoNotLowerTheRate() {
    for (int index = 0; index < 20; index++) {
      recordCommits(9, _ -> false);
      recordCommits(1, _ -> true);
    }

    assertThat(getChunksPerSecond()).isBetween(48.0, 50.0);
  }

  @Test
  void rateRisesDespiteJitterAfterTheRoundTripHasGrown() {
    recordCommits(1, _ -> false);
    for (int index = 0; index < 300; index++) {
      long durationNanos = 2 * ROUND_TRIP_NANOS + (index % 4) * ChunkPacer.TARGET_DELAY_NANOS / 4;
      pacer.recordCommit(nowNanos, nowNanos + durationNanos);
      nowNanos += pacer.getIntervalNanos();
    }

    assertThat(getChunksPerSecond()).isGreaterThan(65);
  }

  /** Returns the mean over many cycles of the rate's rise and fall. */
  private double measureMeanRate(DoublePredicate isDelayedAtRate) {
    double sum = 0;
    for (int index = 0; index < 1000; index++) {
      recordCommits(1, isDelayedAtRate);
      sum += getChunksPerSecond();
    }
    return sum / 1000;
  }

  private void recordCommits(int commitCount, DoublePredicate isDelayedAtRate) {
    for (int index = 0; index < commitCount; index++) {
      long delayNanos =
          isDelayedAtRate.test(getChunksPerSecond()) ? 2 * ChunkPacer.TARGET_DELAY_NANOS : 0;
      pacer.recordCommit(nowNanos, nowNanos + ROUND_TRIP_NANOS + delayNanos);
      nowNanos += ROUND_TRIP_NANOS + delayNanos;
    }
  }

  private double getChunksPerSecond() {
    return 1e9 / (double) pacer.getIntervalNanos();
  }
}
