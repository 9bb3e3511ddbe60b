package dev.muro.server;

import static dev.muro.server.TestCluster.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.muro.common.Membership;
import dev.muro.server.membership.ClusterCreation;
import dev.muro.server.membership.MembershipProtocol;
import dev.muro.server.membership.NodeIdentity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Opens the data of three nodes that were killed under an earlier release. A split, schema changes
 * and commits are only in their logs. The script beside the archives created them.
 */
class UpgradeTest {
  private static final Duration REBUILD_TIMEOUT = Duration.ofMinutes(3);

  @Test
  void releasedDataKeepsItsRowsSchemaAndLayout(@TempDir Path directory) throws Exception {
    ReleasedData.extractArchive("0.2.0", directory);
    try (TestCluster cluster = TestCluster.upgradeRelease(directory, 3)) {
      try (Connection connection = cluster.connect(0)) {
        assertRecordedAnswers("0.2.0", connection);

        assertRefused(
            connection, "UPDATE accounts SET balance = balance - 71 WHERE id = 1", "23514");
        assertRefused(
            connection, "INSERT INTO accounts VALUES (30, 0, 'new', 1, '1999-01-01')", "23514");
        assertRefused(connection, "INSERT INTO accounts VALUES (30, 0, 'iban2')", "23505");
        assertRefused(connection, "INSERT INTO postings VALUES (30, 1)", "23503");
        executeSql(
            connection,
            "INSERT INTO accounts VALUES (30, 2, 'new')",
            "ALTER TABLE drafts ADD COLUMN rating int DEFAULT 5");
      }
      assertThat(directory.resolve("node0/store/format-1")).doesNotExist();
      assertThat(Files.getPosixFilePermissions(directory.resolve("node0/log")))
          .isEqualTo(PosixFilePermissions.fromString("rwx------"));
      assertThat(Files.getPosixFilePermissions(directory.resolve("node0/store/tables/CURRENT")))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));

