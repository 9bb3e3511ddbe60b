package dev.muro.bench.driver;

import dev.muro.bench.bank.Bank;
import dev.muro.bench.check.Interval;
import dev.muro.bench.check.Outcome;
import dev.muro.bench.check.Update;
import dev.muro.bench.cluster.FailoverConnection;
import java.sql.SQLException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Removes the oldest month of the history, in the fastest way that the database offers. */
public final class MonthRemover {
  private static final Duration STATEMENT_TIMEOUT = Duration.ofMinutes(60);

  /** The error of a table without slices. */
  private static final String OBJECT_NOT_IN_PREREQUISITE_STATE = "55000";

  /** The error of a database without the schema {@code muro}. */
  private static final String INVALID_SCHEMA_NAME = "3F000";

  /**
   * The times are in seconds of the measurement.
   *
   * @param method the statement that removed the rows; null after a failure
   */
  public record Result(
      double startSeconds, double endSeconds, @Nullable String method, @Nullable String failure) {}

  private MonthRemover() {}

  /** Runs it at the head office. The next run finds the bank incomplete, and loads it again. */
  public static Result removeOldestMonth(RunContext context, long measurementStartNanos) {
    long startNanos = System.nanoTime();
    String method = null;
    String failure = null;
    try (FailoverConnection connection =
        context.routing().createConnection(context.cluster(), 0, 0, STATEMENT_TIMEOUT)) {
      connection.execute("DELETE FROM bench_load");
      startNanos = System.nanoTime();
      method = removeRows(connection, context.bank().getOldestMonthEndMicros());
    } catch (SQLException e) {
      failure = "SQLSTATE " + e.getSQLState() + ": " + e.getMessage();
    }
    long endNanos = System.nanoTime();
    context
        .history()
        .addUpdate(
            new Update.MonthRemoval(
                new Interval(startNanos, endNanos),
                failure == null ? Outcome.ACKNOWLEDGED : Outcome.UNKNOWN));
    return new Result(
        (startNanos - measurementStartNanos) / 1e9,
        (endNanos - measurementStartNanos) / 1e9,
        method,
        failure);
  }

  private static String removeRows(FailoverConnection connection, long endMicros)
      throws SQLException {
    String deletion =
        "DELETE FROM transactions WHERE posted_at < " + Bank.formatTimestampConstant(endMicros);
    try {
      connection.execute(
          "CALL muro.drop_slices('transactions', '%s')".formatted(Bank.toInstant(endMicros)));
      return "muro.drop_slices";
    } catch (SQLException e) {
      if (OBJECT_NOT_IN_PREREQUISITE_STATE.equals(e.getSQLState())) {
        connection.execute(
            "CALL muro.run_batch('removal %d', 'SELECT account_id FROM accounts', $sql$%s AND account_id = ANY ($1)$sql$)"
                .formatted(System.currentTimeMillis(), deletion));
        return "muro.run_batch";
      }
      if (INVALID_SCHEMA_NAME.equals(e.getSQLState())) {
        connection.execute(deletion);
        return "DELETE";
      }
      throw e;
    }
  }
}
