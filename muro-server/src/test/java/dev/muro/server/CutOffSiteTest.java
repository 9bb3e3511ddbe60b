package dev.muro.server;

import static dev.muro.server.TestCluster.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.catalog.StorageKeys;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.replica.GroupAdmin;
import dev.muro.replica.GroupDescriptor;
import dev.muro.types.KeyCodec;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.util.PSQLWarning;

/** Site 3 stores branch 1 with its accounts, and no global index. All other sites are stopped. */
class CutOffSiteTest {
  private static final int SITE = 3;
  private static final Duration MAX_LEASE_DURATION = Duration.ofSeconds(2);
  private static final String BY_ID = "SELECT balance FROM accounts WHERE account_id = 11";
  private static final String BY_IBAN = "SELECT balance FROM accounts WHERE iban = 'B'";
  private static final String ENTRIES = "SELECT amount FROM entries WHERE account_id = 12";

  /** An empty table is planned as a large one, so a scan of all accounts is the cheapest plan. */
  private static final String POSTINGS = "SELECT count(*) FROM postings WHERE account_id = 12";

  private static final String ALLOW_STALE = "SET muro.max_staleness = '1h'";

  private TestCluster cluster;

  private void cutOffSite(Path directory, boolean isAnalyzed) throws Exception {
    cluster = new TestCluster(directory, 4);
    try (Connection connection = cluster.connect(SITE)) {
      executeSql(
          connection,
          "CREATE TABLE branches (branch_id int PRIMARY KEY)",
          "CREATE TABLE accounts (account_id int PRIMARY KEY, iban text UNIQUE, balance int,"
              + " branch_id int NOT NULL REFERENCES branches)",
          "CREATE TABLE entries (account_id int NOT NULL REFERENCES accounts, entry_id int,"
              + " amount int, PRIMARY KEY (account_id, entry_id))",
          "CREATE TABLE postings (account_id int NOT NULL REFERENCES accounts, posting_id int,"
              + " PRIMARY KEY (account_id, posting_id))",
          "INSERT INTO branches VALUES (1), (2)",
          "INSERT INTO accounts VALUES (11, 'A', 100, 1), (12, 'B', 200, 1), (21, 'C', 300, 2)",
          "INSERT INTO entries VALUES (12, 1, 7)");
      if (isAnalyzed) {
        executeSql(connection, "ANALYZE");
        assertThat(executeSql(connection, "EXPLAIN " + POSTINGS).toString()).contains("Range Scan");
      }
      moveBranchToSite();
      assertThat(executeSql(connection, POSTINGS)).containsExactly("0");
      executeSql(
          connection, "UPDATE accounts SET balance = 101 WHERE branch_id = 1 AND balance = 100");
      awaitCheckpoint(connection);
    }
    for (int node = 0; node < SITE; node++) {
      cluster.getNode(node).close();
    }
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void servesOnlyMarkedStaleReadsOfItsOwnRowsAlsoAfterARestart(
      boolean isAnalyzed, @TempDir Path directory) throws Exception {
    cutOffSite(directory, isAnalyzed);

    // The stopping nodes can hand the branch's group to the site. Until its lease has expired, its
    // fresh reads are right, and are not refused. But it acknowledges no write.
    Instant leaseEnd = Instant.now().plus(MAX_LEASE_DURATION);
    try (Connection connection = cluster.connect(SITE)) {
      assertThatThrownBy(
              () -> executeSql(connection, "UPDATE accounts SET balance = 0 WHERE account_id = 11"))
          .isInstanceOfSatisfying(
              SQLException.class, e -> assertThat(e.getSQLState()).isIn("57P03", "40003"));
    }
    Thread.sleep(Duration.between(Instant.now(), leaseEnd));

    assertRefusals();
    assertStaleReads();

    cluster.restartNode(SITE);

    assertRefusals();
    assertStaleReads();
  }

  private void assertRefusals() {
    Stream.of(
            List.of("UPDATE accounts SET balance = 0 WHERE account_id = 11"),
            List.of(ALLOW_STALE, "UPDATE accounts SET balance = 0 WHERE account_id = 11"),
            List.of(BY_ID),
            List.of("ANALYZE accounts"),
            List.of("BEGIN READ ONLY", BY_ID),
            List.of(ALLOW_STALE, "SET muro.confirm_reads = on", BY_ID),
            List.of(ALLOW_STALE, "SELECT balance FROM accounts WHERE account_id = 21"),
            List.of(ALLOW_STALE, "SELECT balance FROM accounts WHERE account_id = 99"),
            List.of(ALLOW_STALE, "SELECT sum(balance) FROM accounts"))
        .parallel()
        .forEach(this::assertRefused);
  }

  private void assertRefused(List<String> statements) {
    assertThatThrownBy(
            () -> {
              try (Connection connection = cluster.connect(SITE)) {
                executeSql(connection, statements.toArray(String[]::new));
              }
            },
            "%s",
            statements)
        .isInstanceOfSatisfying(
            SQLException.class,
            e -> assertThat(e.getSQLState()).as("%s: %s", statements, e).isEqualTo("57P03"));
  }

  private void assertStaleReads() throws SQLException {
    try (Connection connection = cluster.connect(SITE)) {
      executeSql(connection, ALLOW_STALE);
      for (String begin : List.of("SELECT 1", "BEGIN READ ONLY")) {
        executeSql(connection, begin);
        assertThat(readMarkedValue(connection, BY_ID)).isEqualTo(101);
        assertThat(readMarkedValue(connection, BY_IBAN)).isEqualTo(200);
        assertThat(readMarkedValue(connection, ENTRIES)).isEqualTo(7);
        assertThat(readMarkedValue(connection, POSTINGS)).isZero();
      }
      executeSql(connection, "DECLARE report CURSOR WITH HOLD FOR " + BY_ID);
      List<String> timestamp = executeSql(connection, "SHOW muro.read_timestamp");
      for (String other : List.of("SELECT 1", "COMMIT; SELECT 1")) {
        executeSql(connection, other);
        try (Statement fetch = connection.createStatement()) {
          fetch.execute("FETCH report");
          assertThat(fetch.getWarnings().getMessage())
              .isEqualTo("stale read as of " + timestamp.getFirst());
        }
        assertThat(executeSql(connection, "SHOW muro.read_timestamp")).isEqualTo(timestamp);
      }
    }
  }

  private static int readMarkedValue(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      assertThat(statement.getWarnings().getSQLState()).isEqualTo("01M01");
      assertThat(((PSQLWarning) statement.getWarnings()).getServerErrorMessage().getDetail())
          .matches("The result is at most [1-9][0-9]{1,5} ms old, by monotonic clocks.*");
      assertThat(rows.next()).isTrue();
      return rows.getInt(1);
    }
  }

