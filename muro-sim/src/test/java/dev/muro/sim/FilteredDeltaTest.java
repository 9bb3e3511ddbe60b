package dev.muro.sim;

import static dev.muro.sim.BankFixture.FAR_ACCOUNT;
import static dev.muro.sim.BankFixture.FAR_LEADER;
import static dev.muro.sim.BankFixture.HOME_ACCOUNT;
import static dev.muro.sim.bank.BankKeys.encodeAccountKey;
import static dev.muro.sim.bank.BankKeys.encodeAmount;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.SqlState;
import dev.muro.sim.bank.BankKeys;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadPolicy;
import dev.muro.txn.api.ReadRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The validation of a filtered scan whose row has deltas that commit out of timestamp order. */
class FilteredDeltaTest {
  private final BankFixture fixture = new BankFixture(1);
  private final KvCluster cluster = fixture.cluster;

  /** The balance is 1,000, 1,005 and 1,008 in the serial order, but never 1,005 in the log's. */
  @ParameterizedTest
  @CsvSource({
    "1005, false, SERIALIZATION_FAILURE",
    "1005, true, SERIALIZATION_FAILURE",
    "1004, false, SUCCESSFUL_COMPLETION",
    "1004, true, SUCCESSFUL_COMPLETION"
  })
  void validationTestsEveryVersion(long matchingBalance, boolean writes, SqlState expected) {
    KvTransaction scanner = beginTransaction();
    scanner.setReadOptions(scanner.getReadOptions().withPolicy(ReadPolicy.SNAPSHOT));
    cluster.await(
        scanner.read(
            List.of(
                new ReadRequest.Scan(
                    BankKeys.getAccountSpan(FAR_ACCOUNT, FAR_ACCOUNT + 1),
                    false,
                    10,
                    1000,
                    ReadRequest.Scan.NO_ROWS,
                    encodeAmount(matchingBalance)))));
    scanner.setReadOptions(scanner.getReadOptions().withPolicy(ReadPolicy.LOCK));
    Bytes newerKey = BankKeys.encodeLedgerKey(FAR_ACCOUNT + 1, 1);
    cluster.commitValue(FAR_LEADER, newerKey, 1);
    cluster.await(scanner.read(List.of(new ReadRequest.Get(newerKey))));
    KvTransaction transfer = beginTransaction();
    transfer.addDeltaAtCommit(encodeAccountKey(FAR_ACCOUNT), encodeAmount(5));
    transfer.addDeltaAtCommit(encodeAccountKey(HOME_ACCOUNT), encodeAmount(-5));
    var _ = transfer.commit();
    cluster.runFor(Duration.ofMillis(70));
    KvTransaction deposit = beginTransaction();
    deposit.addDeltaAtCommit(encodeAccountKey(FAR_ACCOUNT), encodeAmount(3));
    var _ = deposit.commit();
    cluster.runFor(Duration.ofMillis(1));

    CompletableFuture<?> validation;
    if (writes) {
      scanner.put(BankKeys.encodeLedgerKey(HOME_ACCOUNT + 1, 1), Bytes.of(1));
      validation = scanner.commit();
    } else {
      validation = scanner.confirmReads();
    }

    assertThat(cluster.awaitSqlState(validation)).isEqualTo(expected);
  }

  private KvTransaction beginTransaction() {
    return cluster.getClient(FAR_LEADER).begin(1, null);
  }
}
