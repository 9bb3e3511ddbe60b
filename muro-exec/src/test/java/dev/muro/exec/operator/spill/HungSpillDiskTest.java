package dev.muro.exec.operator.spill;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.CancellationScope;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.common.resource.MemoryLedger;
import dev.muro.exec.operator.memory.MemoryPool;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class HungSpillDiskTest {
  private final List<Runnable> blockedOperations = new ArrayList<>();
  private boolean hung = true;
  @TempDir Path directory;

  @Test
  void cancellationEndsTheWaitAndFreesTheFile() {
    MemoryPool pool = createPool(Duration.ofHours(1));
    MuroException cancellation = new MuroException(SqlState.QUERY_CANCELED, "cancelled");
    CancellationScope scope =
        new CancellationScope(
            () -> {
              throw cancellation;
            });

    try (TemporaryFile file = new TemporaryFile(pool)) {
      assertThatThrownBy(() -> scope.runCancellable(() -> file.appendBytes(new byte[8])))
          .isSameAs(cancellation);
    }

    assertThat(pool.getSpillBytes()).isZero();
    blockedOperations.reversed().forEach(Runnable::run);
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void overdueOperationFailsLaterOnesUntilItEnds() {
    try (TemporaryFile file = new TemporaryFile(createPool(Duration.ofMillis(1)))) {
      for (int attempt = 0; attempt < 3; attempt++) {
        assertThatThrownBy(() -> file.appendBytes(new byte[8]))
            .hasMessageContaining("has not answered");
      }
      assertThat(blockedOperations).hasSize(1);

      hung = false;
      blockedOperations.forEach(Runnable::run);

      byte[] buffer = new byte[2];
      file.readBytes(file.appendBytes(new byte[] {1, 2}), buffer);
      assertThat(buffer).containsExactly(1, 2);
    }
  }

  private MemoryPool createPool(Duration timeout) {
    return new MemoryPool(
        new MemoryLedger(1 << 20), directory, new SpillExecutor(this::runUnlessHung, timeout));
  }

  private void runUnlessHung(Runnable operation) {
    if (hung) {
      blockedOperations.add(operation);
    } else {
      operation.run();
    }
  }
}