  private void moveBranchToSite() {
    MuroNode node = cluster.getNode(SITE);
    Span suffixes = new Span(KeyCodec.encode(1L), KeyCodec.encode(2L));
    List<Span> spans =
        Stream.of("branches", "accounts", "entries", "postings")
            .map(name -> node.getCatalog().findTable(name).orElseThrow())
            .map(table -> StorageKeys.createSpan(table.id(), suffixes))
            .toList();
    GroupAdmin admin = node.getAdmin();
    GroupId group =
        admin
            .split(GroupDescriptor.INITIAL_USER_GROUP, GroupAdmin.ANY_GENERATION, spans)
            .join()
            .newGroup()
            .groupId();
    List<NodeId> voters = Stream.of(0, 1, SITE).map(NodeId::new).toList();
    admin.changeReplicas(group, GroupAdmin.ANY_GENERATION, voters).join();
  }

  /** Waits until the site has closed 3 s beyond the last update, and so has logged a checkpoint. */
  private static void awaitCheckpoint(Connection connection) throws Exception {
    Instant required = Instant.now().plusSeconds(3);
    executeSql(connection, ALLOW_STALE);
    while (true) {
      try (Statement statement = connection.createStatement()) {
        statement.execute("SELECT branch_id FROM branches WHERE branch_id = 1");
        SQLWarning notice = statement.getWarnings();
        if (notice != null
            && Instant.parse(notice.getMessage().replaceFirst(".* as of ", "")).isAfter(required)) {
          return;
        }
      }
      Thread.sleep(100);
    }
  }
}
