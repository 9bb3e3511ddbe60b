package dev.muro.pgwire.io;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.resource.SessionPriority;
import java.nio.ByteBuffer;
import java.nio.channels.Pipe;
import java.nio.channels.SelectionKey;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class SessionLoopTest {
  private static final int TASK_COUNT = 5_000;

  private final AtomicInteger remainingCount = new AtomicInteger(TASK_COUNT);

  @Test
  void backlogOfOpenTransactionsDelaysNeitherAPollNorAnUrgentTask() throws Exception {
    Pipe pipe = Pipe.open();
    try (SessionLoop loop = new SessionLoop();
        Pipe.SourceChannel source = pipe.source();
        Pipe.SinkChannel sink = pipe.sink()) {
      CompletableFuture<Integer> remainingAtRequest = new CompletableFuture<>();
      source.configureBlocking(false);
      SelectionKey key =
          loop.registerChannel(
              source,
              () ->
                  loop.submitSessionTask(
                      SessionPriority.HIGH,
                      () -> remainingAtRequest.complete(remainingCount.getAndSet(0))));
      CountDownLatch submitted = new CountDownLatch(1);
      loop.submitTask(
          () -> {
            key.interestOps(SelectionKey.OP_READ);
            for (int count = 0; count < TASK_COUNT; count++) {
              loop.submitSessionTask(SessionPriority.NORMAL, this::runSlowTask);
            }
            loop.submitSessionTask(SessionPriority.HIGH, submitted::countDown);
          });
      assertThat(submitted.await(60, TimeUnit.SECONDS)).isTrue();
      sink.write(ByteBuffer.allocate(1));

      assertThat(remainingAtRequest.get(60, TimeUnit.SECONDS)).isPositive();
    }
  }

  private void runSlowTask() {
    if (remainingCount.decrementAndGet() > 0) {
      LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
    }
  }
}
