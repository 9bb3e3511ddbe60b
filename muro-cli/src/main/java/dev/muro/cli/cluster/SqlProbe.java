package dev.muro.cli.cluster;

import dev.muro.common.resource.WarmUpState;
import dev.muro.net.operator.OperatorKey;
import dev.muro.server.NodeConfig;
import dev.muro.server.PasswordVerifier;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Optional;
import java.util.Properties;

/** Tests whether a node answers SQL, as an ordinary client. */
public final class SqlProbe {

  private static final Duration TIMEOUT = Duration.ofSeconds(10);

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

  /** Connects to {@code node}. A {@code readTimeout} of zero is unlimited. */
  public static Connection openConnection(
      ClusterDescription cluster, ClusterDescription.Node node, Duration readTimeout)
      throws SQLException {
    Properties properties = new Properties();
    properties.setProperty("user", cluster.user());
    properties.setProperty("password", choosePassword(cluster, node));
    properties.setProperty("connectTimeout", String.valueOf(TIMEOUT.toSeconds()));
    properties.setProperty("socketTimeout", String.valueOf(readTimeout.toSeconds()));
    String host = node.host().contains(":") ? "[" + node.host() + "]" : node.host();
    String url = "jdbc:postgresql://" + host + ":" + node.sqlPort() + "/" + cluster.database();
    return DriverManager.getConnection(url, properties);
  }

  private static String choosePassword(ClusterDescription cluster, ClusterDescription.Node node)
      throws SQLException {
    String password = cluster.resolvePassword();
    if (!OperatorKey.isVerifier(password)) {
      return password;
    }
    if (node.dataDirectory() == null) {
      throw new SQLException(
          "a login at " + node.name() + " needs the cluster's password in MURO_PASSWORD", "08001");
    }
    try {
      return PasswordVerifier.deriveLocalPassword(
          NodeConfig.read(Path.of(node.dataDirectory()).resolveSibling("config.json")));
    } catch (IOException e) {
      throw new SQLException("cannot read the key of " + node.name() + ": " + e, "08001", e);
    }
  }

  /** Connects to the first node of {@code cluster} that accepts, without a read timeout. */
  public static Connection openAnyConnection(ClusterDescription cluster) throws SQLException {
    SQLException lastFailure = new SQLException("the cluster has no nodes");
    for (ClusterDescription.Node node : cluster.listNodes()) {
      try {
        return openConnection(cluster, node, Duration.ZERO);
      } catch (SQLException e) {
        lastFailure = e;
      }
    }
    throw lastFailure;
  }

  /** Returns the reason why {@code node} does not answer, or nothing if it does. */
  static Optional<String> findFailure(ClusterDescription cluster, ClusterDescription.Node node) {
    try (Connection connection = openConnection(cluster, node, TIMEOUT);
        Statement statement = connection.createStatement()) {
      // This view is stored in the system group, so the query needs a majority of its replicas.
      statement.execute("SELECT count(*) FROM muro.moves");
      return Optional.empty();
    } catch (SQLException e) {
      // That node serves its first sessions.
      return Optional.of(String.valueOf(e.getMessage()))
          .filter(message -> !message.contains(WarmUpState.SESSION_REFUSAL));
    }
  }
}
