package dev.muro.engine.batch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.DoublePredicate;
import org.junit.jupiter.api.Test;

final class ChunkPacerTest {
  private static final long ROUND_TRIP_NANOS = 80_000_000;

  private final ChunkPacer pacer = new ChunkPacer();

  @Test
  void rateSettlesWhereCommitsStartToQueue() {
    recordCommits(1000, rate -> rate > 60);
    assertThat(getChunksPerSecond()).isBetween(55.0, 62.0);

    recordCommits(30, rate -> rate > 20);
    assertThat(getChunksPerSecond()).isBetween(18.0, 21.0);
  }

  @Test
  void rateHasAFloorAndRecoversFromALongerRoundTrip() {
    recordCommits(1, _ -> false);

    recordCommits(25, _ -> true);
    assertThat(getChunksPerSecond()).isEqualTo(ChunkPacer.MIN_CHUNKS_PER_SECOND);

    recordCommits(300, _ -> true);
    assertThat(getChunksPerSecond()).isGreaterThan(100);
  }

  private void recordCommits(int commitCount, DoublePredicate isDelayedAtRate) {
    for (int index = 0; index < commitCount; index++) {
      pacer.recordCommit(
          ROUND_TRIP_NANOS
              + (isDelayedAtRate.test(getChunksPerSecond())
                  ? 2 * ChunkPacer.TARGET_DELAY_NANOS
                  : 0));
    }
  }

  private double getChunksPerSecond() {
    return 1e9 / (double) pacer.getIntervalNanos();
  }
}
