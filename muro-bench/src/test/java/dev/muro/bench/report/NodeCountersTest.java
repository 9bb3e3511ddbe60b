package dev.muro.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.bench.report.NodeCounters.ThreadTime;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class NodeCountersTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  @Test
  void threadsAreClassifiedByTheirTruncatedNames() {
    assertThat(
            Stream.of(
                    "r01-1-loop-2-1",
                    "r01-1-backgroun",
                    "r01-1-log-1",
                    "log-writer",
                    "sql-loop-0",
                    "key-filters-12")
                .map(name -> NodeCounters.classifyThread("r01-1", name)))
        .containsExactly("node_loop", "background", "log", "other", "sessions", "key_filters");
  }

  @Test
  void differenceCoversNewAndEndedThreads() {
    NodeCounters first =
        new NodeCounters(
            7,
            0,
            10,
            Map.of(
                "1",
                new ThreadTime("node_loop", 6 * SECOND_NANOS, 0),
                "2",
                new ThreadTime("queries", 4 * SECOND_NANOS, 0)),
            0,
            0,
            Map.of("commit", 1.0));
    NodeCounters second =
        new NodeCounters(
            7,
            4 * SECOND_NANOS,
            14,
            Map.of(
                "1",
                new ThreadTime("node_loop", 8 * SECOND_NANOS, SECOND_NANOS),
                "3",
                new ThreadTime("queries", SECOND_NANOS, 0)),
            0,
            8_000_000,
            Map.of("commit", 13.0));

    assertThat(second.subtractEarlier("hq-1", first))
        .isEqualTo(
            new TimeBreakdown.NodeTime(
                "hq-1",
                4,
                Map.of("node_loop", 0.5, "queries", 0.25, "ended_threads", 0.25),
                Map.of("node_loop", 0.25, "queries", 0.0),
                Map.of("commit", 3.0),
                0,
                2));
    assertThat(first.subtractEarlier("hq-1", second)).as("after a restart").isNull();
  }
}
