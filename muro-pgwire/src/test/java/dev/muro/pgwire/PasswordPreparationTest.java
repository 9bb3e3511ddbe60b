package dev.muro.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.catalog.access.ScramCredential;
import dev.muro.testpg.PostgresServer;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;

/** libpq derives a password's keys as PostgreSQL does, so this server must too. */
class PasswordPreparationTest {
  private static final List<String> PASSWORDS =
      List.of(
          "plain",
          "pa\u0308ssword",
          "\ufb01nance",
          "open\u00a0sesame",
          "zero\u200bwidth",
          "pass\u00adword",
          "\u00ad",
          "\u0645\u06cc\u200c\u062e\u0648\u0627\u0647\u0645",
          "\u0645\u00b2",
          "\u0645a\u00ad\u0645",
          "bank\u2764\ufe0f",
          "m\u00b2-rent-\u20b9",
          "\u1d2c\u00ad",
          "tab\t\u00b2",
          "\ud83d\ude00\u00b2");

  @Test
  void verifiersOfPostgresAcceptTheirPasswords() throws Exception {
    try (PostgresServer server = PostgresServer.start();
        Connection connection = server.connect();
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE ROLE teller");
      for (String password : PASSWORDS) {
        statement.execute("ALTER ROLE teller PASSWORD '" + password + "'");
        ResultSet result =
            statement.executeQuery("SELECT rolpassword FROM pg_authid WHERE rolname = 'teller'");
        assertThat(result.next()).isTrue();
        ScramCredential credential =
            ScramCredential.parseVerifier(result.getString(1)).orElseThrow();

        assertThat(credential.isValidPassword(password)).as(password).isTrue();
      }
    }
  }
}
