package dev.muro.exec.distributed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class LargeQueryGateTest {
  @Test
  void queryBeyondTheLimitIsRefusedAndKeepsNoSlot() {
    LargeQueryGate gate = new LargeQueryGate(1, Duration.ZERO);
    for (int round = 0; round < 2; round++) {
      gate.acquireSlot(() -> {});
      assertThatThrownBy(() -> gate.acquireSlot(() -> {}))
          .isInstanceOfSatisfying(
              MuroException.class,
              e -> assertThat(e.getSqlState()).isEqualTo(SqlState.INSUFFICIENT_RESOURCES));
      gate.releaseSlot();
    }
  }
}
