package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A cluster of four sites for each test class. The last site holds no user data. */
abstract class ClusterTestBase {
  static TestCluster cluster;

  Connection connection;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory, 4);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void openConnection() throws SQLException {
    connection = cluster.connect(3);
  }

  @AfterEach
  void closeConnection() throws SQLException {
    connection.close();
  }

  List<String> executeSql(String... statements) throws SQLException {
    return TestCluster.executeSql(connection, statements);
  }

  String awaitRow(String query) throws Exception {
    List<String> rows;
    while ((rows = executeSql(query)).isEmpty()) {
      Thread.sleep(20);
    }
    return rows.getFirst();
  }

  void assertSqlState(String expectedState, String sql) {
    assertThatThrownBy(() -> executeSql(sql))
        .isInstanceOfSatisfying(
            SQLException.class,
            e -> assertThat(e.getSQLState()).as(e.getMessage()).isEqualTo(expectedState));
  }
}
