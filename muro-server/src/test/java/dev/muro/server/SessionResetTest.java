package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a pool's reset leaves to the connection's next client. */
class SessionResetTest extends WireTestBase {
  @Test
  void resetOfSessionAuthorizationResetsTheRole() throws Exception {
    executeSql("CREATE ROLE auditor", "SET ROLE auditor", "RESET SESSION AUTHORIZATION");

    assertThat(executeSql("SELECT current_user, current_setting('is_superuser')"))
        .containsExactly("muro|on");
  }

  @Test
  void onlyASuperuserLoginChangesTheSessionUser() throws Exception {
    executeSql(
        "CREATE ROLE clerk",
        "CREATE ROLE app LOGIN PASSWORD 'secret' IN ROLE clerk",
        "CREATE FUNCTION switch_user() RETURNS text SECURITY DEFINER RETURN set_config('session_authorization', 'muro', false)");
    try (Connection app =
        DriverManager.getConnection(
            "jdbc:postgresql://127.0.0.1:" + cluster.getSqlPort(3) + "/muro", "app", "secret")) {
      for (String sql :
          List.of(
              "SET SESSION AUTHORIZATION clerk",
              "SET session_authorization = muro",
              "SELECT switch_user()")) {
        assertThatThrownBy(() -> TestCluster.executeSql(app, sql))
            .isInstanceOfSatisfying(
                SQLException.class, error -> assertThat(error.getSQLState()).isEqualTo("42501"));
      }
    }
    executeSql("SET SESSION AUTHORIZATION clerk");
    assertSqlState("42501", "SELECT switch_user()");
    assertSqlState("42501", "SET ROLE muro");
    assertThat(executeSql("DISCARD ALL", "SELECT session_user, current_user"))
        .containsExactly("muro|muro");
  }

  @Test
  void laterErrorOfThePipelineDoesNotUndoDiscardAll() throws Exception {
    executeSql("CREATE ROLE teller");
    runBatch("CREATE TEMP TABLE notes (id int)", "SET ROLE teller", "SET app.customer_id = '17'");

    assertThat(runBatch("DISCARD ALL", "SELECT 1 / (random() * 0)::int"))
        .isEqualTo("tag(DISCARD ALL) error(22012) status(is_superuser=on) ready(I)");

    assertThat(
            runBatch(
                "SELECT current_user || current_setting('app.customer_id') || (to_regclass('notes') IS NULL)"))
        .contains("murotrue");
  }

  @Test
  void discardAllEndsTheReadOnlyDefaultWithinItsPipeline() throws Exception {
    runBatch("SET default_transaction_read_only = on");

    assertThat(runBatch("DISCARD ALL", "DELETE FROM wallets WHERE id = 1"))
        .isEqualTo(
            "tag(DISCARD ALL) tag(DELETE 1) status(default_transaction_read_only=off) ready(I)");
  }

  @Test
  void discardOfTemporaryTablesEndsWithItsTransaction() throws Exception {
    runBatch("CREATE TEMP TABLE notes AS SELECT 'kept' AS body");

    assertThat(client.runQuery("DISCARD TEMP; CREATE TEMP TABLE notes (id int); SELECT 1 / 0"))
        .contains("error(22012)");
    assertThat(runBatch("TABLE notes")).contains("kept");

    client.runQuery("DISCARD TEMP; CREATE TEMP TABLE notes AS SELECT 'replaced' AS body");
    assertThat(runBatch("TABLE notes")).contains("replaced").doesNotContain("kept");
  }
}
