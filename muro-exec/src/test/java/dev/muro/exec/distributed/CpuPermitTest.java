package dev.muro.exec.distributed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.resource.BackgroundBudget;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class CpuPermitTest {
  private static final long SECOND_NANOS = 1_000_000_000;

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

  @Test
  void deferringTaskFollowsEvenTheLongestTaskUntilItsTotalIsUsed() {
    AtomicLong clock = new AtomicLong();
    PermitQueue queue = new PermitQueue(1);
    CpuPermit permit = new CpuPermit(queue, null, () -> 1, clock::get);
    permit.acquire();
    // Without a waiter, this returns at once.
    permit.deferToWaiters();

    for (int deferral = 0; deferral < 5; deferral++) {
      CompletableFuture<?> firstTask = queue.requestPermit(clock.get(), 0);
      CompletableFuture<?> resumption =
          CompletableFuture.runAsync(permit::deferToWaiters, Thread::startVirtualThread);
      firstTask.join();
      while (queue.getWaiterCount() == 0) {
        Thread.yield();
      }
      CompletableFuture<?> longTask =
          queue.requestPermit(clock.addAndGet(SECOND_NANOS / 2), 60 * SECOND_NANOS);
      queue.releasePermit();
      assertThat(longTask).isDone();
      clock.addAndGet(SECOND_NANOS / 2);
      queue.releasePermit();
      resumption.join();
    }

    CompletableFuture<?> lastTask = queue.requestPermit(clock.get(), 0);
    permit.deferToWaiters();
    assertThat(lastTask).isNotDone();
  }
}
