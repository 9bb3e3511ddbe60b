package dev.muro.bench.outage;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.bench.driver.Completion;
import dev.muro.bench.driver.OperationClass;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

/** Every run lasts 40 s, and site 1 is lost at 10 s. */
class OutageTimelineTest {
  private static final int OTHER_SITE = 0;
  private static final int LOST_SITE = 1;

  private final OutageTimeline timeline = new OutageTimeline(LOST_SITE, 0);

  @Test
  void reportsNothingWithoutAFault() {
    addReads(LOST_SITE, _ -> 1);
    timeline.recordFailover(SECONDS.toNanos(3));
    assertThat(timeline.summarize("lost", "near", "pause")).isNull();
  }

  @Test
  void serviceResumesWhenTheLastStalledOperationEnds() {
    addReads(OTHER_SITE, millis -> millis >= 9_900 && millis < 11_500 ? 11_500 - millis : 1);

    OutageReport.Interruption otherSites = summarizeLoss().otherSites();

    assertThat(otherSites.servedAgainSeconds()).isEqualTo(1.5);
    assertThat(otherSites.maxLatencySeconds()).isEqualTo(1.6);
  }

  @Test
  void homeLatencyCountsFromTheLastStretchOfRemoteReads() {
    addReads(LOST_SITE, millis -> millis < 12_000 || millis / 2_000 == 10 ? 40 : 1);
    assertThat(summarizeLoss().homeReadsSeconds()).isEqualTo(12);
  }

  @Test
  void oneSlowSecondIsNoise() {
    addReads(LOST_SITE, millis -> millis < 12_000 || millis / 1_000 == 20 ? 40 : 1);
    assertThat(summarizeLoss().homeReadsSeconds()).isEqualTo(2);
  }

  @Test
  void returnIsReportedApartFromTheLoss() {
    addReads(LOST_SITE, millis -> millis < 13_000 || millis >= 28_000 ? 40 : 1);
    timeline.recordFault(SECONDS.toNanos(10));
    timeline.recordReturn(SECONDS.toNanos(25));
    timeline.recordFailback(SECONDS.toNanos(28));

    OutageReport report = timeline.summarize("lost", "near", "pause");

    assertThat(report.loss().homeReadsSeconds()).isEqualTo(3);
    assertThat(report.recovery().reroutedSeconds()).isEqualTo(3);
    assertThat(report.recovery().homeReadsSeconds()).isNull();
  }

  private OutageReport.Phase summarizeLoss() {
    timeline.recordFault(SECONDS.toNanos(10));
    return timeline.summarize("lost", "near", "pause").loss();
  }

  /** Adds a read every 10 ms; {@code latencyMillis} maps its intended time to its latency. */
  private void addReads(int siteIndex, LongUnaryOperator latencyMillis) {
    for (long millis = 0; millis < 40_000; millis += 10) {
      timeline.add(
          new Completion(
              OperationClass.HOME_READ,
              siteIndex,
              MILLISECONDS.toNanos(millis),
              MILLISECONDS.toNanos(latencyMillis.applyAsLong(millis)),
              0,
              0,
              false));
    }
  }
}
