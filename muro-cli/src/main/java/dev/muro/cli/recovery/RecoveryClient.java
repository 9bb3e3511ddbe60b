package dev.muro.cli.recovery;

import static dev.muro.types.Identifiers.quoteIfNeeded;

import dev.muro.cli.cluster.ClusterDescription;
import dev.muro.cli.cluster.SqlProbe;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Runs the statements of the checks. Queries return the first column without its nulls. Each is
 * retried while the node or a group is unavailable.
 */
record RecoveryClient(ClusterDescription cluster, ClusterDescription.Node node) {
  static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);
  private static final int MAX_ATTEMPT_COUNT = 120;

  private interface Attempt {
    List<String> runStatements(Connection connection) throws SQLException;
  }

  List<String> runQuery(String sql, String... parameters)
      throws SQLException, InterruptedException {
    return runWithRetries(
        connection -> {
          try (PreparedStatement statement = connection.prepareStatement(sql)) {
            for (int index = 0; index < parameters.length; index++) {
              statement.setString(index + 1, parameters[index]);
            }
            return statement.execute() ? readValues(statement) : List.of();
          }
        });
  }

  List<String> runStatement(String sql) throws SQLException, InterruptedException {
    return runWithRetries(
        connection -> {
          try (Statement statement = connection.createStatement()) {
            return statement.execute(sql) ? readValues(statement) : List.of();
          }
        });
  }

  /** Runs {@code sql}, which can call users' functions, read-only and as {@code roleName}. */
  List<String> runQueryAs(String roleName, String sql) throws SQLException, InterruptedException {
    return runWithRetries(
        connection -> {
          try (Statement statement = connection.createStatement()) {
            statement.setEscapeProcessing(false);
            statement.execute("SET ROLE " + quoteIfNeeded(roleName));
            statement.execute("BEGIN READ ONLY");
            // The driver takes a question mark for a parameter only in a prepared statement.
            statement.execute(sql);
            return readValues(statement);
          }
        });
  }

  static boolean isUnavailable(SQLException error) {
    return String.valueOf(error.getSQLState()).matches("57P03|40...|08...");
  }

  private List<String> runWithRetries(Attempt attempt) throws SQLException, InterruptedException {
    for (int attemptCount = 1; ; attemptCount++) {
      try (Connection connection = SqlProbe.openConnection(cluster, node, Duration.ZERO)) {
        return attempt.runStatements(connection);
      } catch (SQLException e) {
        if (attemptCount == MAX_ATTEMPT_COUNT || !isUnavailable(e)) {
          throw e;
        }
        Thread.sleep(RETRY_INTERVAL);
      }
    }
  }

  private static List<String> readValues(Statement statement) throws SQLException {
    List<String> values = new ArrayList<>();
    for (ResultSet rows = statement.getResultSet(); rows.next(); ) {
      Optional.ofNullable(rows.getString(1)).ifPresent(values::add);
    }
    return values;
  }
}
