package dev.muro.bench.site;

import dev.muro.bench.cluster.ClusterFile;
import dev.muro.bench.cluster.FailoverConnection;
import dev.muro.bench.cluster.FailureKind;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * Lets a run's generators wait for each other, through the table {@code bench_steps} at the head
 * office. Not thread-safe.
 */
public final class SiteBarrier implements AutoCloseable {
  private static final Duration STATEMENT_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration STEP_TIMEOUT = Duration.ofHours(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  private final FailoverConnection connection;
  private final String runName;
  private final int siteIndex;
  private final int siteCount;

  private SiteBarrier(ClusterFile cluster, String runName, int siteIndex) {
    connection = new FailoverConnection(cluster, 0, 0, STATEMENT_TIMEOUT);
    this.runName = runName;
    this.siteIndex = siteIndex;
    siteCount = cluster.sites().size();
  }

  /** Returns once the generators of all sites have joined the run called {@code runName}. */
  public static SiteBarrier join(ClusterFile cluster, String runName, int siteIndex)
      throws SQLException, InterruptedException {
    SiteBarrier barrier = new SiteBarrier(cluster, runName, siteIndex);
    try {
      barrier.awaitTable();
      if (barrier.readValues("joined").containsKey(siteIndex)) {
        throw new IllegalArgumentException(
            "the database has seen a run called %s; pass another --records directory"
                .formatted(runName));
      }
      barrier.awaitStep("joined", 0);
      return barrier;
    } catch (SQLException | InterruptedException | RuntimeException e) {
      barrier.close();
      throw e;
    }
  }

  /** Waits until every site has reached {@code step}, and returns the highest {@code value}. */
  public long awaitStep(String step, long value) throws SQLException, InterruptedException {
    insertValue(step, value);
    long deadlineNanos = System.nanoTime() + STEP_TIMEOUT.toNanos();
    while (true) {
      Map<Integer, Long> values = readValues(step);
      if (values.size() == siteCount) {
        return Collections.max(values.values());
      }
      waitForNextPoll(
          deadlineNanos, "only sites %s reached step %s".formatted(values.keySet(), step));
    }
  }

  @Override
  public void close() {
    connection.close();
  }

  private void awaitTable() throws SQLException, InterruptedException {
    long deadlineNanos = System.nanoTime() + STEP_TIMEOUT.toNanos();
    while (!connection.callWithRetry(STATEMENT_TIMEOUT, () -> connection.hasTable("bench_steps"))) {
      if (siteIndex == 0) {
        connection.execute(
            "CREATE TABLE bench_steps (run_name text, step text, site_index int,"
                + " step_value bigint NOT NULL, PRIMARY KEY (run_name, step, site_index))");
      }
      waitForNextPoll(deadlineNanos, "the head office's generator has not started");
    }
  }

  private static void waitForNextPoll(long deadlineNanos, String problem)
      throws SQLException, InterruptedException {
    if (System.nanoTime() - deadlineNanos > 0) {
      throw new SQLException(problem + " within " + STEP_TIMEOUT, "57014");
    }
    Thread.sleep(POLL_INTERVAL);
  }

  private void insertValue(String step, long value) throws SQLException, InterruptedException {
    try {
      connection.callWithRetry(
          STATEMENT_TIMEOUT,
          () -> {
            PreparedStatement insert =
                prepareForStep("INSERT INTO bench_steps VALUES (?, ?, ?, ?)", step);
            insert.setInt(3, siteIndex);
            insert.setLong(4, value);
            return insert.executeUpdate();
          });
    } catch (SQLException e) {
      // A duplicate means that an attempt with an unknown outcome committed.
      if (FailureKind.classify(e) != FailureKind.DUPLICATE_KEY) {
        throw e;
      }
    }
  }

  private Map<Integer, Long> readValues(String step) throws SQLException, InterruptedException {
    String sql = "SELECT site_index, step_value FROM bench_steps WHERE run_name = ? AND step = ?";
    return connection.callWithRetry(
        STATEMENT_TIMEOUT,
        () -> {
          Map<Integer, Long> values = new TreeMap<>();
          try (ResultSet rows = prepareForStep(sql, step).executeQuery()) {
            while (rows.next()) {
              values.put(rows.getInt(1), rows.getLong(2));
            }
          }
          return values;
        });
  }

  private PreparedStatement prepareForStep(String sql, String step) throws SQLException {
    PreparedStatement statement = connection.prepare(sql);
    statement.setString(1, runName);
    statement.setString(2, step);
    return statement;
  }
}
