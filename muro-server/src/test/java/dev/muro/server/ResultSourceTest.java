package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.testpg.PostgresServer;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.postgresql.PGResultSetMetaData;

/** A result column names the column of a table or view that it repeats. */
class ResultSourceTest extends ClusterTestBase {
  @Test
  void agreesWithPostgres() throws Exception {
    String schema =
        """
        CREATE TABLE cards (dropped int, id serial PRIMARY KEY, holder text);
        ALTER TABLE cards DROP COLUMN dropped; CREATE VIEW holders AS SELECT holder FROM cards""";
    try (PostgresServer server = PostgresServer.start();
        Connection postgres = server.connect()) {
      TestCluster.executeSql(postgres, schema);
      executeSql(schema);
      for (String sql :
          List.of(
              "SELECT *, id + 1, id AS number FROM cards ORDER BY 3 LIMIT 1",
              "SELECT holder, count(*) FROM cards GROUP BY 1",
              "SELECT * FROM holders h, (SELECT DISTINCT id FROM cards) c",
              "WITH c AS MATERIALIZED (TABLE cards) SELECT * FROM c JOIN holders USING (holder)",
              "SELECT id FROM cards UNION SELECT id FROM cards",
              "SELECT (SELECT id FROM cards)",
              "UPDATE cards SET holder = '' RETURNING holder, -id")) {
        assertThat(describeColumns(connection, sql))
            .as(sql)
            .isEqualTo(describeColumns(postgres, sql));
      }
    }
  }

  @Test
  void jdbcUpdatesARowOfAResult() throws SQLException {
    executeSql(
        "CREATE TABLE limits (id int PRIMARY KEY, amount int)", "INSERT INTO limits VALUES (1, 5)");
    try (Statement statement =
        connection.createStatement(ResultSet.TYPE_FORWARD_ONLY, ResultSet.CONCUR_UPDATABLE)) {
      ResultSet rows = statement.executeQuery("SELECT id, amount FROM limits");
      assertThat(rows.next()).isTrue();
      rows.updateInt("amount", 7);
      rows.updateRow();
    }
    assertThat(executeSql("SELECT amount FROM limits")).containsExactly("7");
  }

  @Test
  void jdbcDoesNotTakeANewTableForItsPredecessor() throws SQLException {
    executeSql("CREATE TABLE replaced (balance int)");
    describeColumns(connection, "TABLE replaced");
    executeSql(
        "CREATE TABLE successor (credit int); DROP TABLE replaced",
        "ALTER TABLE successor RENAME TO replaced");
    assertThat(describeColumns(connection, "TABLE replaced").getFirst()).contains("credit");
    executeSql("DROP TABLE replaced; CREATE TABLE replaced (debit int)");
    assertThat(describeColumns(connection, "TABLE replaced").getFirst()).contains("debit");
  }

  @Test
  void readingMetadataConflictsWithNoUnrelatedChange() throws SQLException {
    executeSql("CREATE TABLE fees (id int)", "BEGIN");
    describeColumns(connection, "TABLE fees");
    executeSql("INSERT INTO fees VALUES (1)");
    try (Connection other = cluster.connect(0)) {
      TestCluster.executeSql(other, "CREATE TABLE unrelated (id int)");
    }
    assertThat(executeSql("COMMIT", "TABLE fees")).containsExactly("1");
  }

  private static List<List<Object>> describeColumns(Connection client, String sql)
      throws SQLException {
    List<List<Object>> columns = new ArrayList<>();
    try (PreparedStatement statement = client.prepareStatement(sql)) {
      ResultSetMetaData metadata = statement.getMetaData();
      for (int number = 1; number <= metadata.getColumnCount(); number++) {
        columns.add(
            List.of(
                metadata.getTableName(number),
                metadata.unwrap(PGResultSetMetaData.class).getBaseColumnName(number),
                metadata.isAutoIncrement(number),
                metadata.isNullable(number)));
      }
    }
    return columns;
  }
}
