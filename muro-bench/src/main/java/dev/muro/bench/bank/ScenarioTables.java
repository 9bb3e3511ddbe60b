package dev.muro.bench.bank;

import dev.muro.bench.cluster.FailoverConnection;
import java.sql.SQLException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The tables that only some runs use. Each such run starts with a new one. */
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

  /** Creates the table of {@code --transfer-keys global}. */
  public static void createTransfers(FailoverConnection connection) throws SQLException {
    connection.execute("DROP TABLE IF EXISTS transfers");
    connection.execute(
        "CREATE TABLE transfers (transfer_key bigint PRIMARY KEY, transfer_id bigint NOT NULL)");
  }
}
