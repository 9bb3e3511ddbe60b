package dev.muro.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.LongSummaryStatistics;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BackoffTest {
  @ParameterizedTest
  @CsvSource({"0, 100", "1, 100", "2, 200", "4, 800", "5, 1000", "2147483647, 1000"})
  void delaysCoverTheUpperHalfOfADoublingLimit(int failureCount, long limitMillis) {
    Backoff backoff = new Backoff(Duration.ofMillis(100), Duration.ofSeconds(1));
    SplittableRandom random = new SplittableRandom(1);
    LongSummaryStatistics delayMillis =
        LongStream.generate(() -> backoff.computeDelay(failureCount, random).toMillis())
            .limit(1000)
            .summaryStatistics();
    assertThat(delayMillis.getMin()).isBetween(limitMillis / 2, limitMillis * 6 / 10);
    assertThat(delayMillis.getMax()).isBetween(limitMillis * 9 / 10, limitMillis);
  }
}
