package dev.muro.pgwire.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LongTaskPoolTest {
  private volatile boolean isSpinning = true;

  @Test
  void openTransactionGoesBeforeQueuedArrivals() throws InterruptedException {
    LongTaskPool pool = new LongTaskPool(1);
    Queue<String> poolOrder = new ConcurrentLinkedQueue<>();
    CountDownLatch endedTasks = new CountDownLatch(100);
    pool.execute(
        () -> {
          Thread poolThread = Thread.currentThread();
          Function<String, Runnable> createTask =
              name ->
                  () -> {
                    if (Thread.currentThread().equals(poolThread)) {
                      poolOrder.add(name);
                    }
                    endedTasks.countDown();
                  };
          Stream.generate(() -> createTask.apply("arrival"))
              .limit(50)
              .forEach(pool.getQueues().arrivals()::execute);
          Stream.generate(() -> createTask.apply("open")).limit(50).forEach(pool::execute);
        });

    assertThat(endedTasks.await(60, TimeUnit.SECONDS)).isTrue();
    assertThat(poolOrder.stream().dropWhile("open"::equals)).doesNotContain("open");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tasksThatFillThePoolBlockNoOther(boolean areArrivals) throws InterruptedException {
    LongTaskPool longTasks = new LongTaskPool(2);
    Executor pool = areArrivals ? longTasks.getQueues().arrivals() : longTasks;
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
