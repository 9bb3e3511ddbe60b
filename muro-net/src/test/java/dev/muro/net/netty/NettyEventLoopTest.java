package dev.muro.net.netty;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class NettyEventLoopTest {
  private final RuntimeException bug = new IndexOutOfBoundsException();
  private final CompletableFuture<Void> refused =
      CompletableFuture.failedFuture(new MuroException(SqlState.CANNOT_CONNECT_NOW, "refused"));
  private final CompletableFuture<Throwable> fatalError = new CompletableFuture<>();
  @AutoClose private final NettyEventLoop loop = new NettyEventLoop("test", fatalError::complete);

  @Test
  void exceptionInACallbackStopsTheLoop() {
    loop.onComplete(
        refused,
        (_, _) -> {
          throw bug;
        });

    assertThat(fatalError.join()).isSameAs(bug);
  }

  @Test
  void lazyTaskRunsBeforeTheTimerThatWakesTheLoop() {
    List<String> order = new ArrayList<>();
    CompletableFuture<Void> woken = new CompletableFuture<>();

    loop.executeLazily(() -> order.add("task"), () -> true);
    loop.schedule(1_000_000, () -> woken.complete(null));

    woken.join();
    assertThat(order).containsExactly("task");
  }

  @Test
  void lazyTaskWakesTheLoopIfItsWakeUpHasJustPassed() {
    for (int round = 0; round < 200; round++) {
      AtomicBoolean isWakeUpPending = new AtomicBoolean(true);
      CompletableFuture<Boolean> ranInLoop = new CompletableFuture<>();

      loop.executeLazily(
          () -> ranInLoop.complete(loop.isInLoop()), () -> isWakeUpPending.getAndSet(false));

      assertThat(ranInLoop).succeedsWithin(Duration.ofMinutes(1)).isEqualTo(true);
    }
  }

  @Test
  void detachedFutureStopsTheLoopOnlyForABug() {
    loop.detach(refused.thenRun(() -> {}));
    loop.detach(
        CompletableFuture.runAsync(
            () -> {
              throw bug;
            },
            loop));

    assertThat(fatalError.join()).rootCause().isSameAs(bug);
  }
}
