package dev.muro.bench.cluster;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;
import org.postgresql.jdbc.PreferQueryMode;

/**
 * One client's connection. It prefers one node; when that fails it tries the site's other nodes and
 * then the other sites, nearest first. Not thread-safe.
 */
public final class FailoverConnection implements AutoCloseable {
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  /** A request that can be repeated. */
  @FunctionalInterface
  public interface SqlCall<T> {
    T call() throws SQLException;
  }

  private record Candidate(int siteIndex, ClusterFile.Node node) {}

  private final ClusterFile cluster;
  private final Duration socketTimeout;
  private final SiteRouting routing;
  private final List<Candidate> candidates = new ArrayList<>();
  private final Map<String, PreparedStatement> statements = new HashMap<>();
  private @Nullable Statement simpleStatement;
  private Duration statementTimeout = Duration.ZERO;
  private volatile int candidateIndex;
  private volatile @Nullable Connection connection;
  private @Nullable CompletableFuture<Optional<Connection>> failback;

  /**
   * Connects on first use.
   *
   * @param connectionIndex spreads a site's connections over its nodes
   * @param socketTimeout how long a node may be silent before it counts as failed
   */
  public FailoverConnection(
      ClusterFile cluster, int siteIndex, int connectionIndex, Duration socketTimeout) {
    this(cluster, new SiteRouting(), siteIndex, connectionIndex, socketTimeout);
  }

  FailoverConnection(
      ClusterFile cluster,
      SiteRouting routing,
      int siteIndex,
      int connectionIndex,
      Duration socketTimeout) {
    this.cluster = cluster;
    this.routing = routing;
    this.socketTimeout = socketTimeout;
    IntStream.range(0, cluster.sites().size())
        .boxed()
        .sorted(
            Comparator.comparingInt(
                other -> other == siteIndex ? -1 : cluster.getRttMillis(siteIndex, other)))
        .forEachOrdered(
            site -> {
              List<ClusterFile.Node> nodes = new ArrayList<>(cluster.sites().get(site).nodes());
              Collections.rotate(nodes, -connectionIndex);
              nodes.forEach(node -> candidates.add(new Candidate(site, node)));
            });
  }

  /** Sets the {@code statement_timeout} of the connections that are opened from now on. */
  public void setStatementTimeout(Duration timeout) {
    statementTimeout = timeout;
  }

  /** Returns the open connection, or makes one attempt to connect. */
  public Connection getConnection() throws SQLException {
    if (connection == null) {
      while (isRemoved(candidates.get(candidateIndex))) {
        moveToNextNode();
      }
      try {
        connection =
            cluster.connect(candidates.get(candidateIndex).node(), socketTimeout, statementTimeout);
      } catch (SQLException e) {
        moveToNextNode();
        throw e;
      }
    }
    return connection;
  }

  /** Returns the statement for {@code sql}, which stays open as long as the connection does. */
  public PreparedStatement prepare(String sql) throws SQLException {
    PreparedStatement statement = statements.get(sql);
    if (statement == null) {
      statement = getConnection().prepareStatement(sql);
      statements.put(sql, statement);
    }
    return statement;
  }

  /** Returns a statement that sends each text as one message of the simple protocol. */
  public Statement getSimpleStatement() throws SQLException {
    if (simpleStatement == null) {
      Connection open = getConnection();
      open.unwrap(BaseConnection.class)
          .getQueryExecutor()
          .setPreferQueryMode(PreferQueryMode.EXTENDED_FOR_PREPARED);
      simpleStatement = open.createStatement();
    }
    return simpleStatement;
  }

  public void execute(String sql) throws SQLException {
    try (Statement statement = getConnection().createStatement()) {
      statement.execute(sql);
    }
  }

  /** Returns whether {@code table} exists. */
  public boolean hasTable(String table) throws SQLException {
    try {
      execute("SELECT 1 FROM " + table + " LIMIT 1");
      return true;
    } catch (SQLException e) {
      if ("42P01".equals(e.getSQLState())) {
        return false;
      }
      throw e;
    }
  }

  /** Repeats {@code request} after transient failures, until {@code timeout} has passed. */
  public <T> T callWithRetry(Duration timeout, SqlCall<T> request)
      throws SQLException, InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (true) {
      try {
        return request.call();
      } catch (SQLException e) {
        if (!recover(e).isTransient() || System.nanoTime() - deadlineNanos > 0) {
          throw e;
        }
        Thread.sleep(RETRY_DELAY);
      }
    }
  }

  /** Prepares for the next request after {@code failure}: rolls back, or selects another node. */
  public FailureKind recover(SQLException failure) {
    FailureKind kind = FailureKind.classify(failure);
    if (connection == null) {
      return kind;
    }
    try {
      if (connection.isClosed() || kind == FailureKind.CONNECTION_LOST) {
        moveToNextNode();
        return kind == FailureKind.UNEXPECTED ? kind : FailureKind.CONNECTION_LOST;
      }
      if (!connection.getAutoCommit()) {
        connection.rollback();
        connection.setAutoCommit(true);
      } else if (connection.unwrap(BaseConnection.class).getTransactionState()
          != TransactionState.IDLE) {
        execute("ROLLBACK");
      }
    } catch (SQLException e) {
      moveToNextNode();
    }
    return kind;
  }

  /**
   * After a failover, starts connecting to the preferred node, and moves back to it on a later
   * call. It never waits, because a silent node would stall this client's requests.
   */
  public void returnToPreferredNode() {
    if (failback != null && failback.isDone()) {
      Connection preferred = failback.join().orElse(null);
      failback = null;
      if (preferred != null) {
        close();
        connection = preferred;
        candidateIndex = 0;
      }
    }
    if (failback == null && candidateIndex != 0 && !isRemoved(candidates.getFirst())) {
      failback =
          CompletableFuture.supplyAsync(
              this::tryConnectToPreferredNode, Thread::startVirtualThread);
    }
  }

  /** Closes the connection. The next one goes to the preferred node. */
  public void resetConnection() {
    close();
    candidateIndex = 0;
  }

  void abortIfRemoved() {
    if (isRemoved(candidates.get(candidateIndex))) {
      abort();
    }
  }

  /** Makes the running or the next request fail. Any thread may call this. */
  void abort() {
    Connection current = connection;
    if (current != null) {
      try {
        current.abort(Runnable::run);
      } catch (SQLException e) {
        // A connection that cannot be aborted is already broken.
      }
    }
  }

  private boolean isRemoved(Candidate candidate) {
    return routing.isRemoved(candidate.siteIndex(), candidate.node());
  }

  private Optional<Connection> tryConnectToPreferredNode() {
    try {
      return Optional.of(
          cluster.connect(candidates.getFirst().node(), socketTimeout, statementTimeout));
    } catch (SQLException e) {
      return Optional.empty();
    }
  }

  private void moveToNextNode() {
    close();
    candidateIndex = (candidateIndex + 1) % candidates.size();
  }

  @Override
  public void close() {
    statements.clear();
    simpleStatement = null;
    if (connection != null) {
      closeConnection(connection);
      connection = null;
    }
    if (failback != null) {
      var _ =
          failback.thenAccept(
              preferred -> preferred.ifPresent(FailoverConnection::closeConnection));
      failback = null;
    }
  }

  private static void closeConnection(Connection connection) {
    try {
      connection.close();
    } catch (SQLException e) {
      // A connection that cannot be closed in order is already broken.
    }
  }
}
