package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.postgresql.util.PGobject;

/** Parameter types and schema changes, as pgjdbc meets them. The answers are PostgreSQL 15's. */
class PreparedStatementTest extends ClusterTestBase {
  /** pgjdbc names a statement and uses the binary format from its fifth execution. */
  private static final int EXECUTION_COUNT = 7;

  @Test
  void keepsTheTypeOfARealParameter() throws SQLException {
    executeSql("CREATE TABLE rates (rate numeric)");
    assertResult("1.1", "INSERT INTO rates VALUES (?) RETURNING rate", 1.1f);
    assertResult("real", "SELECT pg_typeof(?)::text", 1.1f);
  }

  @Test
  void ignoresThePaddingOfACharParameter() throws SQLException {
    executeSql("CREATE TABLE codes (code char(4) PRIMARY KEY)", "INSERT INTO codes VALUES ('ab')");
    PGobject padded = createValue("bpchar", "ab ");
    assertResult("1", "SELECT count(*) FROM codes WHERE code = ?", padded);
    assertResult("ab|", "SELECT ? || '|'", padded);
    assertResult("character", "SELECT pg_typeof(?)::text", padded);
  }

  @Test
  void truncatesANameParameter() throws SQLException {
    assertResult("63", "SELECT length(?)", createValue("name", "x".repeat(70)));
  }

  @Test
  void infersAPartialIndexFromTheValueOfAParameter() throws SQLException {
    executeSql(
        "CREATE TABLE holds (id int, state int)",
        "CREATE UNIQUE INDEX ON holds (id) WHERE state = 1");
    try (PreparedStatement insert =
        connection.prepareStatement(
            "INSERT INTO holds VALUES (1, 1) ON CONFLICT (id) WHERE state = ? DO NOTHING")) {
      insert.setInt(1, 1);
      for (int execution = 0; execution < EXECUTION_COUNT; execution++) {
        assertThat(insert.executeUpdate()).isEqualTo(execution == 0 ? 1 : 0);
      }
      insert.setInt(1, 2);
      assertThatThrownBy(insert::executeUpdate).hasFieldOrPropertyWithValue("SQLState", "42P10");
    }
  }

  @Test
  void recoversAfterAColumnIsAdded() throws SQLException {
    executeSql("CREATE TABLE cards (id int PRIMARY KEY)");
    assertColumnCount(1);
    try (Connection migration = cluster.connect(3)) {
      TestCluster.executeSql(migration, "ALTER TABLE cards ADD COLUMN holder text");
    }
    assertColumnCount(2);
  }

  private void assertColumnCount(int expected) throws SQLException {
    for (int execution = 0; execution < EXECUTION_COUNT; execution++) {
      try (PreparedStatement query = connection.prepareStatement("SELECT * FROM cards")) {
        assertThat(query.executeQuery().getMetaData().getColumnCount()).isEqualTo(expected);
      }
    }
  }

  private void assertResult(String expected, String sql, Object parameter) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      statement.setObject(1, parameter);
      for (int execution = 0; execution < EXECUTION_COUNT; execution++) {
        ResultSet result = statement.executeQuery();
        assertThat(result.next()).isTrue();
        assertThat(result.getString(1)).as(sql).isEqualTo(expected);
      }
    }
  }

  private static PGobject createValue(String typeName, String text) throws SQLException {
    PGobject value = new PGobject();
    value.setType(typeName);
    value.setValue(text);
    return value;
  }
}
