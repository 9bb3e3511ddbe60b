package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A denied statement or a failed COMMIT blocks no other schema change. */
@Timeout(180)
class CatalogLockReleaseTest extends ClusterTestBase {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE accounts",
        "TRUNCATE accounts",
        "ALTER TABLE accounts ADD note text",
        "CREATE TABLE accounts_copy (id int)",
        "CREATE TEMP TABLE accounts_copy AS TABLE accounts",
        "GRANT SELECT ON accounts TO guest",
        "CREATE ROLE accomplice",
        "DO $$ BEGIN DROP TABLE accounts; END $$"
      })
  void deniedChangeLeavesTheCatalogUnlocked(String change) throws SQLException {
    executeSql("CREATE ROLE guest; CREATE TABLE accounts (id int PRIMARY KEY)");
    try {
      executeSql("BEGIN; SET LOCAL ROLE guest; SAVEPOINT attempt");
      assertSqlState("42501", change);
      executeSql("ROLLBACK TO attempt");

      changeSchemaElsewhere();
    } finally {
      executeSql("ROLLBACK", "DROP TABLE accounts; DROP ROLE guest");
    }
  }

  @Test
  void failedCommitUnlocksTheCatalogAndIsAuditedAsRollback() throws Exception {
    executeSql("BEGIN");
    for (int index = 0; index < 9; index++) {
      executeSql("CREATE VIEW padding_%d AS SELECT '%s'".formatted(index, "x".repeat(4_000_000)));
    }

    assertSqlState("54000", "COMMIT");

    executeSql("CREATE SCHEMA after_failure");
    changeSchemaElsewhere();
    Path file = cluster.getDataDirectory(3).getAuditDirectory().resolve("audit-0.jsonl");
    while (!Files.readString(file).contains("after_failure")) {
      Thread.sleep(20);
    }
    List<String> events = new ArrayList<>();
    for (String line : Files.readAllLines(file)) {
      if (line.contains("after_failure")) {
        break;
      }
      events.add(new ObjectMapper().readTree(line).get("event").asText());
    }
    assertThat(events).endsWith("failure", "rollback");
  }

  private static void changeSchemaElsewhere() throws SQLException {
    try (Connection other = cluster.connect(0)) {
      TestCluster.executeSql(
          other, "SET statement_timeout = '20s'", "CREATE ROLE auditor; DROP ROLE auditor");
    }
  }
}
