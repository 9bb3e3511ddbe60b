package dev.muro.sim;

import static dev.muro.sim.BankFixture.HOME_ACCOUNT;
import static dev.muro.sim.BankFixture.HOME_LEADER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.DiskSpace;
import dev.muro.sim.bank.BankKeys;
import dev.muro.storage.Store;
import dev.muro.storage.WriteBatch;
import dev.muro.storage.mvcc.Mvcc;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvTransaction;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class VersionCollectionTest {
  private static final Bytes KEY = BankKeys.encodeLedgerKey(HOME_ACCOUNT, 1);

  private final KvCluster cluster = new BankFixture(1).cluster;

  @Test
  void supersededVersionIsRetainedForAMinuteAndThenCollected() {
    Bytes wideValue = Bytes.wrap(new byte[30]);
    long oldTimestamp = commitValue(wideValue);
    long newTimestamp = commitValue(Bytes.of(2));

    cluster.runFor(Duration.ofSeconds(55));
    assertThat(readStoredValue(oldTimestamp)).isEqualTo(wideValue);
    cluster.runFor(Duration.ofSeconds(65));
    assertThat(readStoredValue(oldTimestamp)).isNull();
    assertThat(readStoredValue(newTimestamp)).isEqualTo(Bytes.of(2));
  }

  /** The node may be dead, and the majority needs the space to go on writing. */
  @Test
  void unreachableNodePinsNoVersionsOnNearlyFullDisks() {
    long oldTimestamp = commitValue(Bytes.wrap(new byte[30]));
    commitValue(Bytes.of(2));
    cluster
        .getSimulation()
        .getNodes()
        .forEach(node -> node.getDisk().setReportedSpace(DiskSpace.LOW));
    cluster.getNetwork().partition(KvCluster.listSiteNodes(3));

    cluster.runFor(Duration.ofSeconds(120));

    assertThat(readStoredValue(oldTimestamp)).isNull();
  }

  @Test
  void expiredPatchIsDroppedByTheNextWriteOfItsKey() {
    long expiredTimestamp = commitValue(Bytes.of(1));
    commitValue(Bytes.of(2));

    cluster.runFor(Duration.ofSeconds(65));
    long newTimestamp = commitValue(Bytes.of(3));

    assertThat(readStoredValue(expiredTimestamp)).isNull();
    assertThat(readStoredValue(newTimestamp - 1)).isEqualTo(Bytes.of(2));
  }

  @Test
  void collectedGroupIsReadAgainOnlyAfterAWrite() {
    long oldTimestamp = commitValue(Bytes.of(1));
    cluster.runFor(Duration.ofSeconds(200));
    // This garbage bypasses the group, so only a needless pass would find it.
    Store store = cluster.getStore(HOME_LEADER);
    WriteBatch batch = store.createBatch();
    Mvcc.put(batch, KEY, oldTimestamp + 1, Bytes.of(2));
    store.write(batch);

    cluster.runFor(Duration.ofSeconds(130));
    assertThat(readStoredValue(oldTimestamp)).isEqualTo(Bytes.of(1));
    long newTimestamp = commitValue(Bytes.of(3));
    cluster.runFor(Duration.ofSeconds(200));
    assertThat(readStoredValue(newTimestamp - 1)).isNull();
  }

  private long commitValue(Bytes value) {
    KvTransaction transaction =
        cluster.getClient(HOME_LEADER).begin(KvClient.ANY_SCHEMA_VERSION, null);
    transaction.put(KEY, value);
    return cluster.await(transaction.commit());
  }

  private Bytes readStoredValue(long timestamp) {
    return Mvcc.get(cluster.getStore(HOME_LEADER), KEY, timestamp).value();
  }
}
