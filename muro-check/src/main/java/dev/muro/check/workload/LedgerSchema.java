package dev.muro.check.workload;

import dev.muro.bench.cluster.ClusterFile;
import dev.muro.check.ledger.LedgerData;
import dev.muro.check.ledger.TransferForm;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Creates and loads the ledger's tables. */
public final class LedgerSchema {
  private static final int LOADER_COUNT = 4;

  private static final List<String> DEFINITIONS =
      List.of(
          "DROP TABLE IF EXISTS muro_check_payments",
          "DROP TABLE IF EXISTS muro_check_postings",
          "DROP TABLE IF EXISTS muro_check_balances",
          "DROP TABLE IF EXISTS muro_check_customers",
          "DROP TABLE IF EXISTS muro_check_regions",
          "CREATE TABLE muro_check_regions (region_id int PRIMARY KEY)",
          """
          CREATE TABLE muro_check_customers (
            customer_id bigint PRIMARY KEY, region_id int NOT NULL REFERENCES muro_check_regions,
            segment int NOT NULL)
          """,
          """
          CREATE TABLE muro_check_balances (
            account_id bigint PRIMARY KEY,
            customer_id bigint NOT NULL REFERENCES muro_check_customers, iban text NOT NULL UNIQUE,
            balance numeric(18, 2) NOT NULL CHECK (balance >= 0), version bigint NOT NULL,
            updated_at timestamptz NOT NULL)
          """,
          "CREATE INDEX ON muro_check_balances (customer_id)",
          """
          CREATE TABLE muro_check_postings (
            account_id bigint NOT NULL REFERENCES muro_check_balances, payment_id bigint NOT NULL,
            counterparty_id bigint NOT NULL, amount numeric(18, 2) NOT NULL,
            PRIMARY KEY (account_id, payment_id))
          """,
          """
          CREATE TABLE muro_check_payments (
            payment_key bigint PRIMARY KEY, payment_id bigint NOT NULL)
          """);

  private static final String CREATE_FUNCTION =
      """
      CREATE OR REPLACE FUNCTION muro_check_transfer(
        new_key bigint, new_id bigint, payer bigint, payee bigint, moved numeric)
      RETURNS boolean LANGUAGE plpgsql AS $$
      BEGIN
        UPDATE muro_check_balances SET balance = balance - moved WHERE account_id = payer;
        UPDATE muro_check_balances SET balance = balance + moved WHERE account_id = payee;
        INSERT INTO muro_check_postings
        VALUES (payer, new_id, payee, -moved), (payee, new_id, payer, moved);
        INSERT INTO muro_check_payments VALUES (new_key, new_id);
        RETURN true;
      END $$
      """;

  private LedgerSchema() {}

  /** Loads through the first node, so the regions leave its site once the clients have started. */
  public static void create(
      ClusterFile cluster, LedgerData data, List<TransferForm> forms, Duration timeout)
      throws SQLException, InterruptedException {
    executeAll(cluster, DEFINITIONS, timeout);
    if (forms.contains(TransferForm.PROCEDURE)) {
      executeAll(cluster, List.of(CREATE_FUNCTION), timeout);
    }
    try (ExecutorService loaders = Executors.newFixedThreadPool(LOADER_COUNT)) {
      for (List<String> inserts : data.listInserts()) {
        List<Callable<Boolean>> tasks = new ArrayList<>();
        for (String insert : inserts) {
          tasks.add(
              () -> {
                executeAll(cluster, List.of(insert), timeout);
                return true;
              });
        }
        for (Future<Boolean> result : loaders.invokeAll(tasks)) {
          result.get();
        }
      }
    } catch (ExecutionException e) {
      throw new SQLException("loading the ledger failed: " + e.getCause(), e);
    }
  }

  private static void executeAll(ClusterFile cluster, List<String> statements, Duration timeout)
      throws SQLException {
    try (Connection connection = cluster.connect(cluster.listNodes().getFirst(), timeout);
        Statement statement = connection.createStatement()) {
      for (String sql : statements) {
        statement.execute(sql);
      }
    }
  }
}
