package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.catalog.Catalog;
import dev.muro.server.differential.SqlClient;
import dev.muro.testing.ExpectedFailure;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Temporary and undone schema changes do not hold the catalog's lock, and stay serializable. */
@Timeout(120)
class UnlockedChangeTest extends ClusterTestBase {
  private static final String CREATE_REPORT =
      "CREATE TEMP TABLE report (id serial PRIMARY KEY, name text UNIQUE);"
          + "INSERT INTO report (name) VALUES ('a');";

  private static final String CREATE_CONSTRAINED =
      "BEGIN; SAVEPOINT s; CREATE TABLE %s (id int, CONSTRAINT muro_placement"
          + " CHECK ('min_copies=3 allowed_sites=s1,s2,s3'::text IS NOT NULL));";

  private static final String CREATE_LOANS_FUNCTION =
      "CREATE OR REPLACE FUNCTION create_loans() RETURNS int LANGUAGE plpgsql AS"
          + " 'BEGIN CREATE TABLE loans (id int); RETURN 1; END'";

  /** Has an open transaction while {@link #connection} changes the schema. */
  @AutoClose private SqlClient client;

  @BeforeAll
  static void createRole() throws SQLException {
    cluster.executeWhenAvailable(0, "CREATE ROLE guest; CREATE ROLE auditor");
  }

