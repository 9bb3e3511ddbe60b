package dev.muro.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.muro.backup.repository.BackupLocation;
import dev.muro.backup.repository.BackupRepository;
import dev.muro.replica.GroupDescriptor;
import dev.muro.testpg.PostgresServer;
import java.io.File;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/**
 * No schema change stores a constrained table at s0. The allocator is paused, and corrects none.
 */
class PlacementConstraintTest extends ClusterTestBase {
  private static final String CUSTOMER_NAME = "Q7wZ-confidential-K3pX";
  private static final String STOP_OPTION = "--set=ON_ERROR_STOP=1";
  private static final String CHECK_QUERY =
      "SELECT conname FROM pg_constraint WHERE contype = 'c' AND conrelid <> 0";

  @BeforeEach
  void createConstrainedTables() throws SQLException {
    executeSql(
        "CALL muro.pause_allocator()",
        "CREATE TABLE customers (id int PRIMARY KEY, region int, name text)",
        "CREATE TABLE accounts (id int, customer_id int NOT NULL REFERENCES customers, PRIMARY KEY (customer_id, id))",
        "CALL muro.set_constraint('customers', 3, 's1,s2,s3')",
        "CALL muro.place_rows('customers', NULL, NULL, 's1', 's1,s2,s3')",
        "INSERT INTO customers VALUES (1, 1, 'first')",
        "INSERT INTO accounts VALUES (1, 1)");
  }

  @AfterEach
  void dropTablesAndConstraints() throws SQLException {
    executeSql("DROP TABLE IF EXISTS customers, clients, accounts, cards, markers");
    for (String tableName : executeSql("SELECT table_name FROM muro.placement_constraints")) {
      executeSql("CALL muro.drop_constraint('" + tableName + "')");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE INDEX ON customers (name)",
        "BEGIN; CREATE INDEX ON accounts (id); SELECT 1; COMMIT",
        "ALTER TABLE customers SET (clustering_path = 'region')",
        "TRUNCATE customers CASCADE",
        "CREATE TABLE cards (id int PRIMARY KEY, customer_id int NOT NULL REFERENCES customers)",
        "CREATE TABLE cards (id serial PRIMARY KEY, customer_id int NOT NULL REFERENCES customers)",
        "ALTER TABLE customers ADD number bigint GENERATED ALWAYS AS IDENTITY",
        "ALTER TABLE accounts SET (clustering_path = 'id')|TRUNCATE accounts",
        "ALTER TABLE customers RENAME TO clients|TRUNCATE clients CASCADE",
        "BEGIN; ALTER TABLE customers RENAME TO clients; TRUNCATE clients CASCADE; COMMIT",
        "CALL muro.set_constraint('accounts', 3)|TRUNCATE accounts"
      })
  void newKeySpacesStartAtAllowedSites(String statements) throws SQLException {
    executeSql(statements.split("\\|"));

    assertThat(listReplicaSites()).containsExactly("s1,s2,s3");
  }

  @Test
  void bulkLoadWritesOnlyToAllowedSites() throws Exception {
    executeSql("BEGIN", "TRUNCATE customers CASCADE");
    connection
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyIn("COPY customers FROM STDIN", new StringReader("2\t1\tsecond\n"));
    executeSql("COMMIT");

    assertThat(listReplicaSites()).containsExactly("s1,s2,s3");
    assertThat(executeSql("SELECT name FROM customers")).containsExactly("second");
  }

  @Test
  void constraintFollowsACommittedRename() throws SQLException {
    String query = "SELECT * FROM muro.placement_constraints";
    String rename = "ALTER TABLE customers RENAME TO clients";

    assertThat(executeSql("BEGIN", rename, "ROLLBACK", query))
        .containsExactly("customers|3|s1,s2,s3");
    assertThat(executeSql(rename, query)).containsExactly("clients|3|s1,s2,s3");
  }

  @Test
  void constraintThatContradictsAnAncestorsIsRefused() {
    assertSqlState("22023", "CALL muro.set_constraint('accounts', 3, 's0,s1,s2')");
    assertSqlState("22023", "CALL muro.set_constraint('accounts', 4)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "place_rows('customers', '1', '2', 's1', 's0,s1,s2')",
        "place_rows('accounts', NULL, NULL, 's0', 's0,s1,s2,s3')",
        "move_group(%1$s, 's1', 's0,s1,s2,s3', 's0')",
        "merge_groups(%2$s, %1$s)"
      })
  void forcedMoveToAForbiddenSiteIsRefused(String call) throws SQLException {
    String groupId = executeSql("SELECT group_id FROM muro.fragments").getFirst();

    assertSqlState(
        "22023",
        "CALL muro." + call.formatted(groupId, GroupDescriptor.INITIAL_USER_GROUP.value()));

    assertThat(listReplicaSites()).containsExactly("s1,s2,s3");
  }

