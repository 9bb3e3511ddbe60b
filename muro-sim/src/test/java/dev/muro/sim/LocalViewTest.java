package dev.muro.sim;

import static dev.muro.sim.BankFixture.FAR_ACCOUNT;
import static dev.muro.sim.BankFixture.FAR_LEADER;
import static dev.muro.sim.BankFixture.HOME_ACCOUNT;
import static dev.muro.sim.BankFixture.HOME_LEADER;
import static dev.muro.sim.BankFixture.HOME_NEIGHBOR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.sim.bank.BankKeys;
import dev.muro.storage.StoreView;
import dev.muro.storage.mvcc.Mvcc;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.LocalView;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Column blocks read the store directly, so their view must not lack a decided transaction. */
class LocalViewTest {
  private final BankFixture fixture = new BankFixture(5);
  private final KvCluster cluster = fixture.cluster;

  @Test
  void leaderViewContainsACommitWhoseOutcomeWasNotYetApplied() {
    assertThat(readVersionAfterTransfer(FAR_LEADER)).isOne();
  }

  @Test
  void followerViewContainsACommitWhoseOutcomeWasNotYetApplied() {
    assertThat(readVersionAfterTransfer(HOME_NEIGHBOR)).isOne();
  }

  /** Requests a view at {@code node} as soon as a transfer between two groups is acknowledged. */
  private long readVersionAfterTransfer(NodeId node) {
    CompletableFuture<Long> transfer =
        fixture.bank.runTransfer(HOME_LEADER, HOME_ACCOUNT, FAR_ACCOUNT + 1);
    long timestamp = cluster.await(transfer);
    Span span = BankKeys.getAccountSpan(FAR_ACCOUNT, FAR_ACCOUNT + 8);
    Bytes key = BankKeys.encodeAccountKey(FAR_ACCOUNT + 1);
    try (KvSnapshot snapshot =
            cluster.getClient(node).openSnapshotAt(KvClient.ANY_SCHEMA_VERSION, timestamp);
        StoreView view =
            ((LocalView.Open) cluster.await(snapshot.openLocalView(span, key))).store()) {
      return BankKeys.Account.decode(Mvcc.get(view, key, timestamp).value()).version();
    }
  }
}
