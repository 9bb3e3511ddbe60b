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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Commits that fit into one entry, but would take too long to apply as one. */
class EntrySizeTest {
  private final KvCluster cluster = new BankFixture(1).cluster;
  private final KvClient client = cluster.getClient(HOME_LEADER);

  @ParameterizedTest
  @CsvSource({"100, 100000", "9000, 1"})
  void deletionIsAppliedInSteps(int rowCount, int valueBytes) {
    List<Bytes> keys = listKeys(rowCount);
    cluster.await(beginInsertion(keys, valueBytes).commit());
    KvTransaction deletion = client.begin(KvClient.ANY_SCHEMA_VERSION, null);
    cluster.await(deletion.readForUpdate(List.of(new ReadRequest.Get(keys.getFirst()))));
    keys.forEach(deletion::delete);

    CompletableFuture<Long> commit = deletion.commit();
    cluster.getSimulation().runUntil(() -> !isStored(keys.getFirst()), KvCluster.AWAIT_TIMEOUT);

    assertThat(keys).filteredOn(this::isStored).hasSizeGreaterThan(rowCount * 9 / 10);
    cluster.await(commit);
    assertThat(keys).noneMatch(this::isStored);
  }

  @Test
  void insertionOfManyNarrowRowsIsAppliedInSteps() {
    List<Bytes> keys = listKeys(33_000);

    CompletableFuture<Long> commit = beginInsertion(keys, 1).commit();
    cluster.getSimulation().runUntil(() -> isStored(keys.getFirst()), KvCluster.AWAIT_TIMEOUT);

    assertThat(keys).filteredOn(this::isStored).hasSizeLessThan(keys.size() / 10);
    cluster.await(commit);
    assertThat(keys).allMatch(this::isStored);
  }

  private static List<Bytes> listKeys(int rowCount) {
    return IntStream.range(0, rowCount)
        .mapToObj(row -> encodeLedgerKey(HOME_ACCOUNT, row))
        .toList();
  }

  private KvTransaction beginInsertion(List<Bytes> keys, int valueBytes) {
    KvTransaction insertion = client.begin(KvClient.ANY_SCHEMA_VERSION, null);
    keys.forEach(key -> insertion.put(key, Bytes.wrap(new byte[valueBytes])));
    return insertion;
  }

  private boolean isStored(Bytes key) {
    return Mvcc.get(cluster.getStore(HOME_LEADER), key, Mvcc.MAX_TIMESTAMP).value() != null;
  }
}
