package dev.muro.bench.driver;

import dev.muro.bench.bank.Bank;
import dev.muro.bench.check.Interval;
import dev.muro.bench.check.Outcome;
import dev.muro.bench.check.Update;
import dev.muro.bench.cluster.FailoverConnection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Posts interest to all accounts, as a batch whose chunks each debit the bank's own account. */
public final class InterestRunner {
  private static final Duration STATEMENT_TIMEOUT = Duration.ofMinutes(15);
  private static final int MAX_ATTEMPT_COUNT = 5;
  private static final String INVALID_SCHEMA_NAME = "3F000";

  /** The time covers all attempts. {@code failure} is the last one's, or null after a success. */
  public record Result(int attemptCount, double seconds, @Nullable String failure) {}

  private InterestRunner() {}

  /** Runs it at the head office, and calls it again after a transient failure. */
  public static Result postInterest(RunContext context, LongSupplier updateIds) {
    long transferId = updateIds.getAsLong();
    long startNanos = System.nanoTime();
    try (FailoverConnection connection =
        context.routing().createConnection(context.cluster(), 0, 0, STATEMENT_TIMEOUT)) {
      for (int attemptCount = 1; ; attemptCount++) {
        String failure = null;
        try {
          callBatch(context.bank(), connection, transferId);
        } catch (SQLException e) {
          failure = "SQLSTATE " + e.getSQLState() + ": " + e.getMessage();
          if (connection.recover(e).isTransient() && attemptCount < MAX_ATTEMPT_COUNT) {
            continue;
          }
        }
        long endNanos = System.nanoTime();
        context
            .history()
            .addUpdate(
                new Update.InterestRun(
                    transferId,
                    new Interval(startNanos, endNanos),
                    failure == null ? Outcome.ACKNOWLEDGED : Outcome.UNKNOWN));
        return new Result(attemptCount, (endNanos - startNanos) / 1e9, failure);
      }
    }
  }

  private static void callBatch(Bank bank, FailoverConnection connection, long transferId)
      throws SQLException {
    long payerId = bank.getAccountId(Bank.INTEREST_PAYER_INDEX);
    String query =
        "SELECT account_id, %s AS amount FROM accounts WHERE account_id <> %d"
            .formatted(Bank.INTEREST_EXPRESSION, payerId);
    String statement = formatChunkStatement(payerId, transferId);
    try {
      connection.execute(
          "CALL muro.run_batch('interest %d', $sql$%s$sql$, $sql$%s$sql$)"
              .formatted(transferId, query, statement));
    } catch (SQLException e) {
      if (!INVALID_SCHEMA_NAME.equals(e.getSQLState())) {
        throw e;
      }
      // PostgreSQL has no batches, so all rows form one chunk.
      connection.execute(
          """
          DO $body$ DECLARE chunk record; BEGIN
          SELECT array_agg(account_id) AS ids, array_agg(amount) AS amounts INTO chunk FROM (%s) due;
          EXECUTE $sql$%s$sql$ USING chunk.ids, chunk.amounts; END $body$
          """
              .formatted(query, statement));
    }
  }

  private static String formatChunkStatement(long payerId, long transferId) {
    long debitBase = Update.InterestRun.computeDebitBase(transferId);
    return """
        WITH due AS (SELECT * FROM unnest($1, $2) AS due (account_id, amount)),
        entries AS (
          SELECT account_id, %2$d AS transfer_id, %1$d AS counterparty_id, amount, %3$s AS posted_at FROM due
          UNION ALL
          SELECT %1$d, %4$d + min(account_id), %1$d, -sum(amount), %5$s + min(account_id) * interval '1 microsecond' FROM due),
        posted AS (
          INSERT INTO transactions (account_id, transfer_id, counterparty_id, amount, posted_at, memo)
          SELECT *, 'interest' FROM entries)
        UPDATE accounts SET balance = balance + amount FROM entries WHERE accounts.account_id = entries.account_id
        """
        .formatted(
            payerId,
            transferId,
            Bank.formatTimestampConstant(transferId),
            debitBase,
            Bank.formatTimestampConstant(debitBase));
  }
}
