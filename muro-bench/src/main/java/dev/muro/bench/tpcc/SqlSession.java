package dev.muro.bench.tpcc;

import dev.muro.bench.cluster.ClusterFile;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A connection that caches its prepared statements. Not thread-safe. */
final class SqlSession implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final Connection connection;
  private final Map<String, PreparedStatement> statements = new HashMap<>();

  SqlSession(ClusterFile cluster, int siteIndex, int clientIndex) throws SQLException {
    List<ClusterFile.Node> nodes = cluster.sites().get(siteIndex).nodes();
    connection = cluster.connect(nodes.get(clientIndex % nodes.size()), TIMEOUT);
  }

  Connection getConnection() {
    return connection;
  }

  /** Runs {@code sql}, and returns the first column of its rows, which must be integers. */
  List<Long> execute(String sql, long... parameters) throws SQLException {
    PreparedStatement statement = statements.get(sql);
    if (statement == null) {
      statement = connection.prepareStatement(sql);
      statements.put(sql, statement);
    }
    for (int i = 0; i < parameters.length; i++) {
      statement.setLong(i + 1, parameters[i]);
    }
    List<Long> values = new ArrayList<>();
    if (statement.execute()) {
      try (ResultSet rows = statement.getResultSet()) {
        while (rows.next()) {
          values.add(rows.getLong(1));
        }
      }
    }
    return values;
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
