package dev.muro.txn.gateway;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.Bytes;
import dev.muro.common.CancellationScope;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Environment;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.common.WorkClass;
import dev.muro.simenv.Simulation;
import dev.muro.storage.Store;
import dev.muro.storage.memory.MemoryStore;
import dev.muro.txn.api.StagingLimits;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SpillCapacityTest {

  @Test
  void spillIntoAStalledStoreIsCancellable() {
    Simulation simulation = new Simulation(1, ClusterTopology.createUniform(1, 1));
    Environment node = simulation.getNodes().getFirst().start((started, _) -> started);
    Store base = new MemoryStore(node.disk());
    Store stalled =
        (Store)
            Proxy.newProxyInstance(
                Store.class.getClassLoader(),
                new Class<?>[] {Store.class},
                (_, method, arguments) ->
                    method.getName().equals("hasCapacity")
                        ? false
                        : method.invoke(base, arguments));
    WriteBuffer buffer = new WriteBuffer(new SpillArea(stalled, node, StagingLimits.DEFAULT), true);
    for (int key = 0; key < 20; key++) {
      buffer.addWrite(
          Bytes.of(0, 0, 1, 0, key),
          Bytes.wrap(new byte[StagingLimits.DEFAULT.bufferBytes() / 16]));
    }
    CancellationScope scope =
        new CancellationScope(
            () -> {
              throw new MuroException(SqlState.QUERY_CANCELED, "cancelled");
            });

    CompletableFuture<Boolean> spill =
        node.loop().offload(WorkClass.LOG, () -> scope.callCancellable(buffer::spillIfFull));

    assertThatThrownBy(() -> simulation.await(spill, Duration.ofSeconds(10)))
        .hasMessageContaining("cancelled");
  }
}
