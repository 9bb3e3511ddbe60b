package dev.muro.sim;

import static dev.muro.sim.KvCluster.getNode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Futures;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.net.Service;
import dev.muro.sim.bank.BankKeys;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.WorkloadObserver;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class MessageCountTest {
  private static final int INSERT_COUNT = 20;
  private static final String KEY_MARKER = "inserted key";

  @Test
  void insertOfAUniqueKeyTakesAsManyMessagesAt41SitesAsAt3() {
    long messageCount = countInsertMessages(3);

    assertThat(messageCount).isPositive();
    assertThat(countInsertMessages(41)).isEqualTo(messageCount);
  }

  @Test
  void blocksOfASiteShareARoundWhoseBytesDoNotGrowWithTheGroups() {
    long byteCount = countRoundBytes(6);

    assertThat(byteCount).isPositive();
    assertThat(countRoundBytes(24)).isLessThan(byteCount + byteCount / 10);
  }

  /**
   * Counts the wide-area bytes of the round for snapshots that three nodes of a site open at once.
   */
  private static long countRoundBytes(int groupCount) {
    KvCluster cluster = KvCluster.createWithMirrors(1, 4);
    ClusterTopology topology = cluster.getSimulation().getTopology();
    List<List<NodeId>> sites = topology.getSites().stream().map(topology::getNodesOf).toList();
    for (int account = 0; account < groupCount; account++) {

      List<NodeId> leaderSite = sites.get(1 + account % 2);
      int index = account / 2 % 4;
      cluster.placeSpan(
          BankKeys.getAccountSpan(account, account + 1),
          List.of(
              leaderSite.get(index),
              sites.getFirst().get(index),
              sites.get(2 - account % 2).get(index)));
    }
    cluster.runFor(Duration.ofSeconds(1));
    Bytes key = BankKeys.encodeAccountKey(groupCount - 1);
    cluster.commitValue(sites.get(2).getFirst(), key, 7);
    List<NodeId> home = sites.getFirst();
    long[] roundBytes = new long[9];
    for (int round = 0; round < roundBytes.length; round++) {
      AtomicLong byteCount = new AtomicLong();
      cluster
          .getNetwork()
          .setMessageFilter(
              (source, destination, service, message) -> {
                boolean isWideArea = home.contains(source) != home.contains(destination);
                byteCount.addAndGet(service == Service.TXN && isWideArea ? message.length() : 0);
                return false;
              });
      List<KvSnapshot> snapshots =
          cluster.await(
              Futures.collectAll(
                  home.subList(1, 4).stream()
                      .map(node -> cluster.getClient(node).beginFixedSnapshot(1, List.of(Span.ALL)))
                      .toList()));
      roundBytes[round] = byteCount.get();
      for (KvSnapshot snapshot : snapshots) {
        assertThat(
                cluster.await(snapshot.read(List.of(new ReadRequest.Get(key)))).getFirst().rows())
            .hasSize(1);
      }
      cluster.runFor(Duration.ofMillis(50));
    }
    // The other rounds overlap the nodes' periodic messages.
    return Arrays.stream(roundBytes).min().orElseThrow();
  }

  @Test
  void freshSnapshotAsksASiteOfManyGroupsOnceAndSeesEveryCommit() {
    KvCluster cluster = new KvCluster(1);
    NodeId gateway = getNode(4, 0);
    NodeId delegate = getNode(1, 0);
    NodeId leader = getNode(1, 1);
    int groupCount = 12;
    for (int account = 0; account < groupCount; account++) {
      cluster.placeSpan(
          BankKeys.getAccountSpan(account, account + 1),
          List.of(leader, getNode(0, 0), getNode(2, 0)));
    }
    cluster.runFor(Duration.ofSeconds(1));
    AtomicLong directRequestCount = new AtomicLong();

    for (int account = 0; account < groupCount; account++) {
      // In every other round the delegate gets no answers, and the gateway must ask the leader.
      boolean isDelegateCutOff = account % 2 == 1;
      cluster
          .getNetwork()
          .setMessageFilter(
              (source, destination, service, _) -> {
                if (service == Service.TXN
                    && source.equals(gateway)
                    && destination.equals(leader)) {
                  directRequestCount.incrementAndGet();
                }
                return isDelegateCutOff && source.equals(leader) && destination.equals(delegate);
              });
      Bytes key = BankKeys.encodeAccountKey(account);
      cluster.commitValue(leader, key, account);
      directRequestCount.set(0);
      try (KvSnapshot snapshot =
          cluster.await(
              cluster
                  .getClient(gateway)
                  .beginFixedSnapshot(
                      KvClient.ANY_SCHEMA_VERSION,
                      List.of(BankKeys.getAccountSpan(0, groupCount))))) {
        assertThat(directRequestCount.get() >= groupCount).isEqualTo(isDelegateCutOff);
        assertThat(
                cluster.await(snapshot.read(List.of(new ReadRequest.Get(key)))).getFirst().rows())
            .hasSize(1);
      }
    }
  }

  /** Counts the transaction messages that name the inserted row or its entry in another group. */
  private static long countInsertMessages(int siteCount) {
    KvCluster cluster = new KvCluster(1, WorkloadObserver.NONE, siteCount);
    Span indexSpan = BankKeys.getAccountSpan(8, 16);
    cluster.placeSpan(indexSpan, List.of(getNode(1, 0), getNode(0, 0), getNode(2, 0)));
    cluster.runFor(Duration.ofSeconds(1));
    AtomicLong messageCount = new AtomicLong();
    cluster
        .getNetwork()
        .setMessageFilter(
            (_, _, service, message) -> {
              if (service == Service.TXN && message.toUtf8().contains(KEY_MARKER)) {
                messageCount.incrementAndGet();
              }
              return false;
            });
    for (long id = 1; id <= INSERT_COUNT; id++) {
      KvTransaction insert =
          cluster.getClient(getNode(2, 1)).begin(KvClient.ANY_SCHEMA_VERSION, null);
      insert.putIfAbsent(
          BankKeys.encodeLedgerKey(0, id).concat(Bytes.ofUtf8(KEY_MARKER)), Bytes.EMPTY);
      insert.putIfAbsent(
          BankKeys.encodeLedgerKey(8, id).concat(Bytes.ofUtf8(KEY_MARKER)), Bytes.EMPTY);
      cluster.await(insert.commit());
    }
    return messageCount.get();
  }
}
