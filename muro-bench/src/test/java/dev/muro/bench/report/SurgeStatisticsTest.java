package dev.muro.bench.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.muro.bench.driver.Completion;
import dev.muro.bench.driver.OperationClass;
import dev.muro.bench.report.SurgeStatistics.Window;
import org.junit.jupiter.api.Test;

class SurgeStatisticsTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  @Test
  void answerCountsWhenItArrivesAndRefusalWhenItWasSent() {
    SurgeStatistics statistics = new SurgeStatistics(1, 0);
    statistics.add(createRead(1, 4, 2, false, 0));
    statistics.add(createRead(1, 4, 10, true, 1_000));
    statistics.add(createRead(1, 6, 10, true, 0));
    statistics.add(createRead(0, 6, 1, false, 0));

    assertThat(statistics.summarize())
        .extracting(Window::offeredRate, Window::answerRate, Window::refusalRate, Window::missRate)
        .containsExactly(tuple(0.4, 0.0, 0.2, 0.0), tuple(0.2, 0.2, 0.0, 0.2));
  }

  private static Completion createRead(
      int site, int second, int latencySeconds, boolean missed, long refusalNanos) {
    return new Completion(
        OperationClass.HOME_READ,
        site,
        second * SECOND_NANOS,
        latencySeconds * SECOND_NANOS,
        0,
        0,
        missed,
        refusalNanos);
  }
}
