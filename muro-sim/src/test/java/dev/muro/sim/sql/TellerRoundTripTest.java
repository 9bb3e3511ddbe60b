package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.Futures;
import dev.muro.common.SiteId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Compares the virtual time of each form of transfer with the round trips that it needs. */
class TellerRoundTripTest {
  private static final long REPLICATION_MILLIS = 20;
  private static final long REMOTE_MILLIS = 60;

  /** For hops inside a site and log writes. It is far below one wide-area trip. */
  private static final long LOCAL_MILLIS = 6;

  private static final List<String> SALARY_FORMS =
      List.of("home", "home interactive", "cross-region", "cross-region interactive", "address");

  private static final int EMPLOYER = 0;
  private static final int HOME_ACCOUNT = 1;
  private static final int REMOTE_ACCOUNT = 10;

  private final SqlCluster cluster = new SqlCluster(1);
  private int lastTransferId;

  /** Not the simulation's generator, whose sequence shifts with every change of a message. */
  private final RandomGenerator gatewayRandom = new SplittableRandom(1);

  /** With jitter, a commit can meet two full send intervals of 1.5 ms. The next cases have it. */
  @Test
  void concurrentSalariesAndOtherUpdatesTakeOnlyTheirBaselines() {
    setDiskTime(Duration.ofMillis(1));
    cluster.getSimulation().getNetwork().setMaxJitter(Duration.ZERO);
    createBank();
    setDiskTime(Duration.ofNanos(25_000));
    cluster.getSimulation().runFor(Duration.ofMillis(10));

    assertThat(measureSalaryExcessMillis()).allMatch(excess -> excess >= 0 && excess < 3);
  }

  @Test
  void concurrentSalariesWithJitterExceedTheirBaselinesByTwoSendIntervalsAtMost() {
    createBank();
    setDiskTime(Duration.ofNanos(25_000));
    cluster.getSimulation().runFor(Duration.ofMillis(10));

    assertThat(measureSalaryExcessMillis()).allMatch(excess -> excess >= 0 && excess <= 3);
  }

  @Test
  void concurrentSalariesOnSteadyDisksTakeOnlyTheirBaselines() {
    createBank();
    setDiskTime(Duration.ofMillis(1));
    cluster.getSimulation().runFor(Duration.ofMillis(10));
    assertThat(measureSalaryExcessMillis())
        .allMatch(excess -> excess >= 0 && excess < LOCAL_MILLIS);
  }

  /**
   * A commit has at most two log writes in sequence. Each takes up to 2 ms, and can wait as long
   * for the previous one, so a rare commit needs 8 ms for them.
   */
  @Test
  void concurrentSalariesWaitForNoAdditionalLogWrite() {
    createBank();
    List<Long> excessMillis = measureSalaryExcessMillis();

    assertThat(excessMillis).allMatch(excess -> excess >= 0 && excess <= 8);
    assertThat(excessMillis).filteredOn(excess -> excess >= LOCAL_MILLIS).hasSizeLessThan(3);
    assertThat(excessMillis.stream().mapToLong(Long::longValue).average().orElseThrow())
        .isLessThan(2);
    for (int formIndex = 0; formIndex < SALARY_FORMS.size(); formIndex++) {
      assertThat(
              IntStream.iterate(
                      formIndex,
                      index -> index < excessMillis.size(),
                      index -> index + SALARY_FORMS.size())
                  .mapToLong(excessMillis::get)
                  .average()
                  .orElseThrow())
          .as("mean excess of the form %s", SALARY_FORMS.get(formIndex))
          .isLessThan(3);
    }
  }

  /** Returns one value for each of {@link #SALARY_FORMS} in each round. */
  private List<Long> measureSalaryExcessMillis() {
    long crossMillis = REMOTE_MILLIS + REPLICATION_MILLIS;
    List<CompletableFuture<Long>> excessMillis = new ArrayList<>();
    for (int round = 0; round < 40; round++) {
      excessMillis.add(measureExcess(REPLICATION_MILLIS, false, listTransfer(HOME_ACCOUNT)));
      excessMillis.add(measureExcess(REPLICATION_MILLIS, true, listTransfer(HOME_ACCOUNT)));
      excessMillis.add(measureExcess(crossMillis, false, listTransfer(REMOTE_ACCOUNT)));
      excessMillis.add(
          measureExcess(crossMillis + 2 * REMOTE_MILLIS, true, listTransfer(REMOTE_ACCOUNT)));
      excessMillis.add(
          measureExcess(
              REPLICATION_MILLIS,
              false,
              List.of("UPDATE customers SET address = 'a' WHERE id = " + EMPLOYER)));
      cluster.getSimulation().runFor(Duration.ofMillis(5));
    }

    return cluster.await(Futures.collectAll(excessMillis));
  }

