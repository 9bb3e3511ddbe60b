package dev.muro.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.NodeId;
import dev.muro.sim.bank.BankKeys;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.ReadRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MirrorLimitTest {
  private static final int NODES_PER_SITE = 8;
  private static final Bytes KEY = BankKeys.encodeAccountKey(1);

  private final KvCluster cluster = KvCluster.createWithMirrors(1, NODES_PER_SITE);

  @ParameterizedTest
  @CsvSource({"true, 4", "false, 7"})
  void onlyAGroupWithoutWritesIsMirroredByTheWholeSite(boolean hasWrites, int expectedMirrorCount) {
    NodeId leader = cluster.getNodeIds().getFirst();
    List<NodeId> readers = cluster.getNodeIds().subList(1, NODES_PER_SITE);
    cluster.commitValue(leader, KEY, 0);
    for (int round = 0; round < 20; round++) {
      if (hasWrites) {
        cluster.commitValue(leader, KEY, round);
      }
      readers.forEach(reader -> cluster.await(readKey(reader)));
      cluster.runFor(Duration.ofMillis(300));
    }
    readers.forEach(reader -> cluster.await(readKey(reader)));
    cluster.runFor(Duration.ofMillis(200));
    assertThat(readers).filteredOn(reader -> readKey(reader).isDone()).hasSize(expectedMirrorCount);
  }

  private CompletableFuture<?> readKey(NodeId gateway) {
    KvSnapshot snapshot = cluster.getClient(gateway).beginAdaptiveSnapshot(1);
    return snapshot
        .read(List.of(new ReadRequest.Get(KEY)))
        .whenComplete((_, _) -> snapshot.close());
  }
}
