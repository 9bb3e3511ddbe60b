package dev.muro.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.testpg.WireClient;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** The first and the last message of a session. */
class SessionLifecycleTest extends ServerFixture {
  @Test
  void lastOfRepeatedStartupOptionsWins() throws SQLException {
    String url =
        "jdbc:postgresql://127.0.0.1:"
            + server.getAddress().getPort()
            + "/muro?options=-c+muro.max_staleness%3D5min+-c+muro.max_staleness%3D0";
    try (Connection connection = DriverManager.getConnection(url, USER, PASSWORD);
        ResultSet result = connection.createStatement().executeQuery("SHOW muro.max_staleness")) {
      assertThat(result.next()).isTrue();
      assertThat(result.getString(1)).isEqualTo("0");
    }
  }

  /** The commit finds the end of the stream before the session reads Terminate. */
  @Test
  void terminateGetsNoAnswer() throws Exception {
    for (int count = 0; count < 20; count++) {
      try (WireClient client = connectClient()) {
        client
            .addMessage('Q', "INSERT INTO items VALUES (" + count + ", 'a')")
            .addMessage('X')
            .shutdownOutput();
        assertThat(client.readResponses(2))
            .isIn("tag(INSERT 0 1) ready(I) closed", "error(08006) closed");
      }
    }
  }
}
