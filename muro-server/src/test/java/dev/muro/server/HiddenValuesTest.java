package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.server.differential.SqlClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No error, old snapshot or line of the audit log shows a value that its reader may not know. */
@Timeout(120)
class HiddenValuesTest extends ClusterTestBase {
  @Test
  void errorsOfCopyAndOfForeignKeysHideUnreadableValues() throws SQLException {
    executeSql(
        """
        CREATE ROLE importer;
        CREATE TABLE cards (id int PRIMARY KEY, credit int NOT NULL CHECK (credit > 0), pin text UNIQUE DEFAULT upper('pin-1'));
        CREATE TABLE payments (pin text REFERENCES cards (pin));
        INSERT INTO cards VALUES (1, 1); INSERT INTO payments VALUES ('PIN-1');
        GRANT SELECT (id), INSERT (id, credit), DELETE ON cards TO importer; GRANT SELECT ON payments TO importer""");
    try (SqlClient client = cluster.connectClient(2)) {
      client.runRequest("SET ROLE importer");
      for (String values : new String[] {"2,-1", "2,", "2,1"}) {
        assertThat(
                client.runRequest(
                    "COPY cards (id, credit) FROM STDIN (FORMAT csv) <<< " + values + "<LF>"))
            .startsWith("error 23")
            .doesNotContain("PIN-1");
      }
      assertThat(client.runRequest("DELETE FROM cards WHERE id = 1"))
          .startsWith("error 23503")
          .doesNotContain("PIN-1");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE secrets DROP pin",
        "ALTER TABLE secrets ALTER pin TYPE text USING 'masked'",
        "TRUNCATE secrets"
      })
  void laterGrantShowsNoRemovedValueToAnOldSnapshot(String removal) throws SQLException {
    executeSql(
        """
        DROP TABLE IF EXISTS secrets, rates; DROP ROLE IF EXISTS analyst; CREATE ROLE analyst;
        CREATE TABLE secrets (id int PRIMARY KEY, pin text); INSERT INTO secrets VALUES (1, 'pin-1');
        CREATE TABLE rates (id int PRIMARY KEY); GRANT SELECT ON rates TO analyst""");
    try (Connection reader = cluster.connect(2)) {
      TestCluster.executeSql(reader, "SET ROLE analyst", "BEGIN", "TABLE rates");
      executeSql(removal, "GRANT SELECT ON secrets TO analyst");
      assertThatThrownBy(() -> TestCluster.executeSql(reader, "TABLE secrets"))
          .hasMessageContaining("permission denied");
      assertThat(TestCluster.executeSql(reader, "ROLLBACK", "TABLE secrets"))
          .noneMatch(row -> row.contains("pin-1"));
    }
  }

  @Test
  void auditLogHasDenialsButNoNestedPassword() throws Exception {
    try (SqlClient client = cluster.connectClient(2)) {
      for (String request :
          new String[] {
            "DO $$ BEGIN CREATE ROLE first_app PASSWORD 'hunter2'; END $$",
            "CREATE PROCEDURE add_app() LANGUAGE plpgsql AS $$ BEGIN CREATE ROLE second_app PASSWORD 'hunter2'; END $$",
            "CREATE FUNCTION run_sql(command text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE command; END $$",
            "SELECT run_sql('ALTER ROLE first_app PASSWORD ''hunter2'' ')",
            "CREATE TABLE ledger (id int); SET SESSION AUTHORIZATION first_app"
          }) {
        assertThat(client.runRequest(request)).doesNotContain("error");
      }
      assertThat(client.runRequest("COPY ledger FROM STDIN <<< 1<LF>")).startsWith("error 42501");
      assertThat(client.runRequest("SET ROLE muro")).startsWith("error 42501");
      client.runRequest("RESET SESSION AUTHORIZATION; CREATE ROLE last_event");
    }
    Path file = cluster.getDataDirectory(2).getAuditDirectory().resolve("audit-0.jsonl");
    while (!Files.readString(file).contains("last_event")) {
      Thread.sleep(20);
    }
    assertThat(Files.readString(file))
        .doesNotContain("hunter2")
        .contains(
            "create role first_app password ?",
            "create role second_app password ?",
            "permission denied to set role")
        .containsOnlyOnce("permission denied for table ledger");
  }
}
