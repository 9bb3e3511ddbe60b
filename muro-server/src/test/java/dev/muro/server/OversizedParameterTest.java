package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.testing.ExpectedFailure;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** A parameter that does not fit the column to which it is assigned. */
class OversizedParameterTest extends ClusterTestBase {
  @Test
  @ExpectedFailure(bug = "unused-oversized-parameter", message = "to raise a throwable")
  void updateWithoutRowsRejectsTheParameter() throws SQLException {
    executeSql("CREATE TABLE codes (id int PRIMARY KEY, code varchar(2))");
    try (PreparedStatement update =
        connection.prepareStatement("UPDATE codes SET code = ? WHERE id = 1")) {
      update.setString(1, "abc");
      assertThatThrownBy(update::executeUpdate).hasFieldOrPropertyWithValue("SQLState", "22001");
    }
  }
}
