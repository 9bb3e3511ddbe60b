package dev.muro.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class ElectionCountersTest {
  @Test
  void differenceOmitsRestartedAndSilentNodes() throws IOException {
    ElectionCounters earlier = new ElectionCounters();
    ElectionCounters later = new ElectionCounters();
    earlier.addReading("first", formatMetrics(3, 1));
    later.addReading("first", formatMetrics(8, 3));
    earlier.addReading("second", formatMetrics(0, 0));
    later.addReading("second", formatMetrics(1, 0));
    earlier.addReading("restarted", formatMetrics(9, 0));
    later.addReading("restarted", formatMetrics(1, 1));
    later.addReading("silent", formatMetrics(5, 5));

    assertThat(later.subtractEarlier(earlier)).isEqualTo(new ElectionCounters.Counts(2, 4, 2));
  }

  private static String formatMetrics(int totalCount, int unplannedCount) {
    return """
        # TYPE muro_elections_won_total counter
        muro_elections_won_total %d.0
        muro_unplanned_elections_won_total %d.0
        """
        .formatted(totalCount, unplannedCount);
  }
}
