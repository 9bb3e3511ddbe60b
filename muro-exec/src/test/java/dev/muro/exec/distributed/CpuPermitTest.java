package dev.muro.exec.distributed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.resource.BackgroundBudget;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class CpuPermitTest {
  @Test
  void onlyTimeWithThePermitIsThrottled() {
    AtomicLong clock = new AtomicLong();
    // The throttle reads its CPU clock when it computes a pause.
    AtomicLong cpuClockReadCount = new AtomicLong();
    CpuThrottle throttle =
        new CpuThrottle(new BackgroundBudget(clock::get), cpuClockReadCount::incrementAndGet);
    CpuPermit permit = new CpuPermit(new PermitQueue(1), throttle, () -> 1, clock::get);
    permit.acquire();

    clock.addAndGet(6_000_000);
    permit.runReleased(() -> clock.addAndGet(500_000_000));
    permit.yieldIfExpired();
    assertThat(cpuClockReadCount).hasValue(0);

    clock.addAndGet(6_000_000);
    permit.yieldIfExpired();
    assertThat(cpuClockReadCount).hasValue(1);
  }
}
