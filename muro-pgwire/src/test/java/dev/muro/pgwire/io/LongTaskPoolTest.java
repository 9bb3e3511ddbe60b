package dev.muro.pgwire.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class LongTaskPoolTest {
  private volatile boolean isSpinning = true;

  @Test
  void tasksThatFillThePoolBlockNoOther() throws InterruptedException {
    Executor pool = new LongTaskPool(2);
    CountDownLatch startedTasks = new CountDownLatch(3);
    try {
      for (int count = 0; count < 3; count++) {
        pool.execute(
            () -> {
              startedTasks.countDown();
              while (isSpinning) {
                Thread.onSpinWait();
              }
            });
      }
      assertThat(startedTasks.await(60, TimeUnit.SECONDS)).isTrue();
    } finally {
      isSpinning = false;
    }
  }
}
