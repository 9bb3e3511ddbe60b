package dev.muro.net.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.resource.HeapGuard;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LoopHeapGuardTest {
  @Test
  void heapGuardNeverRefusesTheNodeLoop() {
    Runnable allocation = () -> HeapGuard.PROCESS.checkRoomFor(Runtime.getRuntime().maxMemory());
    try (NettyEventLoop loop = new NettyEventLoop("test", _ -> {})) {
      assertThatThrownBy(allocation::run).hasMessageStartingWith("out of memory");
      assertThat(CompletableFuture.runAsync(allocation, loop::execute))
          .succeedsWithin(Duration.ofMinutes(1));
    }
  }
}
