package dev.muro.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.SqlState;
import dev.muro.replica.GroupAdmin;
import dev.muro.sim.bank.BankKeys;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.WorkloadObserver;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Splits a group that has a voter with a read lease in each of 41 sites. */
class ManyCopiesSplitTest {
  private static final int SITE_COUNT = 41;
  private static final Bytes KEY = BankKeys.encodeAccountKey(1);

  private final KvCluster cluster = new KvCluster(1, WorkloadObserver.NONE, SITE_COUNT);

  @Test
  void readsWaitForTheLeaderOfTheNewGroup() {
    List<NodeId> voters =
        IntStream.range(0, SITE_COUNT).mapToObj(site -> KvCluster.getNode(site, 0)).toList();
    GroupAdmin admin = cluster.getAdmin(voters.getFirst());
    GroupId group = cluster.placeSpan(BankKeys.getAccountSpan(0, 16), voters);
    cluster.await(
        admin.setReadLeaseHolders(group, GroupAdmin.ANY_GENERATION, voters.subList(1, SITE_COUNT)));
    cluster.runFor(Duration.ofSeconds(2));

    var split =
        admin.split(group, GroupAdmin.ANY_GENERATION, List.of(BankKeys.getAccountSpan(0, 8)));
    List<CompletableFuture<?>> reads = new ArrayList<>();
    for (int round = 0; round < 10; round++) {
      cluster.getNodeIds().forEach(node -> reads.add(readKey(node)));
      cluster.runFor(Duration.ofMillis(60));
    }

    cluster.await(split);
    assertThat(reads.stream().map(cluster::awaitSqlState).distinct())
        .containsExactly(SqlState.SUCCESSFUL_COMPLETION);
  }

  private CompletableFuture<?> readKey(NodeId gateway) {
    KvTransaction reader = cluster.getClient(gateway).begin(KvClient.ANY_SCHEMA_VERSION, null);
    reader.setReadOptions(reader.getReadOptions().withLeases(true));
    return reader.read(List.of(new ReadRequest.Get(KEY))).whenComplete((_, _) -> reader.rollback());
  }
}
