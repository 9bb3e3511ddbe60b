package dev.muro.net.netty;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.NodeId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ProcessRegistryTest {
  private static final NodeId PEER = new NodeId(1);
  private static final long SECOND_NANOS = 1_000_000_000L;

  private long wallNanos;
  private long bootNanos;
  private final ProcessRegistry registry = new ProcessRegistry(() -> bootNanos, () -> wallNanos);

  @Test
  void replacedProcessStaysFencedAfterAStepOfTheWallClock() {
    registry.recordAlive(PEER, 1, 0);
    bootNanos = 30 * SECOND_NANOS;
    wallNanos = bootNanos;
    registry.recordUptime(PEER, 2, SECOND_NANOS);
    registry.recordAlive(PEER, 2, bootNanos);

    wallNanos += 3600 * SECOND_NANOS;
    registry.recordUptime(PEER, 1, 31 * SECOND_NANOS);

    assertThat(registry.listFencedProcesses(PEER)).containsExactly(1L);
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "30, 0"})
  void restartDuringASuspensionOfThisMachineIsNoOverlap(
      int suspendedSeconds, int expectedFencedCount) {
    registry.recordAlive(PEER, 1, 0);
    wallNanos += suspendedSeconds * SECOND_NANOS;
    registry.recordUptime(PEER, 2, 15 * SECOND_NANOS);

    assertThat(registry.listFencedProcesses(PEER)).hasSize(expectedFencedCount);
    assertThat(registry.listObservations(0))
        .containsExactly(new ProcessRegistry.Observation(PEER, 1, suspendedSeconds * SECOND_NANOS));
  }
}
