package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.server.differential.SqlClient;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A row limit or an empty input never commits a part of what the client meant. */
class PartialInputTest extends ClusterTestBase {
  @Test
  void rowLimitDoesNotStopExecuteOrFetch() throws SQLException {
    executeSql(
        "CREATE TABLE payments (id int PRIMARY KEY)",
        "CREATE FUNCTION pay(id int) RETURNS int LANGUAGE sql AS 'INSERT INTO payments VALUES (id) RETURNING id'",
        "PREPARE pay_all AS SELECT pay(id) FROM generate_series(1, 5) id",
        "PREPARE divide AS SELECT 1 / (3 - id) FROM generate_series(1, 5) id",
        "DECLARE numbers CURSOR WITH HOLD FOR SELECT generate_series(1, 9)");
    try (Statement statement = connection.createStatement()) {
      statement.setMaxRows(1);
      statement.execute("EXECUTE pay_all");
      statement.execute("FETCH 3 FROM numbers");
      assertThatThrownBy(() -> statement.execute("EXECUTE divide"))
          .hasMessageContaining("division by zero");
    }
    assertThat(executeSql("SELECT count(*) FROM payments")).containsExactly("5");
    assertThat(executeSql("FETCH 1 FROM numbers")).containsExactly("4");
  }

  @ParameterizedTest
  @CsvSource({"csv, ''", "text, ''", "text, \\.<LF>", "csv, \ufeff"})
  void headerMatchRejectsAnEmptyInput(String format, String data) throws SQLException {
    executeSql("CREATE TABLE IF NOT EXISTS rates (currency text)");
    try (SqlClient client = cluster.connectClient(3)) {
      String copy = "COPY rates FROM STDIN (FORMAT " + format + ", HEADER %s) <<< %s";
      assertThat(client.runRequest(copy.formatted("match", data))).isEqualTo("error 22P04");
      assertThat(client.runRequest(copy.formatted("true", data))).isEqualTo("COPY 0");
      assertThat(client.runRequest(copy.formatted("match", "currency<LF>"))).isEqualTo("COPY 0");
    }
  }
}
