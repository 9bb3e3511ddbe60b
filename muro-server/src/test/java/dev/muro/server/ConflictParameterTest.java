package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.testing.ExpectedFailure;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** The choice of a partial index for ON CONFLICT by a condition with a parameter. */
class ConflictParameterTest extends ClusterTestBase {
  @Test
  @ExpectedFailure(bug = "conflict-target-spelling", message = "no unique or exclusion constraint")
  void infersAnIndexFromTheValueOfAParameter() throws SQLException {
    executeSql(
        "CREATE TABLE holds (id int, state int); CREATE UNIQUE INDEX ON holds (id) WHERE state = 1");
    try (PreparedStatement insert =
        connection.prepareStatement(
            "INSERT INTO holds VALUES (1, 1) ON CONFLICT (id) WHERE state = ? DO NOTHING")) {
      insert.setInt(1, 1);
      assertThat(insert.executeUpdate()).isOne();
    }
  }
}
