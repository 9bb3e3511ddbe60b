package dev.muro.server;

import static dev.muro.server.TestCluster.executeSql;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.Membership;
import dev.muro.server.membership.ClusterCreation;
import dev.muro.server.membership.DirectoryState;
import dev.muro.server.membership.MembershipProtocol;
import dev.muro.server.membership.NodeIdentity;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Until an upgrade is finalized, the cluster stores only what the previous release can read. */
class UnfinalizedUpgradeTest {
  @TempDir Path directory;

  @Test
  void storeIngestsRuns() throws Exception {
    try (TestCluster cluster = TestCluster.createAtVersion(directory, 1, 9);
        Connection connection = cluster.connect(0)) {
      executeSql(
          connection,
          "CREATE TABLE documents (id int PRIMARY KEY, body text)",
          "INSERT INTO documents SELECT g, repeat(md5(g::text), 64) FROM generate_series(1, 1500) g",
          "SELECT count(*) FROM documents");
    }

    boolean hasIngestedFile = false;
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path file : files.filter(path -> path.endsWith("LOG")).toList()) {
        // RocksDB can compact an ingested file at once, so only its log shows every ingestion.
        hasIngestedFile |= Files.readString(file, ISO_8859_1).contains("\"ingest_finished\"");
      }
    }
    assertThat(hasIngestedFile).isTrue();
  }

  @Test
  @Timeout(120)
  void pastSliceIsSealedOnlyAfterTheUpgrade() throws Exception {
    try (TestCluster cluster = TestCluster.createAtVersion(directory, 1, 9);
        Connection connection = cluster.connect(0)) {
      executeSql(
          connection,
          "CREATE TABLE events (id int PRIMARY KEY, day date, reference text)",
          "ALTER TABLE events SET (slice_column = day, slice_bounds = '2020-02-01')",
          "INSERT INTO events SELECT g, '2020-01-01', md5(g::text) || md5((-g)::text) FROM generate_series(1, 8000) g");
      Path store = cluster.getDataDirectory(0).getStoreDirectory();
      // A finalized node seals a slice within 11 s of its last write.
      Thread.sleep(Duration.ofSeconds(12));
      assertThat(store.resolve("format-4")).exists();
      assertThat(store.resolve("segments")).doesNotExist();
      var _ = MembershipProtocol.finalizeUpgrade(cluster.openSession());
      while (!Files.exists(store.resolve("segments/1.segment"))) {
        Thread.sleep(20);
      }
      assertThat(store.resolve("format-5")).exists();
    }
  }

  @Test
  void onlyAnIndexThatStoresNoColumnsMayHaveInclude() throws Exception {
    try (TestCluster cluster = TestCluster.createAtVersion(directory, 1, 9);
        Connection connection = cluster.connect(0)) {
      executeSql(
          connection,
          "CREATE TABLE notes (id int PRIMARY KEY, rank int, body text)",
          "CREATE UNIQUE INDEX ON notes (rank) INCLUDE (body)");

      assertThatThrownBy(
              () -> executeSql(connection, "CREATE INDEX ON notes (body) INCLUDE (rank)"))
          .hasFieldOrPropertyWithValue("SQLState", "55000");
    }
  }

  @Test
  void updateOfAColumnGroupLocksTheRowUntilTheUpgrade() throws Exception {
    String increment = "UPDATE cards SET spent = spent + 1 WHERE id = 1";
    try (TestCluster cluster = TestCluster.createAtVersion(directory, 1, 9);
        Connection connection = cluster.connect(0);
        Connection other = cluster.connect(0)) {
      executeSql(
          connection,
          "CREATE TABLE cards (id int PRIMARY KEY, holder text, spent int)",
          "ALTER TABLE cards SET (column_groups = 'spent')",
          "INSERT INTO cards VALUES (1, 'ann', 0)",
          "SET lock_timeout = '100ms'");
      // This locks only column group 0, as a locking clause of the previous release does.
      executeSql(other, "BEGIN", "UPDATE cards SET holder = holder || '!' WHERE id = 1");

      assertThatThrownBy(() -> executeSql(connection, increment))
          .hasFieldOrPropertyWithValue("SQLState", "55P03");

      var _ = MembershipProtocol.finalizeUpgrade(cluster.openSession());
      executeSql(connection, "SET lock_timeout = '5s'", increment);
      executeSql(other, "COMMIT");
      assertThat(executeSql(connection, "SELECT holder || spent FROM cards"))
          .containsExactly("ann!1");
    }
  }

  @Test
  void upgradeOfMemberRecordsDoesNotPassForARollingOne() throws Exception {
    try (TestCluster cluster = TestCluster.createAtVersion(directory, 1, 9)) {
      assertThatIOException()
          .isThrownBy(() -> new ClusterCreation(cluster.openSession()).upgradeCluster(List.of()))
          .withMessageContaining("nothing was upgraded");
    }
  }

  @Test
  void protocolOfAnOlderReleaseIsRaisedAfterAStopOfAllNodes() throws Exception {
    try (TestCluster cluster = TestCluster.createAtVersion(directory, 3, 9)) {
      cluster.executeWhenAvailable(0, "CREATE TABLE payments AS SELECT 5 AS id");
      cluster.close();
      for (int index = 0; index < 3; index++) {
        NodeIdentity identity = cluster.openNode(index, () -> {}).getIdentity();
        Membership stored = identity.findMembership();
        identity.adopt(
            new Membership(
                stored.clusterId(),
                stored.predecessorIds(),
                stored.epoch(),
                8,
                stored.founderCount(),
                stored.members()));
        assertThat(identity.getState()).isEqualTo(DirectoryState.OUTDATED);
      }
      cluster.stopNode(1);
      cluster.stopNode(2);
      assertThatIOException()
          .isThrownBy(
              () -> new ClusterCreation(cluster.openSession()).upgradeCluster(List.of("s1", "s2")))
          .withMessageContaining("most nodes must run");
      cluster.openNode(1, () -> {});
      ClusterCreation creation = new ClusterCreation(cluster.openSession());

      assertThatIOException()
          .isThrownBy(() -> creation.upgradeCluster(List.of()))
          .withMessageContaining("start node s2-1");
      assertThat(creation.upgradeCluster(List.of("s2")).activeVersion())
          .isEqualTo(Membership.NEWEST_VERSION);

      cluster.openNode(2, () -> {});
      cluster.startOpenNodes();
      cluster.awaitService(2);
      try (Connection connection = cluster.connect(2)) {
        assertThat(executeSql(connection, "TABLE payments")).containsExactly("5");
      }
    }
  }
}