  @Test
  void interactiveTransferThatUpdatesTheRemoteAccountFirstTakesOnlyItsBaseline() {
    createBank();
    cluster.getSimulation().runFor(Duration.ofMillis(200));
    List<String> statements = new ArrayList<>(listTransfer(REMOTE_ACCOUNT));
    Collections.swap(statements, 0, 1);

    assertThat(
            cluster.await(measureExcess(3 * REMOTE_MILLIS + REPLICATION_MILLIS, true, statements)))
        .isBetween(0L, LOCAL_MILLIS);
  }

  @Test
  void oneStatementAndOneFunctionCallTakeOnlyTheirBaselines() {
    createBank();
    cluster.runStatement(0, "CREATE SEQUENCE transfer_ids START 1000000 CACHE 100");
    cluster.runStatement(
        0,
        """
    CREATE FUNCTION transfer(payer int, payee int) RETURNS int LANGUAGE plpgsql AS $$
    DECLARE new_id int := nextval('transfer_ids');
    BEGIN
      PERFORM customer_id FROM accounts WHERE id = payer;
      UPDATE accounts SET balance = balance - 1 WHERE id = payer AND balance >= 1;
      IF NOT FOUND THEN RAISE 'declined'; END IF;
      UPDATE accounts SET balance = balance + 1 WHERE id = payee;
      INSERT INTO entries VALUES (payer, new_id), (payee, new_id);
      RETURN new_id;
    EXCEPTION WHEN unique_violation THEN RETURN NULL;
    END $$
    """);
    String call = "SELECT transfer(" + EMPLOYER + ", %d)";
    String statement =
        "WITH e AS (INSERT INTO entries VALUES (0, %2$d), (%1$d, %2$d) ON CONFLICT DO NOTHING RETURNING account_id)"
            + " UPDATE accounts SET balance = balance + CASE account_id WHEN 0 THEN -1 ELSE 1 END FROM e WHERE id = account_id";
    // Gives both nodes of the site their first block of the sequence.
    for (int round = 0; round < 4; round++) {
      runAtEachGateway(call.formatted(HOME_ACCOUNT));
    }
    List<CompletableFuture<Long>> excessMillis = new ArrayList<>();
    for (int round = 0; round < 120; round++) {
      for (String form : List.of(call, statement)) {
        excessMillis.add(
            measureExcess(
                REPLICATION_MILLIS,
                false,
                List.of(form.formatted(HOME_ACCOUNT, ++lastTransferId))));
        excessMillis.add(
            measureExcess(
                REMOTE_MILLIS + REPLICATION_MILLIS,
                false,
                List.of(form.formatted(REMOTE_ACCOUNT, ++lastTransferId))));
      }
      cluster.getSimulation().runFor(Duration.ofMillis(5));
    }
    assertThat(cluster.await(Futures.collectAll(excessMillis)))
        .allMatch(excess -> excess >= 0 && excess < LOCAL_MILLIS);
  }

  @Test
  void declinedDebitsHoldUpNoTransfer() {
    createBank();
    String debit = "UPDATE accounts SET balance = balance - 5000 WHERE id = " + EMPLOYER;
    List<CompletableFuture<Long>> excessMillis = new ArrayList<>();
    List<CompletableFuture<Long>> violations = new ArrayList<>();
    for (int round = 0; round < 40; round++) {
      excessMillis.add(
          measureExcess(REMOTE_MILLIS + REPLICATION_MILLIS, false, listTransfer(REMOTE_ACCOUNT)));
      violations.add(measureExcess(0, round % 2 == 0, List.of(debit)));
      excessMillis.add(
          measureExcess(
              2 * REPLICATION_MILLIS + LOCAL_MILLIS,
              round % 2 == 0,
              List.of(debit + " AND balance >= 5000")));
      cluster.getSimulation().runFor(Duration.ofMillis(5));
    }
    assertThat(cluster.await(Futures.collectAll(excessMillis)))
        .allMatch(excess -> excess < LOCAL_MILLIS);
    violations.forEach(
        violation ->
            assertThatThrownBy(() -> cluster.await(violation))
                .hasMessageContaining("accounts_balance_check"));
  }

