package dev.muro.raft.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.raft.core.Timing;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

final class CommitStallTest {
  private static final long ROUND_TRIP_NANOS = 80_000_000;

  private final CommitStall stall = new CommitStall();
  private long nowNanos;

  @Test
  void longStallIsReportedByCauseWhenItEnds() {
    runTicks(6, 1, "a quorum");
    runTicks(5, 1, "its own log");
    nowNanos += 300_000_000;

    assertThat(runTicks(1, 2, "a quorum"))
        .isEqualTo("100 ms for a quorum, 100 ms for its own log, 320 ms for the node loop");
  }

  @Test
  void roundTripsAndIdleTimeAreNoStall() {
    for (int index = 1; index < 10; index++) {
      assertThat(runTicks(6, index, "a quorum")).isNull();
    }
    runTicks(50, 10, null);

    assertThat(runTicks(1, 11, null)).isNull();
  }

  @Test
  void reportsAreLimitedToOnePerSecond() {
    runTicks(15, 1, "a quorum");
    assertThat(runTicks(15, 2, "a quorum")).isNotNull();

    assertThat(runTicks(1, 3, null)).isNull();
  }

  /** Returns the report of the first tick. */
  private @Nullable String runTicks(int tickCount, long appliedIndex, @Nullable String cause) {
    List<@Nullable String> reports = new ArrayList<>();
    for (int tick = 0; tick < tickCount; tick++) {
      nowNanos += Timing.TICK_NANOS;
      reports.add(
          stall.recordTick(
              nowNanos, appliedIndex, ROUND_TRIP_NANOS, cause == null ? null : () -> cause));
    }
    return reports.getFirst();
  }
}
