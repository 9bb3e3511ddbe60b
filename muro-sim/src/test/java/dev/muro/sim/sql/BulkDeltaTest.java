package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.pgwire.engine.EngineTransaction;
import dev.muro.pgwire.engine.TransactionOptions;
import dev.muro.txn.api.StagingLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** An UPDATE whose FROM clause names many rows by key. The second node stages over 128 deltas. */
final class BulkDeltaTest {
  private static final int ACCOUNT_COUNT = 600;

  private SqlCluster cluster;

  private void startCluster(long seed) {
    cluster = new SqlCluster(seed, new StagingLimits(20_000, 16, 512, 1 << 24));
    cluster.runStatement(0, "CREATE TABLE owners (id int PRIMARY KEY)");
    cluster.runStatement(0, "INSERT INTO owners SELECT generate_series(0, 9)");
    for (String suffix : List.of("", "_plain")) {
      cluster.runStatement(
          0,
          """
          CREATE TABLE accounts%s (id int PRIMARY KEY, owner_id int NOT NULL REFERENCES owners,
            balance numeric(12,2) NOT NULL CHECK (balance >= 0), note text)
          """
              .formatted(suffix));
      cluster.runStatement(
          0,
          """
          CREATE TABLE postings%1$s (account_id int REFERENCES accounts%1$s, id int,
            PRIMARY KEY (account_id, id))
          """
              .formatted(suffix));
      cluster.runStatement(
          0,
          "INSERT INTO accounts%s SELECT n, n %% 10, 100 FROM generate_series(1, %d) n"
              .formatted(suffix, ACCOUNT_COUNT));
    }
  }

  /** RETURNING a stored value keeps the second statement on the plan that locks its rows. */
  @ParameterizedTest
  @MethodSource("dev.muro.sim.BankSimulationTest#listSeeds")
  void agreesWithThePlanThatLocks(long seed) {
    startCluster(seed);
    Random random = new Random(seed);
    for (int step = 1; step <= 16; step++) {
      List<String> statements = createTransaction(random, step);
      boolean isInteractive = random.nextBoolean();
      SqlNode node = cluster.listRunningNodes().get(random.nextInt(2));

      assertThat(runTransaction(node, isInteractive, statements, "", "RETURNING s.id"))
          .as("step %d", step)
          .isEqualTo(
              runTransaction(
                  node, isInteractive, statements, "_plain", "RETURNING s.id + 0 * a.owner_id"));
    }
    for (String table : List.of("accounts", "postings")) {
      assertThat(listRows(table)).isEqualTo(listRows(table + "_plain"));
    }
  }

  private static List<String> createTransaction(Random random, int step) {
    List<String> rows =
        random
            .ints(1, ACCOUNT_COUNT + 1)
            .distinct()
            .limit(60 + random.nextInt(300))
            .mapToObj(id -> "(%d, %d)".formatted(id, id % 3))
            .collect(Collectors.toCollection(ArrayList::new));
    switch (random.nextInt(8)) {
      case 0 -> rows.add("(9999, 1)");
      case 1 -> rows.add(rows.getFirst());
      case 2 -> rows.set(0, rows.getFirst().replaceAll(", \\d", ", -500"));
      case 3 -> rows.set(0, rows.getFirst().replaceAll(", \\d", ", 0.005"));
      default -> {}
    }
    String source = "(VALUES " + String.join(", ", rows) + ") s (id, amount)";
    String update =
        "UPDATE accounts%%1$s a SET balance = balance + amount, note = 'step %d' FROM %s WHERE a.id = s.id%s %%2$s"
            .formatted(step, source, random.nextInt(4) == 0 ? " AND balance < 104" : "");
    String single = "UPDATE accounts%1$s SET balance = balance + 1 WHERE id = " + (1 + step % 5);
    String insertion = "INSERT INTO postings%%1$s SELECT id, %d FROM %s".formatted(step, source);
    List<String> statements = new ArrayList<>(List.of(update));
    for (String other :
        List.of(
            single, insertion, update, "SELECT balance FROM accounts%1$s WHERE id IN (1, 2, 3)")) {
      if (random.nextInt(3) == 0) {
        statements.add(random.nextInt(statements.size() + 1), other);
      }
    }
    return statements;
  }

  /** Returns the sorted result rows, or the SQLSTATE. */
  private List<String> runTransaction(
      SqlNode node,
      boolean isInteractive,
      List<String> templates,
      String suffix,
      String returning) {
    List<String> statements =
        templates.stream().map(sql -> sql.formatted(suffix, returning)).toList();
    return cluster.await(
        node.submitTask(gateway -> SqlSession.runWrites(gateway, isInteractive, statements))
            .handle(
                (result, failure) ->
                    failure == null
                        ? formatRows(result)
                        : List.of(
                            ((MuroException) Futures.unwrap(failure)).getSqlState().getCode())));
  }

  private List<String> listRows(String table) {
    return formatRows(cluster.runStatement(0, "SELECT * FROM " + table));
  }

  private static List<String> formatRows(SqlSession.Result result) {
    return result.rows().stream().map(Arrays::toString).sorted().toList();
  }

  @ParameterizedTest
  @CsvSource({"0, false", "6, false", "12, true"})
  void openPayrollBlocksDeltasOfItsRowsOnlyAfterManyStatements(int queryCount, boolean isBlocked) {
    startCluster(1);
    // The gateway of the later delta needs a hint.
    cluster.runStatement(0, "SELECT balance FROM accounts WHERE id = 7");
    SqlNode node = cluster.listRunningNodes().get(1);
    EngineTransaction payroll =
        cluster.await(
            node.submitTask(
                gateway ->
                    SqlSession.executeStatement(
                        gateway,
                        gateway
                            .createEngine()
                            .begin(
                                new TransactionOptions(
                                    false, false, false, false, Duration.ZERO, null)),
                        "UPDATE accounts SET balance = balance - 60 FROM generate_series(1, 300) n WHERE id = n")));
    for (int index = 0; index < queryCount; index++) {
      String query = "SELECT note FROM accounts WHERE id = " + (400 + index);
      cluster.await(
          node.submitTask(
              gateway -> {
                SqlSession.executeStatement(gateway, payroll, query).confirmReads();
                return true;
              }));
    }
    cluster.getSimulation().runFor(Duration.ofMillis(100));

    CompletableFuture<SqlSession.Result> transfer =
        cluster
            .listRunningNodes()
            .getFirst()
            .submitTask(
                gateway ->
                    SqlSession.runWrites(
                        gateway,
                        false,
                        List.of("UPDATE accounts SET balance = balance - 40 WHERE id = 7")));
    cluster.getSimulation().runFor(Duration.ofSeconds(1));
    assertThat(transfer.isDone()).isNotEqualTo(isBlocked);
    cluster.await(
        node.submitTask(
            _ -> {
              payroll.commit();
              return true;
            }));
    cluster.await(transfer);

    assertThat(
            formatRows(cluster.runStatement(0, "SELECT min(balance), sum(balance) FROM accounts")))
        .containsExactly("[0.00, 41960.00]");
  }
}
