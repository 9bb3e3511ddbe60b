package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class CancelledMoveTest extends ClusterTestBase {
  @Test
  void moveThatCompletesAfterItsTimeoutReportsSuccess() throws SQLException {
    executeSql("CALL muro.pause_allocator()");
    String countMoves =
        "SELECT count(*) FROM muro.moves WHERE state = 'done' AND reason LIKE '%operator%'";
    int expectedCount = Integer.parseInt(executeSql(countMoves).getFirst());
    for (int timeoutMillis = 1; timeoutMillis <= 256; timeoutMillis *= 2) {
      try (Connection caller = cluster.connect(3)) {
        TestCluster.executeSql(
            caller,
            "SET statement_timeout = " + timeoutMillis,
            "CALL muro.move_group(2, 's" + timeoutMillis % 3 + "', 's0,s1,s2')");
        expectedCount++;
      } catch (SQLException error) {
        assertThat(error.getSQLState()).isEqualTo("57014");
      }
      assertThat(executeSql(countMoves)).containsExactly(Integer.toString(expectedCount));
    }
  }
}
