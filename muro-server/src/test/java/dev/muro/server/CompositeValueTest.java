package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.server.differential.SqlClient;
import dev.muro.server.differential.SqlScript;
import dev.muro.testpg.PostgresServer;
import dev.muro.types.TypeKind;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.postgresql.PGStatement;
import org.postgresql.core.BaseConnection;

/**
 * Composite values in combination with settings, schema changes, prepared statements and formats.
 */
class CompositeValueTest extends ClusterTestBase {
  @Test
  void agreesWithPostgres() throws Exception {
    try (PostgresServer server = PostgresServer.start();
        SqlClient postgres = new SqlClient(server.getPort(), "");
        SqlClient muro = cluster.connectClient(3)) {
      List<String> script =
          SqlScript.repeatInBlocks(RecordedAnswersTest.readResource("composite-values.sql"));
      assertThat(SqlScript.compareServers(script, postgres, muro)).isEmpty();
    }
  }

  @Test
  void preparedRowParameterFollowsItsTable() throws SQLException {
    executeSql(
        "CREATE TYPE source AS ENUM ('bank')",
        "CREATE TABLE quotes (id int PRIMARY KEY, rate numeric(10, 2), source source)");
    try (PreparedStatement insert =
            prepareOnServer("INSERT INTO quotes SELECT * FROM unnest(?::quotes[])");
        Connection migration = cluster.connect(0)) {
      insertRow(insert, "(1,1.2345,bank)");
      TestCluster.executeSql(migration, "ALTER TABLE quotes ALTER rate TYPE numeric(14, 4)");
      insertRow(insert, "(2,1.2345,bank)");
      TestCluster.executeSql(
          migration, "ALTER TYPE source ADD VALUE 'market'", "ALTER TABLE quotes ADD note text");
      insertRow(insert, "(3,1.2345,market,new)");
    }
    assertThat(executeSql("SELECT quotes::text FROM quotes ORDER BY id"))
        .containsExactly("(1,1.2300,bank,)", "(2,1.2345,bank,)", "(3,1.2345,market,new)");
  }

  @Test
  void binaryRowHasThePresentFields() throws SQLException {
    executeSql("CREATE TABLE balances (amount int)", "INSERT INTO balances VALUES (1)");
    connection
        .unwrap(BaseConnection.class)
        .getQueryExecutor()
        .addBinaryReceiveOid(TypeKind.COMPOSITE.getOid());
    try (PreparedStatement select = prepareOnServer("SELECT ROW(amount) FROM balances");
        Connection migration = cluster.connect(3)) {
      readBytes(select);
      assertThat(readBytes(select)).isEqualTo("00000001" + "00000017" + "00000004" + "00000001");
      TestCluster.executeSql(
          migration, "ALTER TABLE balances ALTER amount TYPE bigint USING 5000000000");
      assertThat(readBytes(select))
          .isEqualTo("00000001" + "00000014" + "00000008" + "000000012a05f200");
    }
  }

  private PreparedStatement prepareOnServer(String sql) throws SQLException {
    PreparedStatement statement = connection.prepareStatement(sql);
    statement.unwrap(PGStatement.class).setPrepareThreshold(1);
    return statement;
  }

  private static void insertRow(PreparedStatement insert, String row) throws SQLException {
    insert.setObject(1, "{\"" + row + "\"}", Types.OTHER);
    assertThat(insert.executeUpdate()).isOne();
  }

  private static String readBytes(PreparedStatement select) throws SQLException {
    try (ResultSet rows = select.executeQuery()) {
      rows.next();
      return HexFormat.of().formatHex(rows.getBytes(1));
    }
  }
}