  @Test
  void returnedBalanceWaitsForThePreviousWritersReplication() {
    createBank();
    // The commit that created the account must be resolved in the log first.
    cluster.getSimulation().runFor(Duration.ofSeconds(1));
    List<CompletableFuture<Long>> excessMillis = new ArrayList<>();
    for (int round = 0; round < 2; round++) {
      excessMillis.add(
          measureExcess(
              REPLICATION_MILLIS,
              true,
              List.of(listTransfer(HOME_ACCOUNT).getFirst() + " RETURNING balance")));
      cluster.getSimulation().runFor(Duration.ofMillis(1));
    }
    assertThat(cluster.await(Futures.collectAll(excessMillis)))
        .satisfiesExactlyInAnyOrder(
            excess -> assertThat(excess).isLessThan(LOCAL_MILLIS),
            excess -> assertThat(excess).isGreaterThan(REPLICATION_MILLIS - LOCAL_MILLIS));
  }

  @Test
  void wholeTransfersThatReturnBalancesOverlapAndSeeEachBalanceOnce() {
    createBank();
    createRemotePayees(40);
    long startNanos = cluster.getSimulation().getNowNanos();
    List<CompletableFuture<Object>> balances = new ArrayList<>();
    for (int payee = 100; payee < 140; payee++) {
      List<String> statements = new ArrayList<>(listTransfer(payee));
      statements.subList(0, 2).replaceAll(update -> update + " RETURNING balance::int8");
      balances.add(
          pickGateway()
              .submitTask(
                  node -> SqlSession.runWrites(node, false, statements).rows().getFirst()[0]));
    }

    // createBank() has paid 16 times.
    assertThat(cluster.await(Futures.collectAll(balances)))
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(0, 40).mapToObj(index -> 983L - index).toList());
    assertThat((cluster.getSimulation().getNowNanos() - startNanos) / 1_000_000)
        .isLessThan(3 * (REMOTE_MILLIS + REPLICATION_MILLIS));
  }

  @Test
  void foreignKeyChecksEarnALeaseThatServesAllReadsButForShare() {
    createBank();
    List.of(
            "CREATE TABLE rates (id int PRIMARY KEY, quote int)",
            "INSERT INTO rates VALUES (1, 5)",
            "CREATE TABLE fees (account_id int NOT NULL REFERENCES accounts, id int, rate_id int REFERENCES rates, PRIMARY KEY (account_id, id))",
            "CALL muro.place_rows('rates', '0', '9', 'r03', 'r02,r03,r04')",
            "CALL muro.resume_allocator()")
        .forEach(sql -> cluster.runStatement(0, sql));
    String insert = "INSERT INTO fees VALUES (0, %d, 1)";
    for (int round = 0; round < 400; round++) {
      measureExcess(0, false, List.of(insert.formatted(++lastTransferId)));
      // These reads keep the table's leader away.
      IntStream.range(0, 2)
          .forEach(
              _ ->
                  cluster.submitTask(
                      3,
                      node ->
                          SqlSession.runTransaction(
                              node, true, "SELECT quote FROM rates WHERE id = 1")));
      cluster.getSimulation().runFor(Duration.ofMillis(100));
    }

    String query = "SELECT quote FROM rates WHERE id = 1";
    for (boolean isInteractive : List.of(false, true)) {
      assertThat(
              cluster.await(
                  measureExcess(
                      REPLICATION_MILLIS,
                      isInteractive,
                      List.of(insert.formatted(++lastTransferId), query))))
          .isLessThan(LOCAL_MILLIS);
    }
    assertThat(
            cluster.await(
                measureExcess(
                    REPLICATION_MILLIS,
                    true,
                    List.of(insert.formatted(++lastTransferId), query + " FOR SHARE"))))
        .isGreaterThan(REMOTE_MILLIS);
  }

  @Test
  void payrollBatchTakesOneRound() {
    createBank();
    createRemotePayees(300);
    List<String> statements = new ArrayList<>(listTransfer(HOME_ACCOUNT));
    for (int payee = 100; payee < 400; payee++) {
      List<String> transfer = listTransfer(payee);
      statements.addAll(List.of(transfer.get(1), transfer.get(3)));
    }
    assertThat(cluster.await(measureExcess(REMOTE_MILLIS + REPLICATION_MILLIS, false, statements)))
        .isLessThan(LOCAL_MILLIS);
  }

  private void setDiskTime(Duration duration) {
    cluster.getSimulation().getNodes().forEach(node -> node.setOffloadTime(duration));
  }

  /** Returns the nodes of site 0. */
  private List<SqlNode> listGateways() {
    return cluster.listRunningNodes().subList(0, cluster.listSiteNodes(0).size());
  }

  private SqlNode pickGateway() {
    return listGateways().get(gatewayRandom.nextInt(listGateways().size()));
  }

  private void runAtEachGateway(String sql) {
    for (SqlNode gateway : listGateways()) {
      cluster.await(gateway.submitTask(node -> SqlSession.runTransaction(node, false, sql)));
    }
  }

  private void createBank() {
    for (int site = 1; site < SqlCluster.SITE_COUNT; site++) {
      for (int other = 0; other < site; other++) {
        // The sites 0 and 1 are close, and so are the others.
        Duration roundTrip =
            Duration.ofMillis((site < 2) == (other < 2) ? REPLICATION_MILLIS : REMOTE_MILLIS);
        cluster
            .getSimulation()
            .getNetwork()
            .setRoundTrip(new SiteId(site), new SiteId(other), roundTrip);
      }
    }
    cluster.getSimulation().runFor(Duration.ofSeconds(3));
    List.of(
            "CALL muro.pause_allocator()",
            "CREATE TABLE regions (id int PRIMARY KEY)",
            "CREATE TABLE customers (id int PRIMARY KEY, region_id int NOT NULL REFERENCES regions, address text)",
            "CREATE TABLE accounts (id int PRIMARY KEY, customer_id int NOT NULL REFERENCES customers, balance numeric(18,2) NOT NULL CHECK (balance >= 0), updated_at timestamptz)",
            "CREATE TABLE entries (account_id int NOT NULL REFERENCES accounts, transfer_id int, PRIMARY KEY (account_id, transfer_id))",
            "INSERT INTO regions VALUES (0), (1)",
            "INSERT INTO customers VALUES (0, 0), (1, 0), (10, 1)",
            "INSERT INTO accounts VALUES (0, 0, 1000), (1, 1, 0), (10, 10, 0)",
            "CALL muro.place_rows('regions', '0', '1', 'hq', 'hq,r01,r02')",
            "CALL muro.place_rows('regions', '1', '2', 'r03', 'r02,r03,r04')")
        .forEach(sql -> cluster.runStatement(0, sql));
    // Gives both nodes of the site their hints and routes.
    for (int round = 0; round < 8; round++) {
      cluster.await(measureExcess(0, false, listTransfer(HOME_ACCOUNT)));
      cluster.await(measureExcess(0, false, listTransfer(REMOTE_ACCOUNT)));
      runAtEachGateway("SELECT * FROM customers WHERE id = " + EMPLOYER);
    }
  }

  /** Creates accounts from 100 on, and gives each gateway their hints. */
  private void createRemotePayees(int count) {
    cluster.runStatement(
        0, "INSERT INTO accounts SELECT 99 + id, 10, 0 FROM generate_series(1, " + count + ") id");
    for (int index = 0; index < count; index++) {
      runAtEachGateway("SELECT balance FROM accounts WHERE id = " + (100 + index));
    }
  }

  private List<String> listTransfer(int payee) {
    String update = "UPDATE accounts SET balance = balance + %d, updated_at = now() WHERE id = %d";
    String insert = "INSERT INTO entries VALUES (%d, " + ++lastTransferId + ")";
    return List.of(
        update.formatted(-1, EMPLOYER),
        update.formatted(1, payee),
        insert.formatted(EMPLOYER),
        insert.formatted(payee));
  }

  private CompletableFuture<Long> measureExcess(
      long baselineMillis, boolean isInteractive, List<String> statements) {
    long startNanos = cluster.getSimulation().getNowNanos();
    return pickGateway()
        .submitTask(node -> SqlSession.runWrites(node, isInteractive, statements))
        .thenApply(
            _ -> (cluster.getSimulation().getNowNanos() - startNanos) / 1_000_000 - baselineMillis);
  }
}
