package dev.muro.txn.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Environment;
import dev.muro.common.WorkClass;
import dev.muro.common.resource.MemoryLedger;
import dev.muro.common.resource.MemoryUse;
import dev.muro.simenv.Simulation;
import dev.muro.storage.memory.MemoryStore;
import dev.muro.txn.api.StagingLimits;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class SavepointMemoryTest {
  private static final int VALUE_BYTES = 100_000;
  private static final int SAVEPOINT_COUNT = 40;

  @Test
  void writesThatSavepointsRetainAreReserved() {
    Simulation simulation = new Simulation(1, ClusterTopology.createUniform(1, 1));
    Environment node = simulation.getNodes().getFirst().start((started, _) -> started);
    MemoryLedger ledger = node.controls().memory();
    SpillArea spillArea = new SpillArea(new MemoryStore(node.disk()), node, StagingLimits.DEFAULT);
    // A buffer that is created on the node loop is exempt from the ledger.
    CompletableFuture<WriteBuffer> creation =
        node.loop().offload(WorkClass.LOG, () -> new WriteBuffer(spillArea, true));
    WriteBuffer buffer = simulation.await(creation, Duration.ofSeconds(10));

    for (int index = 0; index < SAVEPOINT_COUNT; index++) {
      buffer.createSavepoint();
      buffer.addWrite(Bytes.of(1), Bytes.wrap(new byte[VALUE_BYTES]));
      assertThat(buffer.spillIfFull()).isFalse();
    }

    assertThat(ledger.getReservedBytes(MemoryUse.TRANSACTIONS))
        .as("reserved bytes of the last write")
        .isGreaterThanOrEqualTo(VALUE_BYTES)
        .as("reserved bytes with savepoints")
        .isGreaterThanOrEqualTo((long) SAVEPOINT_COUNT * VALUE_BYTES);
  }
}
