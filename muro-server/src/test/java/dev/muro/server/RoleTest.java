package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.muro.net.operator.OperatorSession;
import dev.muro.server.membership.ClusterJoin;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Logins, the reach of REVOKE, what other roles' data shows in views and errors, and the audit log.
 */
@Timeout(120)
class RoleTest extends ClusterTestBase {
  private static Connection logIn(String user, String password) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:" + cluster.getSqlPort(2) + "/muro?prepareThreshold=1",
        user,
        password);
  }

  private static void assertFailure(String expectedState, ThrowingCallable action) {
    assertThatThrownBy(action)
        .isInstanceOfSatisfying(
            SQLException.class,
            e -> assertThat(e.getSQLState()).as(e.getMessage()).isEqualTo(expectedState));
  }

  private static void assertDenied(Connection session, String sql) {
    assertFailure("42501", () -> TestCluster.executeSql(session, sql));
  }

  @Test
  void filesOfANodeOpenNoOtherNode() throws Exception {
    NodeConfig removed = cluster.createConfig(0);
    OperatorSession session = new OperatorSession(removed.mapAddresses(), removed.password());

    for (String secret :
        List.of(removed.password(), PasswordVerifier.deriveLocalPassword(removed))) {
      assertFailure("28P01", () -> logIn(removed.user(), secret));
    }
    assertThatThrownBy(() -> ClusterJoin.createToken(session, "s0"))
        .hasMessageContaining("needs the cluster's password");
    logIn(removed.user(), PasswordVerifier.deriveLocalPassword(cluster.createConfig(2))).close();
  }

  @Test
  void onlyASuperuserRanksRoles() throws SQLException {
    executeSql("CREATE USER analyst PASSWORD 'x'; ALTER ROLE analyst SET muro.priority = 'Low'");
    String query =
        "SELECT current_setting('muro.priority'), rolconfig FROM pg_roles WHERE rolname = 'analyst'";
    try (Connection session = logIn("analyst", "x")) {
      assertThat(TestCluster.executeSql(session, "ALTER ROLE analyst PASSWORD 'y'", query))
          .containsExactly("low|{muro.priority=low}");
      assertDenied(session, "ALTER ROLE analyst SET muro.priority TO high");
      assertDenied(session, "ALTER ROLE analyst RESET ALL");
      assertFailure("55P02", () -> TestCluster.executeSql(session, "SET muro.priority = high"));
    }
    assertFailure("22023", () -> executeSql("ALTER ROLE analyst SET muro.priority = 'urgent'"));
    assertFailure("0A000", () -> executeSql("ALTER ROLE analyst SET lock_timeout = 5"));
    executeSql("ALTER ROLE analyst SET \"muro.priority\" TO 'high'");
    assertThat(executeSql("SELECT setconfig FROM pg_db_role_setting"))
        .containsExactly("{muro.priority=high}");
    executeSql("ALTER ROLE analyst RESET muro.priority");
    try (Connection session = logIn("analyst", "y")) {
      assertThat(TestCluster.executeSql(session, query + " AND rolconfig IS NULL"))
          .singleElement()
          .asString()
          .startsWith("normal|");
    }
  }

  @Test
  void loginNeedsAValidPasswordAndTheLoginAttribute() throws SQLException {
    executeSql(
        "CREATE USER clerk PASSWORD 'pässword'; CREATE ROLE team PASSWORD 'x'; CREATE USER expired PASSWORD 'x' VALID UNTIL '2020-01-01'; CREATE USER keyless");

    try (Connection session = logIn("clerk", "pässword")) {
      assertThat(
              TestCluster.executeSql(
                  session,
                  "ALTER ROLE clerk PASSWORD 'new'",
                  "SELECT session_user, current_setting('is_superuser')"))
          .containsExactly("clerk|off");
      assertDenied(session, "SET ROLE muro");
      assertDenied(session, "SELECT set_config('role', 'team', false)");
      assertFailure("55P02", () -> TestCluster.executeSql(session, "SET muro.role_id = 10"));
      assertDenied(session, "CALL muro.pause_allocator()");
      assertDenied(session, "TABLE muro.statements");
      assertDenied(session, "CREATE TABLE refused (id int)");
    }
    logIn("clerk", "new").close();
    for (String user : List.of("clerk", "expired", "keyless", "unknown")) {
      assertFailure("28P01", () -> logIn(user, "x"));
      assertFailure("28P01", () -> logIn(user, "secret"));
    }
    assertFailure("28000", () -> logIn("team", "x"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void revokeReachesPreparedStatementsAndOpenTransactionsAtOtherNodes(boolean autoCommit)
      throws SQLException {
    String name = "revoked_" + autoCommit;
    executeSql(
        "CREATE USER %1$s PASSWORD 'x'; CREATE TABLE %1$s (id int PRIMARY KEY); INSERT INTO %1$s VALUES (1); GRANT SELECT ON %1$s TO %1$s"
            .formatted(name));
    try (Connection session = logIn(name, "x");
        var query = session.prepareStatement("SELECT id FROM " + name + " WHERE id = ?")) {
      session.setAutoCommit(autoCommit);
      query.setInt(1, 1);
      for (int count = 0; count < 20; count++) {
        assertThat(query.executeQuery().next()).isTrue();
      }

      executeSql("REVOKE SELECT ON %1$s FROM %1$s".formatted(name));

      assertFailure("42501", query::executeQuery);
    }
  }

  @Test
  void grantsFollowRenamesAndRewritesButNotANewObjectOrRole() throws SQLException {
    executeSql(
        "CREATE USER follower PASSWORD 'x'; CREATE TABLE first (id int PRIMARY KEY, old int, shown int, secret int); GRANT SELECT (old, shown) ON first TO follower",
        "ALTER TABLE first RENAME TO second",
        "ALTER TABLE second DROP old",
        "ALTER TABLE second SET (column_groups = 'shown')",
        "ALTER TABLE second RENAME shown TO owner",
        "ALTER TABLE second RENAME owner TO renamed",
        "TRUNCATE second",
        "CREATE TABLE first (shown int)");
    try (Connection session = logIn("follower", "x")) {
      assertThat(TestCluster.executeSql(session, "SELECT count(renamed) FROM second"))
          .containsExactly("0");
      assertDenied(session, "SELECT secret FROM second");
      assertDenied(session, "TABLE first");

      executeSql(
          "DROP TABLE second; DROP ROLE follower; CREATE USER follower; GRANT SELECT ON first TO follower, PUBLIC");

      assertDenied(session, "TABLE first");
    }
  }

  /** Each %1$s is the name of the case's table and user. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          recreated | SELECT | DROP TABLE %1$s; CREATE TABLE %1$s (id int); GRANT SELECT ON %1$s TO %1$s | TABLE %1$s
          masked | GRANT SELECT ON %1$s TO %1$s | ALTER TABLE %1$s RENAME TO raw; REVOKE ALL ON raw FROM %1$s; CREATE VIEW %1$s AS SELECT id FROM raw; GRANT SELECT ON %1$s TO %1$s | TABLE %1$s
          replaced | CREATE VIEW v AS TABLE %1$s | CREATE OR REPLACE VIEW v AS SELECT id, 0 AS secret FROM %1$s; GRANT SELECT ON v TO %1$s | TABLE v
          redefined | CREATE FUNCTION f() RETURNS int STABLE SECURITY DEFINER LANGUAGE sql AS 'SELECT secret FROM %1$s'; REVOKE ALL ON FUNCTION f FROM PUBLIC | DROP FUNCTION f; CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT 0' | SELECT f()
          """)
  void openSnapshotGetsNoRightFromANewObjectOfTheSameName(
      String name, String setup, String change, String query) throws SQLException {
    try (Connection session = openSnapshot(name, setup)) {
      executeSql(change.formatted(name));
      assertDenied(session, query.formatted(name));
    }
  }

  @Test
  void openSnapshotKeepsItsRightToARenamedTable() throws SQLException {
    try (Connection session = openSnapshot("moved", "GRANT SELECT ON moved TO moved")) {
      executeSql("ALTER TABLE moved RENAME TO destination; TRUNCATE destination");
      assertThat(TestCluster.executeSql(session, "TABLE moved")).containsExactly("1|2");
    }
  }

  private Connection openSnapshot(String name, String setup) throws SQLException {
    executeSql(
        ("CREATE USER %1$s PASSWORD 'x'; CREATE TABLE %1$s (id int PRIMARY KEY, secret int); INSERT INTO %1$s VALUES (1, 2);"
                + setup)
            .formatted(name));
    Connection session = logIn(name, "x");
    TestCluster.executeSql(session, "BEGIN", "SELECT count(*) FROM pg_tables");
    return session;
  }

  @Test
  void ownerFillsItsOwnSerialColumnButClustersOnlyUnderAGrantedTable() throws SQLException {
    executeSql(
        "CREATE USER designer PASSWORD 'x'; GRANT CREATE ON SCHEMA public TO designer; CREATE TABLE parents (id serial PRIMARY KEY)");
    try (Connection session = logIn("designer", "x")) {
      assertThat(
              TestCluster.executeSql(
                  session,
                  "CREATE TABLE children (id int PRIMARY KEY); INSERT INTO children VALUES (7)",
                  "ALTER TABLE children ADD number serial",
                  "TABLE children"))
          .containsExactly("7|1");
      assertDenied(session, "ALTER TABLE children ADD other int DEFAULT nextval('parents_id_seq')");
      String recluster = "ALTER TABLE children SET (clustering_path = 'id REFERENCES parents')";
      assertDenied(session, recluster);
      executeSql("GRANT REFERENCES (id) ON parents TO designer");
      TestCluster.executeSql(session, "BEGIN", recluster, "COMMIT");
    }
  }

  @Test
  void errorsAndActivityHideOtherRolesValues() throws SQLException {
    executeSql(
        "CREATE USER writer PASSWORD 'x'; CREATE TABLE wages (name text, amount int CHECK (amount > 0)); INSERT INTO wages VALUES ('confidential', 1); GRANT UPDATE (amount) ON wages TO writer");
    String processId = executeSql("SELECT pg_backend_pid()").getFirst();
    try (Connection session = logIn("writer", "x")) {
      for (String sql :
          List.of(
              "UPDATE wages SET amount = 0",
              "DO $$ DECLARE text text; BEGIN UPDATE wages SET amount = 0; EXCEPTION WHEN OTHERS THEN GET STACKED DIAGNOSTICS text = PG_EXCEPTION_DETAIL; RAISE 'violates %', text; END $$")) {
        assertThatThrownBy(() -> TestCluster.executeSql(session, sql))
            .hasMessageContaining("violates")
            .hasMessageNotContaining("confidential");
      }
      assertThat(
              TestCluster.executeSql(
                  session, "SELECT query FROM pg_stat_activity WHERE pid = " + processId))
          .containsExactly("<insufficient privilege>");
      assertDenied(session, "SELECT pg_terminate_backend(" + processId + ")");
    }
  }

  @Test
  void domainCallsNoRoutineWhosePrivilegeNobodyChecks() throws SQLException {
    executeSql(
        "CREATE FUNCTION credit() RETURNS int LANGUAGE sql AS 'SELECT 1'; CREATE DOMAIN plain AS int");
    assertFailure("0A000", () -> executeSql("CREATE DOMAIN credited AS int DEFAULT credit()"));
    assertFailure("0A000", () -> executeSql("ALTER DOMAIN plain SET DEFAULT credit()"));
  }

  @Test
  void openTransactionFollowsNewOwnersAndMemberships() throws SQLException {
    executeSql(
        """
        CREATE ROLE old_owner; CREATE ROLE new_owner; CREATE ROLE north; CREATE ROLE agent IN ROLE north;
        CREATE TABLE offices (id int PRIMARY KEY); INSERT INTO offices VALUES (1); GRANT ALL ON offices TO agent;
        CREATE TABLE desks (office int REFERENCES offices ON DELETE CASCADE); INSERT INTO desks VALUES (1);
        ALTER TABLE desks OWNER TO old_owner; GRANT SELECT ON desks TO agent""");
    String inquiry =
        "SELECT pg_has_role('north', 'member'), has_table_privilege('desks', 'select') FROM offices";
    try (Connection session = cluster.connect(2);
        Connection writer = cluster.connect(2)) {
      TestCluster.executeSql(writer, "BEGIN", "TABLE offices");
      assertThat(TestCluster.executeSql(session, "SET ROLE agent", "BEGIN", inquiry))
          .containsExactly("t|t");
      executeSql(
          "ALTER TABLE desks OWNER TO new_owner; REVOKE north FROM agent; REVOKE ALL ON desks FROM agent");
      assertThat(TestCluster.executeSql(session, inquiry)).containsExactly("f|f");
      TestCluster.executeSql(writer, "DELETE FROM offices", "COMMIT");
    }
    assertThat(executeSql("TABLE desks")).isEmpty();
  }

  @Test
  void inquiriesAboutAnotherRoleFollowRevocationsInAnOpenTransaction() throws SQLException {
    executeSql(
        """
        CREATE ROLE bonus_readers; CREATE ROLE examiner IN ROLE bonus_readers; CREATE SCHEMA personnel;
        CREATE TABLE bonuses (id int PRIMARY KEY, amount int); CREATE SEQUENCE bonus_ids;
        CREATE FUNCTION get_rate() RETURNS int LANGUAGE sql AS 'SELECT 1'; REVOKE ALL ON FUNCTION get_rate FROM PUBLIC;
        GRANT SELECT ON bonuses, bonus_ids TO bonus_readers; GRANT USAGE ON SCHEMA personnel TO bonus_readers;
        GRANT EXECUTE ON FUNCTION get_rate TO bonus_readers; GRANT CREATE ON DATABASE muro TO bonus_readers;
        CREATE FUNCTION list_rights(name text) RETURNS text SECURITY DEFINER LANGUAGE sql AS $$
          SELECT concat(has_table_privilege(name, 'bonuses', 'select'), has_any_column_privilege(name, 'bonuses', 'select'),
            has_column_privilege(name, 'bonuses', 'amount', 'select'), has_sequence_privilege(name, 'bonus_ids', 'select'),
            has_schema_privilege(name, 'personnel', 'usage'), has_function_privilege(name, 'get_rate()', 'execute'),
            has_database_privilege(name, 'muro', 'create'), pg_has_role(name, 'bonus_readers', 'member'), count(*)) FROM bonuses $$""");
    String inquiry = "SELECT list_rights('examiner')";
    try (Connection caller = cluster.connect(2);
        Connection superuser = cluster.connect(2)) {
      assertThat(TestCluster.executeSql(caller, "SET ROLE examiner", "BEGIN READ ONLY", inquiry))
          .containsExactly("tttttttt0");
      assertThat(TestCluster.executeSql(superuser, "BEGIN", inquiry)).containsExactly("tttttttt0");
      executeSql("REVOKE bonus_readers FROM examiner");
      assertThat(TestCluster.executeSql(caller, inquiry)).containsExactly("ffffffff0");
      assertThat(TestCluster.executeSql(superuser, inquiry)).containsExactly("ffffffff0");
    }
  }

  @Test
  void auditLogHasEventsWithoutPasswords() throws Exception {
    try (Connection session = cluster.connect(2)) {
      TestCluster.executeSql(session, "CREATE USER audited PASSWORD 'hidden words'");
    }
    assertFailure("28P01", () -> logIn("audited\nforged", "x"));
    try (Connection session = logIn("audited", "hidden words")) {
      assertDenied(session, "CALL muro.start_scrub()");
    }

    Path file = cluster.getDataDirectory(2).getAuditDirectory().resolve("audit-0.jsonl");
    while (!Files.readString(file).contains("permission denied for muro.start_scrub")) {
      Thread.sleep(20);
    }
    assertThat(Files.readString(file)).doesNotContain("hidden words");
    List<String> events = new ArrayList<>();
    for (String line : Files.readAllLines(file)) {
      events.add(new ObjectMapper().readTree(line).get("event").asText());
    }
    assertThat(events)
        .containsSequence("statement", "commit", "login_failure", "login", "statement", "failure");
  }
}
