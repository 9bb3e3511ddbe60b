package dev.muro.sim;

import static dev.muro.sim.BankFixture.HOME_ACCOUNT;
import static dev.muro.sim.BankFixture.HOME_LEADER;
import static dev.muro.sim.KvCluster.getNode;
import static dev.muro.sim.bank.BankWorkload.ALL_ACCOUNTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.GroupId;
import dev.muro.replica.GroupAdmin;
import dev.muro.sim.bank.BankKeys;
import dev.muro.sim.bank.BankWorkload;
import dev.muro.txn.api.KvClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stale snapshots that begin while a group's copies have no proofs of their past age. */
class NewCopyStaleReadTest {
  private final BankFixture fixture = new BankFixture(1);
  private final KvCluster cluster = fixture.cluster;

  /** Site 1 has a copy of the merged groups, and site 3 has none. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void staleSnapshotThatBeginsJustAfterAMergeIsReadable(int site) {
    GroupAdmin admin = cluster.getAdmin(HOME_LEADER);
    cluster.await(
        admin.split(
            fixture.homeGroup, GroupAdmin.ANY_GENERATION, List.of(BankKeys.getAccountSpan(4, 8))));
    cluster.runFor(Duration.ofSeconds(3));
    GroupId source =
        cluster.getLayout(HOME_LEADER).locateKey(BankKeys.encodeAccountKey(4)).getGroupId();
    cluster.await(fixture.bank.runTransfer(HOME_LEADER, HOME_ACCOUNT, 4));
    cluster.await(admin.merge(fixture.homeGroup, source));

    List<CompletableFuture<?>> audits = new ArrayList<>();
    for (int count = 0; count < 20; count++) {
      audits.add(
          cluster
              .getClient(getNode(site, 0))
              .beginStaleSnapshot(
                  KvClient.ANY_SCHEMA_VERSION, List.of(ALL_ACCOUNTS), Duration.ofMinutes(5))
              .thenCompose(snapshot -> BankWorkload.scanAll(snapshot, ALL_ACCOUNTS, false))
              .thenAccept(
                  rows ->
                      assertThat(rows)
                          .filteredOn(row -> BankKeys.isAccountKey(row.key()))
                          .hasSize(BankWorkload.ACCOUNT_COUNT)));
      cluster.await(fixture.bank.runTransfer(HOME_LEADER, HOME_ACCOUNT, 4));
    }

    audits.forEach(cluster::await);
  }
}