  @Test
  void forcedMoveObeysTheConstraintOfADescendant() throws SQLException {
    String move = "CALL muro.place_rows('customers', NULL, NULL, 's1', 's0,s1,s2')";
    executeSql(
        "CALL muro.drop_constraint('customers')",
        "CALL muro.set_constraint('accounts', 3, 's1,s2,s3')");
    assertSqlState("22023", move);
    executeSql("CALL muro.set_constraint('accounts', 4)");
    assertSqlState("22023", move);

    executeSql("CALL muro.drop_constraint('accounts')", move);

    assertThat(listReplicaSites()).containsExactly("s0,s1,s2");
  }

  @Test
  void forcedMoveOfAnOwnedSequenceIsRefused() throws SQLException {
    executeSql("CREATE SEQUENCE numbers OWNED BY customers.id");

    assertSqlState("22023", "CALL muro.place_rows('numbers', NULL, NULL, 's0', 's0,s1,s2')");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DROP TABLE customers, accounts", "TRUNCATE customers CASCADE"})
  void retainedRowsKeepTheirConstraintUntilTheyAreCleared(String removal) throws Exception {
    String move =
        "CALL muro.move_group(%s, 's1', 's0,s1,s2')"
            .formatted(executeSql("SELECT group_id FROM muro.fragments").getFirst());
    try (Connection reader = cluster.connect(1)) {
      TestCluster.executeSql(reader, "BEGIN READ ONLY", "SELECT name FROM customers");
      executeSql(removal, "CALL muro.drop_constraint('customers')");

      assertSqlState("22023", move);
    }

    while (catchThrowable(() -> executeSql(move)) instanceof SQLException refusal) {
      assertThat(refusal.getSQLState()).isEqualTo("22023");
      Thread.sleep(50);
    }
  }

  @Test
  void batchStoresNoRowAtAForbiddenSite() throws Exception {
    executeSql(
        "CREATE TABLE markers (text text)",
        "UPDATE customers SET name = '%s'".formatted(CUSTOMER_NAME),
        "CALL muro.run_batch('names', 'SELECT id, name FROM customers', 'UPDATE customers SET region = 2 FROM unnest($1, $2) due (id, name) WHERE customers.id = due.id')");

    assertThat(executeSql("SELECT region FROM customers")).containsExactly("2");
    assertFirstSiteLacksCustomerName(cluster);
  }

  @Test
  void failedJobStoresNoValueAtAForbiddenSite() throws Exception {
    executeSql(
        "CREATE TABLE markers (text text)",
        "INSERT INTO customers VALUES (2, 1, '%1$s'), (3, 1, '%1$s')".formatted(CUSTOMER_NAME));

    assertSqlState("23505", "CREATE UNIQUE INDEX ON customers (name)");
    assertSqlState(
        "22P02",
        "CALL muro.run_batch('casts', 'SELECT name FROM customers WHERE id = 2', 'SELECT name::int FROM unnest($1) name')");
    executeSql(
        "CALL muro.run_batch('casts', 'SELECT name FROM customers WHERE id = 2', 'SELECT 1')");
    assertSqlState(
        "22P02", formatBatchCall("UPDATE customers SET region = name::int WHERE id = ANY ($1)"));
    assertSqlState(
        "42P01",
        formatBatchCall(
            "UPDATE customers SET region = nextval(quote_ident(name)) WHERE id = ANY ($1)"));
    executeSql(
        "CREATE FUNCTION read_name() RETURNS text LANGUAGE plpgsql AS $$ DECLARE result text;"
            + " BEGIN EXECUTE 'SELECT name FROM custo' || 'mers WHERE id = 2' INTO result; RETURN result; END $$");
    assertSqlState(
        "22P02", "CALL muro.run_batch('dynamic', 'SELECT 1', 'SELECT read_name()::int')");
    assertThatThrownBy(() -> executeSql(formatBatchCall("UPDATE customers SET missing = 1")))
        .hasMessageContaining("missing");
    executeSql(formatBatchCall("SELECT 1"));

    assertFirstSiteLacksCustomerName(cluster);
  }

  /** The query of this batch reads no table. */
  private static String formatBatchCall(String statement) {
    return "CALL muro.run_batch('indirect', 'SELECT 2', '%s')".formatted(statement);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreKeepsTheConstraintOrReportsItsLoss(boolean archivesLoads, @TempDir Path directory)
      throws Exception {
    String location = "('" + directory.resolve("backup") + "')";
    executeSql(
        "CREATE TABLE markers (text text)",
        "UPDATE customers SET name = '%s'".formatted(CUSTOMER_NAME),
        // The backup's layout violates the constraint, which the paused allocator does not enforce.
        "CALL muro.set_constraint('markers', 3, 's0,s2,s3')");
    if (archivesLoads) {
      archiveUncommittedLoads(directory.resolve("backup"));
    } else {
      executeSql("CALL muro.backup" + location);
    }

    try (TestCluster target = new TestCluster(directory.resolve("same"), 4);
        Connection restored = target.connect(0)) {
      TestCluster.executeSql(
          restored, "CALL muro.pause_allocator()", "CALL muro.restore" + location);

      assertThat(TestCluster.executeSql(restored, "SELECT * FROM muro.placement_constraints"))
          .containsExactly("customers|3|s1,s2,s3", "markers|3|s0,s2,s3");
      assertThat(
              TestCluster.executeSql(
                  restored, "SELECT table_name, replica_sites FROM muro.fragments"))
          .containsOnly("customers|s1,s2,s3", "accounts|s1,s2,s3", "markers|s0,s2,s3");
      assertFirstSiteLacksCustomerName(target);
    }
    try (TestCluster target = new TestCluster(directory.resolve("smaller"), 1);
        Connection restored = target.connect(0);
        Statement restore = restored.createStatement()) {
      restore.execute("CALL muro.restore" + location);

      assertThat((Throwable) restore.getWarnings())
          .hasMessageContaining("\"customers\" (min_copies=3, allowed_sites=[s1, s2, s3]) is not");
    }
  }

  @Test
  void dumpCarriesTheConstraintsThroughPostgres(@TempDir Path directory) throws Exception {
    executeSql(
        "CREATE TABLE markers (text text)",
        "CREATE INDEX ON customers (name)",
        "CREATE TABLE cards (id serial PRIMARY KEY, holder text)",
        "CALL muro.set_constraint('cards', 3, 's1,s2,s3')",
        "CALL muro.place_rows('cards', NULL, NULL, 's1', 's1,s2,s3')",
        "INSERT INTO cards (holder) VALUES ('%s')".formatted(CUSTOMER_NAME),
        "UPDATE customers SET name = '%s'".formatted(CUSTOMER_NAME));
    PostgresPrograms programs = new PostgresPrograms(directory);
    String dump = programs.runProgram("pg_dump", cluster.getSqlPort(3), "", "--no-comments");
    try (PostgresServer postgres = PostgresServer.start()) {
      programs.runPsql(postgres.getPort(), dump, STOP_OPTION);
      dump = programs.runProgram("pg_dump", postgres.getPort(), "");
    }

    try (TestCluster target = new TestCluster(directory.resolve("same"), 4);
        Connection restored = target.connect(0)) {
      TestCluster.executeSql(restored, "CALL muro.pause_allocator()");
      assertThat(programs.runPsql(target.getSqlPort(1), dump, STOP_OPTION))
          .doesNotContain("placement");

      assertThat(TestCluster.executeSql(restored, "SELECT * FROM muro.placement_constraints"))
          .containsExactly("accounts|3|s1,s2,s3", "cards|3|s1,s2,s3", "customers|3|s1,s2,s3");
      assertThat(
              TestCluster.executeSql(
                  restored,
                  "SELECT DISTINCT replica_sites FROM muro.fragments WHERE table_name <> 'markers'"))
          .containsExactly("s1,s2,s3");
      assertThat(TestCluster.executeSql(restored, CHECK_QUERY)).isEmpty();
      assertThat(TestCluster.executeSql(restored, "SELECT name FROM customers"))
          .containsExactly(CUSTOMER_NAME);
      assertFirstSiteLacksCustomerName(target);
    }
  }

  @Test
  void onlyADumpSeesTheCheck() throws SQLException {
    assertThat(executeSql(CHECK_QUERY)).isEmpty();
    assertThat(executeSql("BEGIN", "SET LOCAL synchronize_seqscans = off", CHECK_QUERY))
        .containsExactly("muro_placement", "muro_placement");
    executeSql("COMMIT");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "cards; min_copies=4 allowed_sites=s3,s2,s1,s9; replaced by min_copies=3; cards|3|s1,s2,s3",
        "cards; min_copies=3 allowed_sites=s1,s2,s9; not restored;",
        "customers; min_copies=3 allowed_sites=; has a constraint; customers|3|s1,s2,s3"
      })
  void changedConstraintOfADumpIsReported(
      String tableName, String text, String warning, @Nullable String expected)
      throws SQLException {
    executeSql("DROP TABLE customers, accounts");
    try (Statement statement = connection.createStatement()) {
      statement.execute(formatDumpedTable(tableName, text));

      assertThat((Throwable) statement.getWarnings()).hasMessageContaining(warning);
    }
    assertThat(
            executeSql(
                "SELECT * FROM muro.placement_constraints WHERE table_name = '" + tableName + "'"))
        .isEqualTo(Stream.ofNullable(expected).toList());
  }

  @Test
  void onlyASuperuserRestoresAConstraint() throws SQLException {
    String creation = formatDumpedTable("cards", "min_copies=4 allowed_sites=");
    executeSql("CREATE USER loader PASSWORD 'secret'", "GRANT CREATE ON SCHEMA public TO loader");
    try (Connection loader =
        DriverManager.getConnection(
            "jdbc:postgresql://127.0.0.1:%d/muro".formatted(cluster.getSqlPort(1)),
            "loader",
            "secret")) {
      assertThatThrownBy(() -> TestCluster.executeSql(loader, creation))
          .hasMessageContaining("must be superuser");
    }

    executeSql("SET SESSION AUTHORIZATION loader", creation, "RESET SESSION AUTHORIZATION");

    assertThat(
            executeSql(
                "SELECT min_copies FROM muro.placement_constraints WHERE table_name = 'cards'"))
        .containsExactly("4");
    executeSql(
        "DROP TABLE cards", "REVOKE CREATE ON SCHEMA public FROM loader", "DROP USER loader");
  }

  private void archiveUncommittedLoads(Path location) throws Exception {
    try (Connection loader = cluster.connect(1)) {
      // The snapshot has the rows of the first load, and the archive those of the second.
      beginBulkLoad(loader);
      executeSql("CALL muro.backup('%s', true)".formatted(location));
      TestCluster.executeSql(loader, "ROLLBACK");
      beginBulkLoad(loader);
      Instant loadTime = Instant.now();
      try (BackupRepository repository =
          new BackupRepository(new BackupLocation(location.toString(), Map.of()))) {
        while (repository.listChains().getFirst().getLast().getTime().isBefore(loadTime)) {
          Thread.sleep(100);
        }
      }
      executeSql(
          "CALL muro.cancel_job(%s)"
              .formatted(awaitRow("SELECT job_id FROM muro.jobs WHERE kind = 'archive'")));
    }
  }

  /** Leaves the transaction open. A smaller COPY would store no row before the commit. */
  private static void beginBulkLoad(Connection loader) throws Exception {
    String rows =
        IntStream.range(0, 10_000)
            .mapToObj(id -> "%d\t1\t%s%01000d\n".formatted(id, CUSTOMER_NAME, id))
            .collect(Collectors.joining());
    TestCluster.executeSql(loader, "BEGIN", "TRUNCATE customers CASCADE");
    loader
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyIn("COPY customers FROM STDIN", new StringReader(rows));
  }

  private static String formatDumpedTable(String tableName, String text) {
    return "CREATE TABLE %s (id int, CONSTRAINT muro_placement CHECK ('%s'::text IS NOT NULL))"
        .formatted(tableName, text);
  }

  /** Waits until s0 has stored a later entry of the group of the table {@code markers}. */
  private static void assertFirstSiteLacksCustomerName(TestCluster target) throws Exception {
    String marker = UUID.randomUUID().toString();
    target.executeWhenAvailable(1, "INSERT INTO markers VALUES ('" + marker + "')");
    File directory = new File(target.createConfig(0).dataDirectory());
    while (!containsText(directory, marker)) {
      Thread.sleep(20);
    }
    assertThat(containsText(directory, CUSTOMER_NAME)).as("s0 stores a customer's name").isFalse();
  }

  /** A file that the running node deletes meanwhile counts as empty. */
  private static boolean containsText(File file, String text) throws IOException {
    File[] children = file.listFiles();
    if (children == null) {
      try {
        return Files.readString(file.toPath(), ISO_8859_1).contains(text);
      } catch (NoSuchFileException _) {
        return false;
      }
    }
    for (File child : children) {
      if (containsText(child, text)) {
        return true;
      }
    }
    return false;
  }

  private List<String> listReplicaSites() throws SQLException {
    return executeSql("SELECT DISTINCT replica_sites FROM muro.fragments");
  }
}
