package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SoftHeapLimitTest {
  @ParameterizedTest
  @CsvSource({"700,0.9,800", "950,0.9,1000", "800,0.6,800", "800,0.1,775", "710,0.1,700"})
  void followsTheCollectorWithinItsBounds(long limitBytes, double busyShare, long expectedBytes) {
    assertThat(SoftHeapLimit.computeLimitBytes(limitBytes, 700, 1000, busyShare))
        .isEqualTo(expectedBytes);
  }

  @ParameterizedTest
  @CsvSource({"0,1000", "50,950", "500,700"})
  void heapYieldsOnlyToDirectBuffers(long directBytes, long expectedBytes) {
    assertThat(SoftHeapLimit.computeMinBytes(1000, directBytes)).isEqualTo(expectedBytes);
  }
}
