package dev.muro.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.bench.driver.Completion;
import dev.muro.bench.driver.OperationClass;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConvergenceDetectorTest {
  private final ConvergenceDetector detector = new ConvergenceDetector(List.of(0, 1));
  private int elapsedSeconds;

  /** Site 0 is always local; site 1 has the given latencies and a nearest site 20 ms away. */
  private boolean closeWindow(long readMillis, long transferMillis) {
    long startNanos = elapsedSeconds * 1_000_000_000L;
    elapsedSeconds += ConvergenceDetector.WINDOW_SECONDS;
    detector.add(new Completion(OperationClass.HOME_READ, 0, startNanos, 1_000_000, 0, 0, false));
    detector.add(
        new Completion(
            OperationClass.HOME_READ, 1, startNanos, readMillis * 1_000_000, 0, 0, false));
    detector.add(
        new Completion(
            OperationClass.HOME_TRANSFER,
            1,
            startNanos,
            transferMillis * 1_000_000,
            20_000_000,
            0,
            false));
    return detector.summarize(elapsedSeconds).convergenceSeconds() != null;
  }

  @Test
  void needsLocalReadsAndTransfersAtEverySiteInConsecutiveWindows() {
    assertThat(closeWindow(1, 23)).isFalse();
    assertThat(closeWindow(21, 23)).isFalse();
    assertThat(closeWindow(1, 43)).isFalse();
    assertThat(detector.countLocalSites(elapsedSeconds)).isEqualTo(1);
    assertThat(closeWindow(1, 23)).isFalse();
    assertThat(closeWindow(1, 23)).isTrue();
    assertThat(detector.summarize(elapsedSeconds).convergenceSeconds()).isEqualTo(15);
  }
}
