package dev.muro.txn.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.txn.protocol.Timeouts;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LoadThrottleTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 5, 40})
  void heldCommitsGetAboutTwoThirdsOfTheLoop(long commitMillis) {
    LoadThrottle throttle = new LoadThrottle(LoadThrottle.POLL_NANOS);
    long commitNanos = commitMillis * Timeouts.MILLISECOND;
    long nowNanos = 0;
    long busyNanos = 0;
    while (nowNanos < 10_000 * Timeouts.MILLISECOND) {
      if (throttle.mayStart(nowNanos)) {
        throttle.recordCommit(nowNanos, nowNanos + commitNanos);
        busyNanos += commitNanos;
        nowNanos += commitNanos;
      } else {
        nowNanos += LoadThrottle.POLL_NANOS;
      }
    }

    assertThat((double) busyNanos / nowNanos).isBetween(0.64, 0.68);
  }
}
