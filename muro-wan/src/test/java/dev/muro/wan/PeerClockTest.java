package dev.muro.wan;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PeerClockTest {
  private static final long OFFSET_NANOS = 7_000_000_000L;

  private final PeerClock ahead = new PeerClock();
  private final PeerClock behind = new PeerClock();

  @Test
  void findsTheOffsetDespiteLatencyAndJitter() {
    for (long latencyNanos : new long[] {5_000, 1_000, 9_000}) {
      exchangeFrames(0, OFFSET_NANOS, latencyNanos, latencyNanos);
    }
    assertThat(exchangeFrames(0, OFFSET_NANOS, 3_000, 8_000))
        .containsExactly(OFFSET_NANOS, -OFFSET_NANOS);
  }

  @Test
  void errorsOfAnAsymmetricNetworkCancelInARoundTrip() {
    exchangeFrames(0, OFFSET_NANOS, 1_000, 5_000);
    assertThat(exchangeFrames(0, OFFSET_NANOS, 1_000, 5_000))
        .containsExactly(OFFSET_NANOS - 2_000, 2_000 - OFFSET_NANOS);
  }

  @Test
  void followsADriftedClock() {
    exchangeFrames(0, OFFSET_NANOS, 1_000, 1_000);
    long driftedNanos = OFFSET_NANOS + 50_000;
    exchangeFrames(20_000_000_000L, driftedNanos, 1_000, 1_000);
    exchangeFrames(40_000_000_000L, driftedNanos, 1_000, 1_000);
    assertThat(exchangeFrames(41_000_000_000L, driftedNanos, 1_000, 1_000))
        .containsExactly(driftedNanos, -driftedNanos);
  }

  /** Sends one frame in each direction, and returns both receivers' offsets. */
  private long[] exchangeFrames(
      long nowNanos, long offsetNanos, long forwardNanos, long backwardNanos) {
    return new long[] {
      ahead.updateOffset(
          nowNanos, nowNanos + offsetNanos + forwardNanos, behind.getMinTransitNanos()),
      behind.updateOffset(
          nowNanos + offsetNanos, nowNanos + backwardNanos, ahead.getMinTransitNanos())
    };
  }
}
