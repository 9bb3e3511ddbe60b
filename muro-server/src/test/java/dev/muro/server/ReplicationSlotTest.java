package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import org.assertj.core.api.ThrowableAssert;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Slots and exported snapshots as their clients see them, at different nodes. */
@Timeout(120)
class ReplicationSlotTest extends ClusterTestBase {
  private static final String CREATION =
      "SELECT pg_create_logical_replication_slot('s', 'pgoutput')";

  @BeforeEach
  void createPublication() throws SQLException {
    executeSql(
        "DROP PUBLICATION IF EXISTS p",
        "DROP TABLE IF EXISTS t",
        "CREATE TABLE t (id int PRIMARY KEY)",
        "CREATE PUBLICATION p FOR TABLE t");
  }

  @AfterEach
  void dropSlots() throws SQLException {
    try (Connection replication = cluster.connectWithOptions(0, PgOutputReader.OPTIONS)) {
      for (String name : executeSql("SELECT slot_name FROM pg_replication_slots")) {
        TestCluster.executeSql(replication, "DROP_REPLICATION_SLOT " + name + " WAIT");
      }
    }
  }

  private static PgOutputReader openReader(int nodeIndex, String lsn) throws SQLException {
    return new PgOutputReader(
        cluster.connectWithOptions(nodeIndex, PgOutputReader.OPTIONS), "s", lsn);
  }

  private static void assertFailure(String expectedState, ThrowableAssert.ThrowingCallable action) {
    assertThatThrownBy(action)
        .isInstanceOfSatisfying(
            SQLException.class,
            e -> assertThat(e.getSQLState()).as(e.getMessage()).isEqualTo(expectedState));
  }

  private static void assertNextInsertion(PgOutputReader reader, int id) throws SQLException {
    assertThat(reader.readTransaction()).singleElement().asString().endsWith("N[" + id + "]");
  }

  @Test
  void consumerResumesAtAnotherNodeAfterItsPosition() throws Exception {
    executeSql(CREATION);
    for (int id = 1; id <= 4; id++) {
      executeSql("INSERT INTO t VALUES (" + id + ")");
    }
    String secondLsn;
    try (PgOutputReader reader = openReader(0, "0/0")) {
      assertNextInsertion(reader, 1);
      reader.confirmTransactions();
      assertNextInsertion(reader, 2);
      secondLsn = reader.getLsn();
      assertFailure("55006", () -> openReader(1, "0/0"));
      assertSqlState("55006", "SELECT pg_drop_replication_slot('s')");
      assertThat(
              executeSql(
                  "SELECT active, state FROM pg_replication_slots JOIN pg_stat_replication ON pid = active_pid"))
          .containsExactly("t|streaming");
      reader.endStream();
    }
    try (PgOutputReader reader = openReader(1, "0/0")) {
      assertNextInsertion(reader, 2);
      reader.endStream();
    }
    try (PgOutputReader reader = openReader(2, secondLsn)) {
      assertNextInsertion(reader, 3);
      reader.endStream();
    }
    assertFailure("55000", () -> openReader(2, "7FFFFFFF/0"));
    assertSqlState("55000", "SELECT pg_replication_slot_advance('s', '0/1')");
    executeSql(
        "SELECT * FROM pg_replication_slot_advance('s', pg_current_wal_lsn())",
        "INSERT INTO t VALUES (5)");
    try (PgOutputReader reader = openReader(3, "0/0")) {
      assertNextInsertion(reader, 5);
    }
  }

  @Test
  void invalidRequestsFail() throws SQLException {
    executeSql(CREATION);
    assertSqlState("42710", CREATION);
    assertSqlState("42602", CREATION.replace("'s'", "'A-b'"));
    assertSqlState("0A000", CREATION.replace("pgoutput", "wal2json"));
    assertSqlState("42704", "SELECT pg_drop_replication_slot('missing')");
    assertSqlState("22P02", "SELECT pg_replication_slot_advance('s', 'x')");
    assertSqlState("42601", "IDENTIFY_SYSTEM");
    assertFailure(
        "0A000",
        () -> cluster.connectWithOptions(0, PgOutputReader.OPTIONS.replace("database", "true")));
    executeSql(
        "DROP PUBLICATION p", "SELECT pg_replication_slot_advance('s', pg_current_wal_lsn())");
    try (PgOutputReader reader = openReader(0, "0/0")) {
      assertFailure("42704", reader::readTransaction);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SLOT; DROP PUBLICATION p; INSERT INTO t VALUES (1); CREATE PUBLICATION p FOR TABLE t",
        "ALTER PUBLICATION p RENAME TO q; SLOT; INSERT INTO t VALUES (1); ALTER PUBLICATION q RENAME TO p"
      })
  void streamFailsWhereItsPublicationIsMissing(String script) throws SQLException {
    executeSql(script.replace("SLOT", CREATION).split(";", -1));
    executeSql("INSERT INTO t VALUES (2)");
    try (PgOutputReader reader = openReader(0, "0/0")) {
      assertFailure("42704", reader::readTransaction);
    }
  }

  @Test
  void publicationMayBeNewerThanTheSlot() throws SQLException {
    executeSql(
        "DROP PUBLICATION p",
        CREATION,
        "INSERT INTO t VALUES (1)",
        "CREATE PUBLICATION p FOR TABLE t",
        "INSERT INTO t VALUES (2)");
    try (PgOutputReader reader = openReader(0, "0/0")) {
      assertNextInsertion(reader, 2);
    }
  }

