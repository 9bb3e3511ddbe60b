package dev.muro.net.netty;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import java.util.concurrent.CompletableFuture;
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
