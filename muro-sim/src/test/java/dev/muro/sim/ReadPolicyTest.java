package dev.muro.sim;

import static dev.muro.sim.BankFixture.FAR_ACCOUNT;
import static dev.muro.sim.BankFixture.HOME_ACCOUNT;
import static dev.muro.sim.BankFixture.HOME_LEADER;
import static dev.muro.sim.BankFixture.HOME_NEIGHBOR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.SqlState;
import dev.muro.sim.bank.BankKeys;
import dev.muro.sim.bank.Transfer;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadPolicy;
import dev.muro.txn.api.ReadRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The reads of a read-write transaction before its first write. */
class ReadPolicyTest {
  private final BankFixture fixture = new BankFixture(1);
  private final KvCluster cluster = fixture.cluster;
  private final KvTransaction reader = cluster.getClient(HOME_NEIGHBOR).begin(1, null);

  @Test
  void idleReaderAdmitsAWriterAndKeepsItsSnapshot() {
    reader.setReadOptions(reader.getReadOptions().withPolicy(ReadPolicy.SNAPSHOT));
    assertThat(cluster.await(readBalance(HOME_ACCOUNT))).isEqualTo(1000);
    var transfer = runFarTransfer();
    assertThat(cluster.measureDuration(transfer).toMillis()).isLessThan(170);
    cluster.await(transfer);
    assertThat(cluster.await(readBalance(FAR_ACCOUNT))).isEqualTo(1000);
    assertThat(cluster.await(readBalance(HOME_ACCOUNT))).isEqualTo(1000);
    cluster.await(reader.confirmReads());
    cluster.await(reader.commit());
  }

  @Test
  void writeAfterAChangedReadFails() {
    reader.setReadOptions(reader.getReadOptions().withPolicy(ReadPolicy.SNAPSHOT));
    cluster.await(readBalance(HOME_ACCOUNT));
    cluster.await(runFarTransfer());
    reader.setReadOptions(reader.getReadOptions().withPolicy(ReadPolicy.LOCK));
    reader.put(BankKeys.encodeLedgerKey(BankFixture.NEAR_ACCOUNT, 99), BankKeys.encodeAmount(0));
    assertThat(cluster.awaitSqlState(reader.commit())).isEqualTo(SqlState.SERIALIZATION_FAILURE);
  }

  @Test
  void lockedReadThatContradictsTheSnapshotIsNotConfirmed() {
    reader.setReadOptions(reader.getReadOptions().withPolicy(ReadPolicy.SNAPSHOT));
    cluster.await(readBalance(HOME_ACCOUNT));
    cluster.await(runFarTransfer());
    reader.setReadOptions(reader.getReadOptions().withPolicy(ReadPolicy.LOCK));
    cluster.await(readBalance(FAR_ACCOUNT));
    assertThat(cluster.awaitSqlState(reader.confirmReads()))
        .isEqualTo(SqlState.SERIALIZATION_FAILURE);
  }

  @Test
  void briefHomeReaderMakesNoWideAreaTrip() {
    var commit = readBalance(HOME_ACCOUNT).thenCompose(_ -> reader.commit());
    assertThat(cluster.measureDuration(commit).toMillis()).isZero();
    cluster.await(commit);
  }

  @Test
  void briefReadersThatWriteEachOthersRowsDoNotDeadlock() {
    KvTransaction other = cluster.getClient(HOME_LEADER).begin(1, null);
    List<ReadRequest> home = List.of(new ReadRequest.Get(BankKeys.encodeAccountKey(HOME_ACCOUNT)));
    List<ReadRequest> near =
        List.of(new ReadRequest.Get(BankKeys.encodeAccountKey(BankFixture.NEAR_ACCOUNT)));
    cluster.await(CompletableFuture.allOf(reader.read(home), other.read(near)));
    assertThat(
            cluster
                .measureDuration(
                    CompletableFuture.anyOf(reader.readForUpdate(near), other.readForUpdate(home)))
                .toMillis())
        .isLessThan(50);
  }

  private CompletableFuture<Long> runFarTransfer() {
    return fixture.bank.runTransfer(
        HOME_LEADER, HOME_ACCOUNT, FAR_ACCOUNT, 7, Transfer.Method.DELTA);
  }

  private CompletableFuture<Long> readBalance(int account) {
    return reader
        .read(List.of(new ReadRequest.Get(BankKeys.encodeAccountKey(account))))
        .thenApply(results -> BankKeys.Account.decode(results.getFirst().getValue()).balance());
  }
}