  @Test
  void temporarySlotEndsWithItsSession() throws Exception {
    try (Connection owner = cluster.connect(0)) {
      TestCluster.executeSql(owner, CREATION.replace(")", ", true)"));
      assertThat(executeSql("SELECT temporary, active FROM pg_replication_slots"))
          .containsExactly("t|t");
      assertFailure("55006", () -> openReader(1, "0/0"));
    }
    awaitRow("SELECT 1 WHERE NOT EXISTS (SELECT FROM pg_replication_slots)");
  }

  @Test
  void revocationEndsTheStream() throws Exception {
    executeSql(CREATION, "CREATE ROLE consumer LOGIN PASSWORD 'secret'", "SET ROLE consumer");
    assertSqlState("42501", "SELECT pg_drop_replication_slot('s')");
    String url =
        "jdbc:postgresql://127.0.0.1:%d/muro?%s"
            .formatted(cluster.getSqlPort(1), PgOutputReader.OPTIONS);
    assertFailure("42501", () -> DriverManager.getConnection(url, "consumer", "secret"));
    executeSql("RESET ROLE", "ALTER ROLE consumer REPLICATION", "INSERT INTO t VALUES (1)");
    try (PgOutputReader reader =
        new PgOutputReader(DriverManager.getConnection(url, "consumer", "secret"), "s", "0/0")) {
      assertNextInsertion(reader, 1);
      executeSql("ALTER ROLE consumer NOREPLICATION", "INSERT INTO t VALUES (2)");
      assertFailure("42501", reader::readTransaction);
    }
  }

  @Test
  void snapshotOfASlotEndsWhereItsStreamBegins() throws Exception {
    executeSql("INSERT INTO t VALUES (1)");
    try (Connection replication = cluster.connectWithOptions(0, PgOutputReader.OPTIONS);
        Connection importer = cluster.connect(1)) {
      String snapshotId =
          TestCluster.executeSql(replication, "CREATE_REPLICATION_SLOT s LOGICAL pgoutput")
              .getFirst()
              .split("\\|", -1)[2];
      executeSql("INSERT INTO t VALUES (2)", "TRUNCATE t", "ALTER TABLE t ADD b int");
      String importing = "SET TRANSACTION SNAPSHOT '" + snapshotId + "'";
      TestCluster.executeSql(importer, "BEGIN ISOLATION LEVEL REPEATABLE READ", importing);
      TestCluster.executeSql(replication, "IDENTIFY_SYSTEM");
      executeSql("DROP TABLE t");
      assertThat(TestCluster.executeSql(importer, "SELECT * FROM t")).containsExactly("1");
      assertFailure("25001", () -> TestCluster.executeSql(importer, importing));
      TestCluster.executeSql(importer, "ROLLBACK", "BEGIN");
      assertFailure("22023", () -> TestCluster.executeSql(importer, importing));
    }
    try (PgOutputReader reader = openReader(2, "0/0")) {
      assertNextInsertion(reader, 2);
      assertThat(reader.readTransaction()).singleElement().asString().startsWith("T public.t");
    }
  }

  @Test
  void importedSnapshotIsReadOnlyAndEndsWithItsExporter() throws Exception {
    String snapshotId = executeSql("BEGIN", "SELECT pg_export_snapshot()").getFirst();
    String importing = "BEGIN; SET TRANSACTION SNAPSHOT '" + snapshotId + "'";
    try (Connection other = cluster.connect(0)) {
      TestCluster.executeSql(other, "INSERT INTO t VALUES (1)", importing);
      assertThat(TestCluster.executeSql(other, "SELECT count(*) FROM t")).containsExactly("0");
      assertFailure("25006", () -> TestCluster.executeSql(other, "DELETE FROM t"));
      assertThat(executeSql("SELECT count(*) FROM t")).containsExactly("0");
      executeSql("COMMIT");
      assertFailure("22023", () -> TestCluster.executeSql(other, "ROLLBACK", importing));
    }
    executeSql("BEGIN", "INSERT INTO t VALUES (2)");
    assertSqlState("25001", "SELECT pg_export_snapshot()");
    executeSql("ROLLBACK");
  }

  @Test
  void clientProgramsWork(@TempDir Path directory) throws Exception {
    PostgresPrograms programs = new PostgresPrograms(directory);
    int port = cluster.getSqlPort(0);
    programs.runProgram(
        "pg_recvlogical", port, "", "-dmuro", "--slot=s", "--create-slot", "--plugin=pgoutput");
    String lsn =
        executeSql("INSERT INTO t VALUES (4711)", "SELECT pg_current_wal_lsn()").getFirst();
    assertThat(
            programs.runProgram(
                "pg_recvlogical",
                port,
                "",
                "-dmuro",
                "--slot=s",
                "--start",
                "--no-loop",
                "--file=-",
                "--endpos=" + lsn,
                "--option=proto_version=1",
                "--option=publication_names=p"))
        .contains("4711");
    String dump = directory.resolve("dump").toString();
    programs.runProgram("pg_dump", port, "", "--jobs=4", "--format=directory", "--file=" + dump);
    assertThat(programs.runProgram("pg_restore", port, "", "--file=-", dump)).contains("4711");
  }
}
