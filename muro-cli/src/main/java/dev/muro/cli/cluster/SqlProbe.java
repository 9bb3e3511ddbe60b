package dev.muro.cli.cluster;

import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Optional;
import java.util.Properties;

/** Tests whether a node answers SQL, as an ordinary client. */
public final class SqlProbe {
  private static final String TIMEOUT_SECONDS = "10";

  private static final Duration FIRST_ANSWER_TIMEOUT = Duration.ofMinutes(2);

  private SqlProbe() {}

  /** Returns once {@code node} answers, or fails after two minutes. */
  public static void waitForAnswer(ClusterDescription cluster, ClusterDescription.Node node)
      throws IOException, InterruptedException {
    if (!Deadline.after(FIRST_ANSWER_TIMEOUT)
        .waitUntil(() -> findFailure(cluster, node).isEmpty())) {
      throw new IOException(
          node.name() + " does not answer SQL: " + findFailure(cluster, node).orElse("timeout"));
    }
  }

  /** Returns the reason why {@code node} does not answer, or nothing if it does. */
  static Optional<String> findFailure(ClusterDescription cluster, ClusterDescription.Node node) {
    Properties properties = new Properties();
    properties.setProperty("user", cluster.user());
    properties.setProperty("password", cluster.password());
    properties.setProperty("connectTimeout", TIMEOUT_SECONDS);
    properties.setProperty("socketTimeout", TIMEOUT_SECONDS);
    String host = node.host().contains(":") ? "[" + node.host() + "]" : node.host();
    String url = "jdbc:postgresql://" + host + ":" + node.sqlPort() + "/" + cluster.database();
    try (Connection connection = DriverManager.getConnection(url, properties);
        Statement statement = connection.createStatement()) {
      // This view is stored in the system group, so the query needs a majority of its replicas.
      statement.execute("SELECT count(*) FROM muro.moves");
      return Optional.empty();
    } catch (SQLException e) {
      return Optional.of(String.valueOf(e.getMessage()));
    }
  }
}
