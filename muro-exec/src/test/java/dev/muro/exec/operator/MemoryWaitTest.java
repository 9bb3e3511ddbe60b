package dev.muro.exec.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.CancellationScope;
import dev.muro.common.resource.LedgerAccount;
import dev.muro.common.resource.MemoryLedger;
import dev.muro.exec.operator.memory.MemoryAccount;
import dev.muro.exec.operator.memory.MemoryPool;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A waiter checks for cancellation, so the tests use that check to act during a wait. */
class MemoryWaitTest {
  private static final long MIB = 1 << 20;
  private static final CancellationScope CANCELLED =
      new CancellationScope(
          () -> {
            throw new IllegalStateException("cancelled");
          });

  private final MemoryPool pool = new MemoryPool(new MemoryLedger(64 * MIB), Path.of("unused"));
  private final LedgerAccount otherWork = pool.openAccount();

  @Test
  void runningQueryWaitsForMemory() {
    otherWork.growTo(64 * MIB);
    new CancellationScope(otherWork::close)
        .runCancellable(() -> new MemoryAccount(pool).allocate(MIB));
    assertThat(pool.getReservedBytes()).isBetween(MIB, 2 * MIB);
  }

  @Test
  void accountOfAStatementWaitsForMemory() {
    otherWork.growTo(64 * MIB);
    new CancellationScope(otherWork::close).runCancellable(() -> pool.openAccount().growTo(MIB));
    assertThat(pool.getReservedBytes()).isEqualTo(MIB);
  }

  @Test
  void waitIsCancellableAndHugeAllocationsDoNotWait() {
    otherWork.growTo(64 * MIB);
    assertThatThrownBy(() -> CANCELLED.runCancellable(() -> new MemoryAccount(pool).allocate(MIB)))
        .hasMessage("cancelled");
    assertThatThrownBy(
            () -> CANCELLED.runCancellable(() -> new MemoryAccount(pool).allocate(30 * MIB)))
        .hasMessageContaining("exceed their memory limit");
  }

  @Test
  void unreservedBytesOfWaitersAreBounded() {
    otherWork.growTo(64 * MIB);
    Runnable allocation = () -> new MemoryAccount(pool).allocate(20 * MIB);
    CancellationScope firstWaiter =
        new CancellationScope(() -> CANCELLED.runCancellable(allocation));
    assertThatThrownBy(() -> firstWaiter.runCancellable(allocation))
        .hasMessageContaining("exceed their memory limit");
  }

  @Test
  void receivedPagesAreReservedOnceMemoryIsFree() {
    MemoryAccount pages = new MemoryAccount(pool);
    otherWork.growTo(64 * MIB);
    pages.recordReceivedBytes(MIB);
    otherWork.close();
    pages.recordReceivedBytes(MIB);
    assertThat(pool.getReservedBytes()).isBetween(MIB, 2 * MIB);
  }

  @Test
  void queriesThatHoldMemoryAndNeedMoreAllFinish() throws Exception {
    List<MemoryAccount> queries = Stream.generate(() -> new MemoryAccount(pool)).limit(45).toList();
    queries.forEach(query -> query.allocate(MIB));
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<?> result :
          queries.stream().map(query -> executor.submit(() -> growAndClose(query))).toList()) {
        result.get();
      }
    }
    assertThat(pool.getReservedBytes()).isZero();
  }

  private static void growAndClose(MemoryAccount query) {
    try (query) {
      for (int step = 0; step < 20; step++) {
        query.allocate(MIB / 4);
        LockSupport.parkNanos(1_000_000);
      }
    }
  }
}
