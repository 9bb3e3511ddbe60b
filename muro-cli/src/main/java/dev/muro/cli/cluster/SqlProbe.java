package dev.muro.cli.cluster;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Optional;
import java.util.Properties;

/** Tests whether a node answers SQL, as an ordinary client. */
final class SqlProbe {
  private static final String TIMEOUT_SECONDS = "10";

  private SqlProbe() {}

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
