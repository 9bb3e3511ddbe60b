package dev.muro.check.workload;

import dev.muro.bench.cluster.ClusterFile;
import dev.muro.bench.cluster.FailureKind;
import dev.muro.check.history.Call;
import dev.muro.check.history.Call.Failure;
import dev.muro.check.history.Interruption;
import dev.muro.check.history.Outcome;
import dev.muro.check.history.RunClock;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;

/** One client's connection to one node. It never retries and never fails over. */
final class Session implements AutoCloseable {
  /** Longer than every injected pause, so that a resumed node's answers are seen. */
  static final Duration DEFAULT_SOCKET_TIMEOUT = Duration.ofSeconds(20);

  /**
   * A cancel request that arrives between two statements has no effect, so it is repeated. One for
   * a statement that has run for this long must take effect, and is that statement's last.
   */
  private static final Duration CANCEL_INTERVAL = Duration.ofMillis(500);

  private static final String STALE_READ_SQLSTATE = "01M01";
  private static final String STALE_READ_PREFIX = "stale read as of ";

  /** A statement and its parameters. */
  record Request(String sql, List<Object> parameters) {
    static Request of(String sql, Object... parameters) {
      return new Request(sql, List.of(parameters));
    }
  }

  /** The rows of a query, or one row with the row count of a write. */
  record Result(List<List<String>> rows, @Nullable Long staleAsOfMicros) {
    /** Returns a column of the only row. */
    long getLong(int columnIndex) throws SQLException {
      requireRowCount(1, rows.size());
      return Long.parseLong(rows.getFirst().get(columnIndex));
    }

    /** Returns a numeric column of the only row, in hundredths. */
    long getCents(int columnIndex) throws SQLException {
      requireRowCount(1, rows.size());
      return parseCents(rows.getFirst().get(columnIndex));
    }
  }

  /** The statements of one transaction. */
  interface Body {
    void run() throws SQLException;
  }

  private final ClusterFile cluster;
  private final ClusterFile.Node node;
  private final String site;
  private final String client;
  private final RunClock clock;
  private final Duration socketTimeout;
  private @Nullable Connection connection;
  private long connectionStalenessMicros;
  private volatile long statementStartMicros;

  /** When each cancel request that must take effect was delivered. */
  private final Map<Long, Long> cancelMicrosByStatementStart = new ConcurrentHashMap<>();

  private boolean commitSent;

  Session(
      ClusterFile cluster,
      String site,
      ClusterFile.Node node,
      String client,
      RunClock clock,
      Duration socketTimeout) {
    this.cluster = cluster;
    this.site = site;
    this.node = node;
    this.client = client;
    this.clock = clock;
    this.socketTimeout = socketTimeout;
  }

  static long parseCents(String amount) {
    return new BigDecimal(amount).movePointRight(2).longValueExact();
  }

  /** Returns a session with a connection of its own to the same node. */
  Session createSibling() {
    return new Session(cluster, site, node, client, clock, socketTimeout);
  }

  static void requireRowCount(long expected, long actual) throws SQLException {
    if (actual != expected) {
      throw new SQLException(
          "expected %d rows, got %d".formatted(expected, actual), Failure.WRONG_ROW_COUNT);
    }
  }

  /** Connects if needed, runs {@code body} and returns what is known of its outcome. */
  Call runCall(long id, long maxStalenessMicros, Body body) {
    long startMicros = clock.getMicros();
    statementStartMicros = startMicros;
    commitSent = false;
    try {
      if (connection == null) {
        connection = cluster.connect(node, socketTimeout);
        connectionStalenessMicros = 0;
      }
      if (maxStalenessMicros != connectionStalenessMicros) {
        execute(Request.of("SET muro.max_staleness = '" + maxStalenessMicros / 1000 + "ms'"));
        connectionStalenessMicros = maxStalenessMicros;
      }
      body.run();
      return new Call(
          id,
          client,
          site,
          node.name(),
          startMicros,
          clock.getMicros(),
          Outcome.ACKNOWLEDGED,
          null);
    } catch (SQLException e) {
      long endMicros = clock.getMicros();
      boolean isUnknown =
          FailureKind.classify(e).isOutcomeUnknown() && !Interruption.isRefusal(e.getSQLState());
      Outcome outcome = commitSent && isUnknown ? Outcome.UNKNOWN : Outcome.REFUSED;
      Failure failure =
          new Failure(
              Objects.requireNonNullElse(e.getSQLState(), ""),
              Objects.requireNonNullElse(e.getMessage(), ""),
              statementStartMicros,
              commitSent);
      rollBack();
      return new Call(id, client, site, node.name(), startMicros, endMicros, outcome, failure);
    }
  }

