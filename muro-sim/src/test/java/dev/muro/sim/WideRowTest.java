package dev.muro.sim;

import static dev.muro.sim.BankFixture.HOME_ACCOUNT;
import static dev.muro.sim.BankFixture.HOME_LEADER;
import static dev.muro.sim.bank.BankKeys.encodeLedgerKey;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.storage.mvcc.Mvcc;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WideRowTest {
  private static final Bytes WIDE_VALUE = Bytes.wrap(new byte[100_000]);
  private static final List<Bytes> KEYS =
      IntStream.range(0, 100).mapToObj(row -> encodeLedgerKey(HOME_ACCOUNT, row)).toList();

  private final KvCluster cluster = new BankFixture(1).cluster;

  @Test
  void deletionOfFewWideRowsIsAppliedInSteps() {
    KvClient client = cluster.getClient(HOME_LEADER);
    for (Bytes key : KEYS) {
      KvTransaction insertion = client.begin(KvClient.ANY_SCHEMA_VERSION, null);
      insertion.put(key, WIDE_VALUE);
      cluster.await(insertion.commit());
    }
    KvTransaction deletion = client.begin(KvClient.ANY_SCHEMA_VERSION, null);
    for (Bytes key : KEYS) {
      cluster.await(deletion.readForUpdate(List.of(new ReadRequest.Get(key))));
      deletion.delete(key);
    }

    CompletableFuture<Long> commit = deletion.commit();
    cluster.getSimulation().runUntil(() -> !isStored(KEYS.getFirst()), KvCluster.AWAIT_TIMEOUT);

    assertThat(KEYS).filteredOn(this::isStored).hasSizeGreaterThan(90);
    cluster.await(commit);
    assertThat(KEYS).noneMatch(this::isStored);
  }

  private boolean isStored(Bytes key) {
    return Mvcc.get(cluster.getStore(HOME_LEADER), key, Mvcc.MAX_TIMESTAMP).value() != null;
  }
}
