package dev.muro.planner.statistics;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CollectionGateTest {
  private final CollectionGate gate = new CollectionGate();

  @Test
  void admitsTwoWideTablesAndTheRestInOrder() {
    assertThat(gate.requestAdmission(1600)).isDone();
    assertThat(gate.requestAdmission(1600)).isDone();
    CompletableFuture<?> narrow = gate.requestAdmission(3);
    CompletableFuture<?> wide = gate.requestAdmission(1600);
    CompletableFuture<?> laterNarrow = gate.requestAdmission(3);
    assertThat(narrow).isNotDone();

    gate.releaseAdmission(1600);
    assertThat(narrow).isDone();
    assertThat(wide).isNotDone();
    assertThat(laterNarrow).isNotDone();

    gate.releaseAdmission(1600);
    assertThat(wide).isDone();
    assertThat(laterNarrow).isDone();
  }

  @Test
  void admitsTenNarrowTables() {
    for (int index = 0; index < 10; index++) {
      assertThat(gate.requestAdmission(1)).isDone();
    }
    assertThat(gate.requestAdmission(1)).isNotDone();
  }
}
