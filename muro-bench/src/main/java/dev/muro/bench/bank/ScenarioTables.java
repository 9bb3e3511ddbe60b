package dev.muro.bench.bank;

import dev.muro.bench.cluster.FailoverConnection;
import java.sql.SQLException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The tables, columns and functions that only some runs use. */
public final class ScenarioTables {
  /** The rows of {@code rates}: enough that 4,000 updates per second rarely meet on one. */
  public static final int RATE_COUNT = 5_000;

  /** The quote of every rate before the run. */
  public static final long INITIAL_QUOTE = 0;

  private ScenarioTables() {}

  /** Creates the table of the {@code reference} scenario. */
  public static void createRates(FailoverConnection connection) throws SQLException {
    connection.execute("DROP TABLE IF EXISTS rates");
    connection.execute("CREATE TABLE rates (rate_id int PRIMARY KEY, quote bigint NOT NULL)");
    connection.execute(
        IntStream.range(0, RATE_COUNT)
            .mapToObj(index -> "(" + index + ", " + INITIAL_QUOTE + ")")
            .collect(Collectors.joining(", ", "INSERT INTO rates VALUES ", "")));
  }

  /** Adds the columns of the {@code stamped} form. */
  public static void addStampColumns(FailoverConnection connection) throws SQLException {
    connection.execute("ALTER TABLE accounts ADD COLUMN IF NOT EXISTS updated_at timestamptz");
    connection.execute(
        "ALTER TABLE accounts ADD COLUMN IF NOT EXISTS version bigint NOT NULL DEFAULT 0");
  }

  /** Adds the column of the {@code returning} form. */
  public static void addBalanceColumn(FailoverConnection connection) throws SQLException {
    connection.execute(
        "ALTER TABLE transactions ADD COLUMN IF NOT EXISTS balance_after numeric(18,2)");
  }

  /** Creates the table and the function of the {@code procedure} form. */
  public static void createTransferFunction(FailoverConnection connection, long sequenceCacheSize)
      throws SQLException {
    connection.execute(
        """
        CREATE TABLE IF NOT EXISTS transfer_fees (
          fee_id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
          account_id bigint NOT NULL REFERENCES accounts, transfer_id bigint NOT NULL,
          fee numeric(12,2) NOT NULL)
        """);
    connection.execute(
        "ALTER TABLE transfer_fees ALTER COLUMN fee_id SET CACHE " + sequenceCacheSize);
    connection.execute(
        """
        CREATE OR REPLACE FUNCTION post_transfer(payer bigint, transfer bigint, payee bigint,
          debit numeric, posted timestamptz, note text, payer_document text, payee_document text)
        RETURNS numeric LANGUAGE plpgsql AS $$
        DECLARE
          product_fee numeric;
        BEGIN
          SELECT p.monthly_fee INTO product_fee
          FROM accounts a JOIN products p ON p.product_id = a.product_id
          WHERE a.account_id = payer;
          IF NOT FOUND THEN
            RAISE EXCEPTION 'account % does not exist', payer;
          END IF;
          UPDATE accounts SET balance = balance + debit WHERE account_id = payer;
          UPDATE accounts SET balance = balance - debit WHERE account_id = payee;
          INSERT INTO transactions
            (account_id, transfer_id, counterparty_id, amount, posted_at, memo, document)
          VALUES (payer, transfer, payee, debit, posted, note, payer_document),
            (payee, transfer, payer, -debit, posted, note, payee_document);
          INSERT INTO transfer_fees (account_id, transfer_id, fee)
          VALUES (payer, transfer, product_fee);
          RETURN product_fee;
        END $$
        """);
  }

  /** Creates the table of {@code --transfer-keys global}. */
  public static void createTransfers(FailoverConnection connection) throws SQLException {
    connection.execute("DROP TABLE IF EXISTS transfers");
    connection.execute(
        "CREATE TABLE transfers (transfer_key bigint PRIMARY KEY, transfer_id bigint NOT NULL)");
  }
}
