package dev.muro.bench.driver;

import dev.muro.bench.bank.Bank;
import dev.muro.bench.check.Interval;
import dev.muro.bench.check.Outcome;
import dev.muro.bench.check.Update;
import dev.muro.bench.cluster.FailoverConnection;
import dev.muro.bench.cluster.FailureKind;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Posts interest to all accounts in one transaction of set-based statements. */
public final class InterestRunner {
  private static final Duration STATEMENT_TIMEOUT = Duration.ofMinutes(15);
  private static final int MAX_ATTEMPT_COUNT = 5;

  /** The time covers all attempts. {@code failure} is the last one's, or null after a commit. */
  public record Result(int attemptCount, double seconds, @Nullable String failure) {}

  private InterestRunner() {}

  /** Runs it at the head office, and repeats it after a conflict. */
  public static Result postInterest(RunContext context, LongSupplier updateIds) {
    long firstStartNanos = System.nanoTime();
    try (FailoverConnection connection =
        context.routing().createConnection(context.cluster(), 0, 0, STATEMENT_TIMEOUT)) {
      for (int attemptCount = 1; ; attemptCount++) {
        long transferId = updateIds.getAsLong();
        long startNanos = System.nanoTime();
        FailureKind kind = null;
        String failure = null;
        try {
          sendStatements(context.bank(), connection, transferId);
        } catch (SQLException e) {
          kind = connection.recover(e);
          failure = "SQLSTATE " + e.getSQLState() + ": " + e.getMessage();
        }
        Outcome outcome = Outcome.ACKNOWLEDGED;
        if (kind != null) {
          outcome = kind.isOutcomeUnknown() ? Outcome.UNKNOWN : Outcome.NOT_APPLIED;
        }
        context
            .history()
            .addUpdate(
                new Update.InterestRun(
                    transferId, new Interval(startNanos, System.nanoTime()), outcome));
        if (kind != FailureKind.CONFLICT || attemptCount == MAX_ATTEMPT_COUNT) {
          return new Result(attemptCount, (System.nanoTime() - firstStartNanos) / 1e9, failure);
        }
      }
    }
  }

  private static void sendStatements(Bank bank, FailoverConnection connection, long transferId)
      throws SQLException {
    long payerId = bank.getAccountId(Bank.INTEREST_PAYER_INDEX);
    String insert =
        "INSERT INTO transactions (account_id, transfer_id, counterparty_id, amount, posted_at, memo) ";
    String postedAt = Bank.formatTimestampConstant(transferId);
    String interest = Bank.INTEREST_EXPRESSION;
    connection.getConnection().setAutoCommit(false);
    connection.execute(
        insert
            + "SELECT account_id, %d, %d, %s, %s, 'interest' FROM accounts WHERE account_id <> %d"
                .formatted(transferId, payerId, interest, postedAt, payerId));
    String total;
    try (ResultSet rows =
        connection
            .prepare(
                "SELECT sum(%s) FROM accounts WHERE account_id <> %d".formatted(interest, payerId))
            .executeQuery()) {
      total = rows.next() ? rows.getBigDecimal(1).toPlainString() : "NULL";
    }
    connection.execute(
        "UPDATE accounts SET balance = balance + %s WHERE account_id <> %d"
            .formatted(interest, payerId));
    connection.execute(
        "UPDATE accounts SET balance = balance - %s WHERE account_id = %d"
            .formatted(total, payerId));
    connection.execute(
        insert
            + "VALUES (%d, %d, %d, -%s, %s, 'interest')"
                .formatted(payerId, transferId, payerId, total, postedAt));
    connection.getConnection().commit();
  }
}