  @BeforeEach
  void createObjects() throws SQLException {
    client = cluster.connectClient(1);
    executeSql(
        "SET lock_timeout = '10s'",
        """
        DROP TABLE IF EXISTS accounts, uses, loans, cards CASCADE;
        CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 5);
        CREATE TABLE uses (id int PRIMARY KEY); CREATE TABLE cards (id int PRIMARY KEY);
        GRANT SELECT ON accounts TO guest; GRANT INSERT ON uses TO guest;
        CREATE OR REPLACE VIEW rates AS SELECT 5 AS rate;
        CREATE OR REPLACE FUNCTION get_rate() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 5; END'
        """);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        CREATE_REPORT,
        "DROP TABLE IF EXISTS report; CREATE TEMP TABLE report AS SELECT 'a' AS name FROM accounts",
        "DO $$ BEGIN " + CREATE_REPORT + " END $$",
        CREATE_REPORT
            + "CREATE INDEX ON report (id, name); ALTER TABLE report ADD code int DEFAULT 1;"
            + "ALTER TABLE report ALTER code TYPE text; COMMENT ON TABLE report IS 'x';"
            + "CREATE TEMP TABLE lines (id int NOT NULL REFERENCES report); TRUNCATE lines;"
            + "CREATE TYPE pg_temp.grade AS ENUM ('a'); CREATE TEMP VIEW names AS TABLE report;"
            + "CREATE FUNCTION pg_temp.get_one() RETURNS int RETURN 1",
        CREATE_REPORT
            + "SAVEPOINT s; CREATE TEMP TABLE undone (id int); ROLLBACK TO s;"
            + "CREATE TEMP TABLE dropped (id int) ON COMMIT DROP; INSERT INTO dropped VALUES (1)"
      })
  void temporaryChangesBlockNoMigration(String changes) throws SQLException {
    executeSql(CREATE_REPORT + "CREATE FUNCTION pg_temp.get_one() RETURNS int RETURN 1");
    runRequest("SET ROLE guest; BEGIN; INSERT INTO uses VALUES (1);" + changes);

    executeSql(
        "CREATE TABLE loans AS SELECT 7 AS id",
        "ALTER TABLE cards ADD holder text",
        "TRUNCATE cards",
        "DROP VIEW rates",
        "DROP TABLE report; DROP FUNCTION pg_temp.get_one",
        "REVOKE SELECT ON accounts FROM guest");

    assertThat(client.runRequest("SAVEPOINT r; TABLE accounts")).contains("error 42501");
    runRequest("ROLLBACK TO r; COMMIT");
    assertThat(runRequest("SELECT name FROM report")).contains("a");
    assertThat(executeSql("TABLE loans")).containsExactly("7");
    assertThat(executeSql("TABLE uses")).containsExactly("1");
    assertThat(executeSql("SELECT holder FROM cards")).isEmpty();
    assertThat(client.runRequest("TABLE accounts")).contains("error 42501");
  }

  @Test
  void failedOrEmptyChangeOfARoleWithoutGrantsBlocksNoMigration() throws SQLException {
    runRequest(
        "SET ROLE guest; BEGIN; DROP INDEX IF EXISTS absent;" + CREATE_REPORT + "SAVEPOINT s");
    assertThat(client.runRequest("ALTER TABLE report ADD name text")).contains("error 42701");

    executeSql("CREATE TABLE loans (id int)");

    runRequest("ROLLBACK TO s; COMMIT");
  }

  @Test
  void ownPasswordAndDefaultPrivilegesBlockNoMigration() throws SQLException {
    executeSql("CREATE USER clerk PASSWORD 'old' IN ROLE guest");
    runRequest("SET ROLE clerk; BEGIN; ALTER ROLE clerk PASSWORD 'new'");
    runRequest("ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO guest");

    executeSql("CREATE TABLE loans (id int)");

    runRequest("COMMIT");
    String url = "jdbc:postgresql://127.0.0.1:" + cluster.getSqlPort(2) + "/muro";
    DriverManager.getConnection(url, "clerk", "new").close();
    assertThat(executeSql("SELECT count(*) FROM pg_default_acl")).containsExactly("1");

    runRequest("BEGIN; ALTER ROLE clerk PASSWORD 'newer'; SAVEPOINT s");
    executeSql("REVOKE guest FROM clerk");
    assertThat(client.runRequest("TABLE accounts")).contains("error 42501");
    assertThat(client.runRequest("ROLLBACK TO s; COMMIT")).contains("error 40001");
  }

  @Test
  void reportKeepsTheCatalogOfItsSnapshot() throws SQLException {
    runRequest("BEGIN; CREATE TEMP TABLE report AS TABLE accounts");

    executeSql(
        "UPDATE accounts SET balance = 500; COMMENT ON TABLE accounts IS 'cents';"
            + "CREATE TABLE loans (id int)");

    assertThat(client.runRequest("SELECT balance FROM accounts")).contains("[5]");
    runRequest("CREATE TEMP TABLE totals AS TABLE report; COMMIT");
  }

  @Test
  void reportSeesNoDefinitionWithoutItsRows() throws SQLException {
    runRequest("BEGIN; CREATE TEMP TABLE report AS TABLE accounts");

    executeSql("UPDATE accounts SET balance = 500; COMMENT ON TABLE accounts IS 'cents'");

    assertThat(runRequest("SELECT obj_description('accounts'::regclass), balance FROM accounts"))
        .doesNotContain("cents");
  }

  @Test
  void lateTemporaryTableCombinesNoNewFunctionWithOldRows() throws SQLException {
    runRequest("BEGIN; TABLE accounts");

    executeSql(
        "BEGIN; UPDATE accounts SET balance = 1; CREATE OR REPLACE FUNCTION get_rate() RETURNS int"
            + " RETURN 25; COMMIT");

    assertThat(
            client.runRequest(
                "CREATE TEMP TABLE totals AS SELECT balance * get_rate() FROM accounts; COMMIT"))
        .contains("error 40001");
  }

  @ParameterizedTest
  @ValueSource(strings = {"COMMIT", "TABLE accounts; COMMIT", CREATE_REPORT + "COMMIT"})
  void errorOfANewerCatalogValidatesTheSnapshot(String end) throws SQLException {
    runRequest("BEGIN; TABLE accounts; SAVEPOINT s");

    executeSql("BEGIN; UPDATE accounts SET balance = 500; DROP TABLE cards; COMMIT");

    assertThat(client.runRequest("INSERT INTO cards VALUES (1)")).contains("error 42P01");
    assertThat(client.runRequest("ROLLBACK TO s;" + end)).contains("error 40001");
  }

  @Test
  void concurrentTemporaryTablesKeepTheirOwnRows() throws SQLException {
    runRequest("BEGIN;" + CREATE_REPORT + "SELECT FROM pg_class WHERE oid = 'report'::regclass");
    runRequest("SAVEPOINT s; DROP TABLE report");
    executeSql("BEGIN;" + CREATE_REPORT + "UPDATE report SET name = 'b'; COMMIT");

    runRequest("SELECT 1; ROLLBACK TO s; CREATE TABLE loans AS SELECT name FROM report; COMMIT");

    assertThat(executeSql("TABLE loans")).containsExactly("a");
    assertThat(executeSql("SELECT name FROM report")).containsExactly("b");
    assertThat(runRequest("SELECT name || '!' FROM report")).contains("a!");
  }

  @Test
  void routineOfAWriteOutlastsTheDropOfAnotherTemporaryTable() throws Exception {
    executeSql(
        CREATE_REPORT,
        "CREATE OR REPLACE FUNCTION count_rows() RETURNS int LANGUAGE plpgsql AS"
            + " $$ BEGIN PERFORM pg_advisory_xact_lock(1); CREATE TEMP TABLE t (); RETURN 1; END $$",
        "SELECT pg_advisory_lock(1)");
    CompletableFuture<String> response =
        CompletableFuture.supplyAsync(
            () -> client.runRequest("BEGIN; SELECT 1; INSERT INTO uses SELECT count_rows()"));
    awaitRow("SELECT 1 FROM pg_locks WHERE locktype = 'advisory' AND NOT granted");

    executeSql("DROP TABLE report", "SELECT pg_advisory_unlock(1)");

    assertThat(response.join()).doesNotContain("error ");
    runRequest("COMMIT");
  }

  /** A routine's dynamic statement has no dependencies, so only the catalogs show the conflict. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          SELECT 1 | CREATE TEMP VIEW names AS TABLE cards | DROP TABLE cards
          SELECT 1 | CREATE TEMP VIEW names AS TABLE cards | ALTER TABLE cards RENAME TO loans
          SELECT 1 | CREATE TEMP TABLE t (id oid DEFAULT 'cards'::regclass) | DROP TABLE cards
          SELECT 1 | CREATE TEMP TABLE t (id int DEFAULT get_rate()) | DROP FUNCTION get_rate
          CREATE SEQUENCE s | CREATE TEMP TABLE t (id int DEFAULT nextval('s')) | DROP SEQUENCE s
          CREATE TYPE e AS ENUM ('a') | CREATE TEMP TABLE t (id e[]) | DROP TYPE e
          CREATE DOMAIN d AS int | CREATE TEMP TABLE t (id d) | DROP DOMAIN d
          CREATE ROLE r | CREATE TEMP TABLE t (id int); GRANT ALL ON t TO r | DROP ROLE r
          SELECT 1 | CREATE TEMP TABLE t (id int); INSERT INTO cards VALUES (1) | TRUNCATE cards
          """)
  void removalOfWhatAnOpenChangeUsesFailsItsCommit(String setup, String change, String removal)
      throws SQLException {
    executeSql(setup);
    runRequest("SET test.change = $$" + change + "$$");
    runRequest("BEGIN; DO $$ BEGIN EXECUTE current_setting('test.change'); END $$");

    executeSql("BEGIN", removal, "COMMIT");

    assertThat(client.runRequest("COMMIT")).contains("error 40001");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SAVEPOINT s; CREATE TABLE undone AS TABLE accounts; TABLE undone; ROLLBACK TO s",
        CREATE_REPORT + "SAVEPOINT s; CREATE INDEX ON accounts (balance); ROLLBACK TO s",
        "DO $$ BEGIN CREATE TABLE undone (id int PRIMARY KEY); PERFORM FROM undone; RAISE 'no';"
            + " EXCEPTION WHEN raise_exception THEN NULL; END $$",
        "DO $$ BEGIN CREATE TABLE uses (); EXCEPTION WHEN duplicate_table THEN NULL; END $$"
      })
  void undoneChangeBlocksNoOther(String change) throws SQLException {
    runRequest("BEGIN; SELECT FROM accounts FOR UPDATE;" + change);

    executeSql("CREATE TABLE loans AS SELECT 7 AS id", "TRUNCATE cards");

    assertSqlState("55P03", "SELECT FROM accounts FOR UPDATE NOWAIT");
    runRequest("INSERT INTO uses VALUES (1); ALTER TABLE loans ADD rate int DEFAULT 2; COMMIT");
    assertThat(executeSql("SELECT id + rate FROM loans")).containsExactly("9");
    assertSqlState("42P01", "TABLE undone");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          ALTER TABLE accounts ADD balance int | ALTER TABLE accounts DROP balance
          CREATE TABLE cards (id int) | DROP TABLE cards
          CREATE TABLE IF NOT EXISTS cards (id int) | DROP TABLE cards
          DROP TABLE IF EXISTS loans | CREATE TABLE loans ()
          DROP TABLE loans | CREATE TABLE loans ()
          DROP FUNCTION get_rate | CREATE VIEW fees AS SELECT get_rate() FROM cards
          ALTER TABLE cards RENAME TO loans | CREATE TABLE loans ()
          DROP TABLE cards | CREATE VIEW fees AS TABLE cards
          ALTER TABLE accounts DROP balance | CREATE VIEW fees AS TABLE accounts
          DROP ROLE visitor | CREATE ROLE visitor
          GRANT SELECT ON cards TO auditor | DROP TABLE cards
          GRANT SELECT ON loans TO auditor | CREATE TABLE loans ()
          CREATE SCHEMA tenant | CREATE SCHEMA tenant
          CREATE TABLE branch.cards () | CREATE SCHEMA branch
          DROP FUNCTION get_fee | CREATE FUNCTION get_fee() RETURNS int RETURN 1
          DROP ROLE auditor | GRANT SELECT ON cards TO auditor
          CREATE TABLE t (); SELECT count(*) FROM pg_tables WHERE tablename = 'cards' | DROP TABLE cards
          CREATE TEMP TABLE t (); SELECT FROM pg_tables WHERE tablename = 'cards' | DROP TABLE cards
          CREATE TABLE t (); TABLE rates | CREATE OR REPLACE VIEW rates AS SELECT 6 AS rate
          CREATE TABLE t (); SELECT get_rate() | DROP FUNCTION get_rate
          CREATE TABLE t (); TABLE loans | CREATE TABLE loans ()
          """)
  void definitionsThatAnUndoneChangeHasShownAreValidated(String probe, String change)
      throws SQLException {
    client.runRequest("BEGIN; INSERT INTO uses VALUES (1); SAVEPOINT s;" + probe);
    runRequest("ROLLBACK TO s");

    executeSql("BEGIN", change, "COMMIT");

    assertThat(client.runRequest("COMMIT")).contains("error 40001");
  }

  @Test
  void undoneCheckOfADomainIsValidatedAgainstNewTables() throws SQLException {
    executeSql("CREATE DOMAIN fee AS int");

    definitionsThatAnUndoneChangeHasShownAreValidated(
        "ALTER DOMAIN fee ADD CHECK (VALUE < 3)", "CREATE TABLE loans AS SELECT 7::fee AS amount");
  }

  @Test
  void constrainedTableUnderASavepointReservesNoKeySpace() {
    runRequest(CREATE_CONSTRAINED.formatted("customers") + "COMMIT");

    assertThat(cluster.getNode(1).getCatalog().getTable("customers").id())
        .isLessThan(Catalog.FIRST_RESERVED_KEY_SPACE);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "INSERT INTO undone VALUES (1), (2); SELECT FROM undone FOR UPDATE;",
        "ALTER TABLE undone ADD PRIMARY KEY (id); INSERT INTO undone VALUES (1); TABLE undone;"
      })
  void undoneConstrainedTableBlocksNoOther(String use) throws SQLException {
    runRequest(CREATE_CONSTRAINED.formatted("undone") + use + "ROLLBACK TO s");

    executeSql("CREATE TABLE loans (id int PRIMARY KEY)", "INSERT INTO loans VALUES (1)");

    runRequest("CREATE TABLE later AS SELECT 2 AS id; DROP TABLE cards; COMMIT");
    assertThat(executeSql("TABLE loans UNION ALL TABLE later ORDER BY 1"))
        .containsExactly("1", "2");
    executeSql("DROP TABLE later");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DO $$ BEGIN CREATE TABLE loans (id int); END $$",
        "SELECT create_loans()",
        "INSERT INTO uses SELECT create_loans()",
        "SELECT count(get_rate()) FROM report; CREATE TABLE loans (id int)",
        "DO $$ DECLARE r record; BEGIN FOR r IN TABLE accounts LOOP PERFORM create_loans();"
            + " END LOOP; END $$; INSERT INTO cards VALUES (1)"
      })
  void routineChangesTheSchemaAfterAnUnrelatedChange(String change) throws SQLException {
    executeSql(CREATE_LOANS_FUNCTION, "CREATE FUNCTION pg_temp.get_one() RETURNS int RETURN 1");
    runRequest("BEGIN;" + CREATE_REPORT + "DO $$ BEGIN PERFORM FROM report; END $$");

    executeSql("ALTER TABLE cards ADD holder text", "DROP FUNCTION pg_temp.get_one");

    runRequest(change + "; COMMIT");
    assertThat(executeSql("TABLE loans")).isEmpty();
  }

  /** The plan is bound before the other change, and uses its first key after the routine's. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          INSERT INTO cards SELECT create_loans() | BEGIN; CREATE INDEX ON cards ((-id)); COMMIT
          PERFORM (SELECT 1 FROM cards WHERE id = n) FROM create_loans() n | TRUNCATE cards
          """)
  void runningPlanUsesNoKeyOfAChangedTable(String statement, String change) throws SQLException {
    executeSql(CREATE_LOANS_FUNCTION);
    runRequest("SET test.statement = 'DO $$ BEGIN " + statement + "; END $$'");
    runRequest("BEGIN; INSERT INTO uses VALUES (get_rate())");

    executeSql(change);

    assertThat(
            client.runRequest(
                "DO $$ BEGIN EXECUTE current_setting('test.statement'); END $$; COMMIT"))
        .contains("error 40001");
  }

  @Test
  @ExpectedFailure(bug = "temporary-commit-aborts-migration", message = "error 40001")
  void commitOfATemporaryTableAbortsNoMigrationThatWaitsForItsRow() throws Exception {
    runRequest("BEGIN;" + CREATE_REPORT + "SELECT FROM accounts FOR UPDATE");
    try (SqlClient migration = cluster.connectClient(2)) {
      migration.runRequest("BEGIN; CREATE TABLE loans (id int)");
      CompletableFuture<String> response =
          CompletableFuture.supplyAsync(
              () -> migration.runRequest("SELECT FROM accounts FOR UPDATE; COMMIT"));
      awaitRow("SELECT 1 FROM pg_locks WHERE NOT granted");

      assertThat(client.runRequest("COMMIT") + response.join()).doesNotContain("error ");
    }
  }

  /** Both new tables have the same key space, so the first must not run on after the deadlock. */
  @Test
  void deadlockedMigrationReadsNoRowOfTheOther() throws Exception {
    runRequest("BEGIN; SELECT FROM accounts FOR UPDATE");
    try (SqlClient migration = cluster.connectClient(2)) {
      migration.runRequest("BEGIN; CREATE TABLE drafts (id int PRIMARY KEY)");
      CompletableFuture<String> response =
          CompletableFuture.supplyAsync(
              () ->
                  migration.runRequest(
                      "DO $$ BEGIN PERFORM FROM accounts FOR UPDATE;"
                          + " PERFORM pg_advisory_lock(id) FROM drafts; END $$"));
      awaitRow("SELECT 1 FROM pg_locks WHERE NOT granted");

      runRequest("CREATE TABLE loans (id int PRIMARY KEY); INSERT INTO loans VALUES (77); COMMIT");

      assertThat(response.join()).contains("error 40001");
      assertThat(executeSql("SELECT 1 FROM pg_locks WHERE objid = 77")).isEmpty();
    }
  }

  /** The read of the foreign row would make the first attempt wait for the lock 78. */
  @Test
  void singleStatementThatLostTheCatalogLockReadsNoRowOfTheOther() throws Exception {
    executeSql("SELECT pg_advisory_lock(78)");
    try (SqlClient migration = cluster.connectClient(2)) {
      CompletableFuture<String> response =
          startBlockedRequest(
              migration,
              "DO $$ BEGIN CREATE TABLE own_drafts (id int PRIMARY KEY);"
                  + " PERFORM pg_advisory_xact_lock(7);"
                  + " PERFORM pg_advisory_lock(id) FROM own_drafts; END $$");

      runRequest("CREATE TABLE loans (id int PRIMARY KEY); INSERT INTO loans VALUES (78); COMMIT");

      while (!response.isDone()) {
        assertThat(executeSql("SELECT 1 FROM pg_locks WHERE objid = 78 AND NOT granted")).isEmpty();
      }
      assertThat(response.join()).doesNotContain("error ");
    } finally {
      executeSql("SELECT pg_advisory_unlock(78)");
    }
  }

  @Test
  void requestThatLostTheCatalogLockCommitsAtItsAllowedSites() throws Exception {
    String creation =
        "CREATE TABLE %s (id int PRIMARY KEY, CONSTRAINT muro_placement"
            + " CHECK ('min_copies=3 allowed_sites=%s'::text IS NOT NULL));";
    try (SqlClient migration = cluster.connectClient(2)) {
      CompletableFuture<String> response =
          startBlockedRequest(
              migration,
              creation.formatted("loans", "s1,s2,s3")
                  + "SELECT pg_advisory_xact_lock(7); INSERT INTO loans VALUES (1)");

      runRequest(creation.formatted("other", "s0,s1,s2") + "ROLLBACK");

      assertThat(response.join()).doesNotContain("error ");
      assertThat(executeSql("SELECT replica_sites FROM muro.fragments WHERE table_name = 'loans'"))
          .isNotEmpty()
          .allSatisfy(sites -> assertThat(sites).doesNotContain("s0"));
    }
  }

  @Test
  void requestThatLostTheCatalogLockMovesNoCommittedTable() throws Exception {
    String creation =
        "CREATE TABLE %s (id int PRIMARY KEY, CONSTRAINT muro_placement"
            + " CHECK ('min_copies=3 allowed_sites=%s'::text IS NOT NULL));";
    try (SqlClient migration = cluster.connectClient(2)) {
      CompletableFuture<String> response =
          startBlockedRequest(
              migration,
              "CREATE SCHEMA depot; SELECT pg_advisory_xact_lock(7);"
                  + creation.formatted("depot.parts", "s0,s1,s2"));

      runRequest(creation.formatted("vault", "s1,s2,s3") + "INSERT INTO vault VALUES (1); COMMIT");

      assertThat(response.join()).doesNotContain("error ");
      assertThat(executeSql("SELECT replica_sites FROM muro.fragments WHERE table_name = 'vault'"))
          .isNotEmpty()
          .allSatisfy(sites -> assertThat(sites).doesNotContain("s0"));
    }
  }

  /**
   * Returns once {@code sql} waits for the advisory lock 7 of an older transaction of the client.
   */
  private CompletableFuture<String> startBlockedRequest(SqlClient migration, String sql)
      throws Exception {
    runRequest("BEGIN; SELECT FROM accounts FOR UPDATE; SELECT pg_advisory_xact_lock(7)");
    CompletableFuture<String> response =
        CompletableFuture.supplyAsync(() -> migration.runRequest(sql));
    awaitRow("SELECT 1 FROM pg_locks WHERE objid = 7 AND NOT granted");
    return response;
  }

  private String runRequest(String sql) {
    String response = client.runRequest(sql);
    assertThat(response).as(sql).doesNotContain("error ");
    return response;
  }
}
