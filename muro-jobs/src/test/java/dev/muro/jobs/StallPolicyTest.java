package dev.muro.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StallPolicyTest {
  @ParameterizedTest
  @CsvSource({
    "PT15M, false, false",
    "PT15M1S, false, true",
    "PT24H, true, false",
    "PT24H1S, true, true"
  })
  void dataIsKeptForADayOrWithoutSpareSpaceFor15Minutes(
      Duration stall, boolean hasSpareSpace, boolean isReleased) {
    AtomicLong nowNanos = new AtomicLong();
    StallPolicy policy = new StallPolicy(nowNanos::get, () -> hasSpareSpace);

    nowNanos.set(stall.toNanos());

    assertThat(policy.shouldReleaseData(0)).isEqualTo(isReleased);
  }
}
