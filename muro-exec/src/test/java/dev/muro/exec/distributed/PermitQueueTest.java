package dev.muro.exec.distributed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PermitQueueTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  @Test
  void shortTaskOvertakesALongOneForALimitedTime() {
    PermitQueue queue = new PermitQueue(1);
    assertThat(queue.requestPermit(0, 0)).isDone();
    CompletableFuture<?> longTask = queue.requestPermit(0, 60 * SECOND_NANOS);
    CompletableFuture<?> shortTask = queue.requestPermit(SECOND_NANOS / 10, 0);
    CompletableFuture<?> lateShortTask = queue.requestPermit(SECOND_NANOS / 4, 0);

    queue.releasePermit();
    assertThat(shortTask).isDone();
    assertThat(longTask).isNotDone();
    queue.releasePermit();
    assertThat(longTask).isDone();
    assertThat(lateShortTask).isNotDone();
  }
}