  /** Runs {@code body}, gives it up after {@code delay}, and closes the connection. */
  Call runInterruptedCall(long id, Interruption interruption, Duration delay, Body body) {
    ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    try {
      return runCall(
          id,
          0,
          () -> {
            Connection target = Objects.requireNonNull(connection);
            switch (interruption) {
              case STATEMENT_TIMEOUT, LOCK_TIMEOUT ->
                  execute(Request.of("SET " + interruption + " = " + delay.toMillis()));
              case CANCEL, DISCONNECT -> {
                var _ =
                    timer.scheduleWithFixedDelay(
                        () -> interruptConnection(target, interruption),
                        delay.toNanos(),
                        CANCEL_INTERVAL.toNanos(),
                        TimeUnit.NANOSECONDS);
              }
            }
            body.run();
          });
    } finally {
      timer.shutdownNow();
      close();
    }
  }

  /** Returns when the failed statement of the latest interrupted {@code call} was interrupted. */
  @Nullable Long findInterruptionMicros(Call call, Interruption interruption, Duration delay) {
    Failure failure = call.failure();
    if (failure == null) {
      return null;
    }
    return switch (interruption) {
      case STATEMENT_TIMEOUT, LOCK_TIMEOUT ->
          failure.statementStartMicros() + TimeUnit.MICROSECONDS.convert(delay);
      case CANCEL -> cancelMicrosByStatementStart.get(failure.statementStartMicros());
      case DISCONNECT -> null;
    };
  }

  private void cancelStatement(Connection target) throws SQLException {
    long startMicros = statementStartMicros;
    if (cancelMicrosByStatementStart.containsKey(startMicros)) {
      return;
    }
    long ageMicros = clock.getMicros() - startMicros;
    target.unwrap(PGConnection.class).cancelQuery();
    if (ageMicros >= TimeUnit.MICROSECONDS.convert(CANCEL_INTERVAL)) {
      cancelMicrosByStatementStart.put(startMicros, clock.getMicros());
    }
  }

  private void interruptConnection(Connection target, Interruption interruption) {
    try {
      if (interruption == Interruption.CANCEL) {
        cancelStatement(target);
      } else {
        target.abort(Runnable::run);
      }
    } catch (SQLException _) {
      // The connection is already lost, which the call reports.
    }
  }

  /** Runs a statement that commits no write. */
  Result execute(Request request) throws SQLException {
    return executeBatch(List.of(request)).getFirst();
  }

  /** Sends, in one round trip, statements that end with the commit of a write. */
  List<Result> commitBatch(List<Request> requests) throws SQLException {
    commitSent = true;
    return executeBatch(requests);
  }

  /** Commits a transaction block that wrote. */
  void commit() throws SQLException {
    commitBatch(List.of(Request.of("COMMIT")));
  }

  @Override
  public void close() {
    try (Connection _ = connection) {
      connection = null;
    } catch (SQLException _) {
      // The connection is discarded either way.
    }
  }

  private List<Result> executeBatch(List<Request> requests) throws SQLException {
    statementStartMicros = clock.getMicros();
    String sql = requests.stream().map(Request::sql).collect(Collectors.joining("; "));
    try (PreparedStatement statement = Objects.requireNonNull(connection).prepareStatement(sql)) {
      int parameterIndex = 1;
      for (Request request : requests) {
        for (Object parameter : request.parameters()) {
          statement.setObject(parameterIndex++, parameter);
        }
      }
      boolean hasRows = statement.execute();
      Long staleAsOfMicros = findStaleMark(statement.getWarnings());
      List<Result> results = new ArrayList<>();
      while (results.size() < requests.size()) {
        List<List<String>> rows =
            hasRows
                ? readRows(statement.getResultSet())
                : List.of(List.of(Integer.toString(statement.getUpdateCount())));
        results.add(new Result(rows, staleAsOfMicros));
        hasRows = statement.getMoreResults();
      }
      return results;
    }
  }

  private static List<List<String>> readRows(ResultSet resultSet) throws SQLException {
    List<List<String>> rows = new ArrayList<>();
    int columnCount = resultSet.getMetaData().getColumnCount();
    while (resultSet.next()) {
      List<String> row = new ArrayList<>();
      for (int column = 1; column <= columnCount; column++) {
        row.add(resultSet.getString(column));
      }
      rows.add(row);
    }
    return rows;
  }

  private @Nullable Long findStaleMark(@Nullable SQLWarning firstWarning) {
    for (SQLWarning warning = firstWarning; warning != null; warning = warning.getNextWarning()) {
      if (STALE_READ_SQLSTATE.equals(warning.getSQLState())) {
        String text = Objects.requireNonNull(warning.getMessage());
        return clock.convertToMicros(Instant.parse(text.substring(STALE_READ_PREFIX.length())));
      }
    }
    return null;
  }

  private void rollBack() {
    if (connection != null) {
      try {
        execute(Request.of("ROLLBACK"));
      } catch (SQLException _) {
        close();
      }
    }
  }
}