      cluster.restart();
      try (Connection connection = cluster.connect(0)) {
        assertThat(
                executeSql(
                    connection,
                    "SELECT a.*, rating FROM accounts a JOIN drafts d ON d.id = 2 WHERE a.id IN (2, 30) ORDER BY 1"))
            .containsExactly("2|2|iban2|130.00|2026-01-01|5", "30|2|new|100.00|2026-01-01|5");
      }
    }
  }

  @Test
  void releasedDataKeepsItsSequencesEnumsRoutinesAndIndexes(@TempDir Path directory)
      throws Exception {
    ReleasedData.extractArchive("0.3.0", directory);
    try (TestCluster cluster = TestCluster.upgradeRelease(directory, 3)) {
      try (Connection connection = cluster.connect(0)) {
        assertRecordedAnswers("0.3.0", connection);

        assertRefused(connection, "INSERT INTO cards (account_id) VALUES (9)", "23505");
        assertRefused(connection, "INSERT INTO cards (issued_at) VALUES ('2025-01-01')", "23514");
        executeSql(
            connection, "INSERT INTO cards (account_id) VALUES (0)", "CALL charge_card(5, 1)");
      }

      cluster.restart();
      try (Connection connection = cluster.connect(0)) {
        assertThat(
                executeSql(
                    connection, "SELECT count(*), count_cards('valid'), sum(spent) FROM cards"))
            .containsExactly("21|17|13.75");
      }
      List<Long> offsetsFromMaxId = new ArrayList<>();
      for (int nodeIndex : List.of(0, 1, 2, 0)) {
        try (Connection connection = cluster.connect(nodeIndex)) {
          offsetsFromMaxId.add(
              Long.valueOf(
                  executeSql(connection, "SELECT nextval('cards_id_seq') - max(id) FROM cards")
                      .getFirst()));
        }
      }
      assertThat(offsetsFromMaxId)
          .isSorted()
          .doesNotHaveDuplicates()
          .allMatch(offset -> offset > 0);
    }
  }

  @Test
  void releasedDataWithAnIdentityKeepsItsRowsAndGeneratedKeys(@TempDir Path directory)
      throws Exception {
    ReleasedData.extractArchive("0.4.0", directory);
    try (TestCluster cluster = TestCluster.upgradeRelease(directory, List.of("hq", "r01", "r02"))) {
      try (Connection connection = cluster.connect(0)) {
        assertRecordedAnswers("0.4.0", connection);

        assertRefused(connection, "INSERT INTO mandates (account_id) VALUES (99)", "23503");
        executeSql(
            connection,
            "INSERT INTO mandates (account_id) VALUES (26)",
            "INSERT INTO events VALUES ('upgraded')");
      }

      cluster.restart();
      try (Connection connection = cluster.connect(0)) {
        assertThat(
                executeSql(connection, "SELECT account_id FROM mandates ORDER BY id DESC LIMIT 2"))
            .containsExactly("26", "25");
        assertThat(executeSql(connection, "SELECT count(*) FROM events")).containsExactly("4");
      }
    }
  }

  @Test
  void releasedReturnBodyKeepsItsColumns(@TempDir Path directory) throws Exception {
    ReleasedData.extractArchive("changed-functions", directory);
    try (TestCluster cluster = TestCluster.upgradeRelease(directory, List.of("hq"))) {
      try (Connection connection = cluster.connect(0)) {
        executeSql(
            connection,
            "ALTER TABLE rates RENAME rate TO old_rate",
            "ALTER TABLE rates RENAME next_rate TO rate");
      }

      cluster.restart();
      try (Connection connection = cluster.connect(0)) {
        assertThat(executeSql(connection, "SELECT get_rate(2), get_late_rate()"))
            .containsExactly("3.0|9.9");
        assertRefused(connection, "DROP TABLE rates", "2BP01");
      }
    }
  }

  @Test
  void dataOfProtocol8OpensAfterAStopOfAllNodes(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = openStampedRelease("0.5.0", directory)) {
      new ClusterCreation(cluster.openSession()).upgradeCluster(List.of());
      cluster.startOpenNodes();

      assertStampedDataIsWhole(cluster);
    }
  }

  @Test
  void dataOfProtocol9OpensBeforeAndAfterFinalization(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = openStampedRelease("0.6.0", directory)) {
      cluster.startOpenNodes();
      try (Connection connection = cluster.connect(0)) {
        assertRecordedAnswers("stamped", connection);
      }
      assertThat(MembershipProtocol.finalizeUpgrade(cluster.openSession()).activeVersion())
          .isEqualTo(Membership.NEWEST_VERSION);

      assertStampedDataIsWhole(cluster);
    }
  }

  /** Opens the data of create-stamped-archive.sh as if it were still in its directory. */
  private static TestCluster openStampedRelease(String release, Path directory) throws IOException {
    ReleasedData.extractArchive(release, directory);
    TestCluster cluster = new TestCluster(directory, List.of("hq"), TestCluster.findFreePorts(3));
    cluster.openNodes();
    NodeIdentity identity = cluster.getNode(0).getIdentity();
    Membership stored = identity.findMembership();
    identity.adopt(stored.withMember(stored.members().getFirst().withAddress(null)));
    return cluster;
  }

  private static void assertStampedDataIsWhole(TestCluster cluster) throws Exception {
    cluster.restart();
    try (Connection connection = cluster.connect(0)) {
      assertRecordedAnswers("stamped", connection);
      assertRefused(connection, "INSERT INTO accounts VALUES (10, 'name d')", "23505");
      assertRefused(connection, "INSERT INTO postings VALUES (10, 1, '2026-01-01')", "23503");
      assertThat(
              executeSql(
                  connection,
                  "INSERT INTO postings (account_id, booked) VALUES (1, '2027-01-01') RETURNING id > 302"))
          .containsExactly("t");
      long deadlineNanos = System.nanoTime() + REBUILD_TIMEOUT.toNanos();
      String lookup =
          "EXPLAIN SELECT id FROM accounts WHERE regexp_replace(name, '(.)\\1', '\\1', 'g') = 'name c'";
      while (!executeSql(connection, lookup).toString().contains("accounts_by_name")) {
        assertThat(System.nanoTime()).as("use of the unique index").isLessThan(deadlineNanos);
        Thread.sleep(100);
      }
    }
  }

  private static void assertRecordedAnswers(String release, Connection connection)
      throws IOException, SQLException {
    List<String> rows = new ArrayList<>();
    for (String query : Files.readAllLines(ReleasedData.DIRECTORY.resolve(release + ".sql"))) {
      rows.addAll(executeSql(connection, query));
    }
    assertThat(rows)
        .isEqualTo(Files.readAllLines(ReleasedData.DIRECTORY.resolve(release + ".expected")));
  }

  private static void assertRefused(Connection connection, String sql, String expectedState) {
    assertThat(
            catchThrowableOfType(SQLException.class, () -> executeSql(connection, sql))
                .getSQLState())
        .isEqualTo(expectedState);
  }
}
