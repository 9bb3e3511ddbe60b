package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** Bound statements that sessions share or keep follow the search path of each execution. */
class SearchPathTest extends ClusterTestBase {
  @Test
  void sessionsWithDifferentPathsShareNoBoundStatement() throws SQLException {
    executeSql("CREATE FUNCTION lower(text) RETURNS text RETURN 'own'");
    try (Connection other = cluster.connect(0);
        Connection third = cluster.connect(0);
        PreparedStatement statement = other.prepareStatement("SELECT lower('A')")) {
      // The driver keeps a named statement from the fifth execution on.
      for (int round = 0; round < 12; round++) {
        boolean isUserFirst = round % 2 == 0;
        TestCluster.executeSql(
            other, "SET search_path = public" + (isUserFirst ? ", pg_catalog" : ""));
        try (ResultSet rows = statement.executeQuery()) {
          assertThat(rows.next()).isTrue();
          assertThat(rows.getString(1)).isEqualTo(isUserFirst ? "own" : "a");
        }
        assertThat(TestCluster.executeSql(third, "SELECT lower('A')")).containsExactly("a");
      }
    }
  }

  @Test
  void rollbackToSavepointRestoresThePathOfATransactionWithItsOwnCatalog() throws SQLException {
    executeSql(
        "BEGIN",
        "CREATE TABLE drafts (id int)",
        "INSERT INTO drafts VALUES (1)",
        "SAVEPOINT attempt",
        "SET LOCAL search_path = ''",
        "DROP TABLE IF EXISTS drafts");
    assertThat(executeSql("TABLE public.drafts")).containsExactly("1");
    assertSqlState("42P01", "TABLE drafts");
    assertThat(executeSql("ROLLBACK TO attempt", "TABLE drafts")).containsExactly("1");
  }

  @Test
  void readAtAnotherSiteFollowsTheSessionsPath() throws SQLException {
    String query =
        "SELECT o.id || ' ' || current_schemas(true)::text FROM pg_roles r JOIN pg_roles o ON o.id = r.parent WHERE r.id = 1";
    executeSql(
        "CREATE TABLE pg_roles (id int PRIMARY KEY, parent int)",
        "INSERT INTO public.pg_roles VALUES (1, 2), (2, NULL)",
        "CALL muro.place_rows('pg_roles', NULL, NULL, 's2', 's0,s1,s2')",
        "SET search_path = public, pg_catalog");
    assertThat(executeSql(query)).containsExactly("2 {public,pg_catalog}");
    executeSql("RESET search_path");
    assertSqlState("42703", query);
  }
}
