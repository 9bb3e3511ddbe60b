package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Disk;
import dev.muro.common.Membership;
import dev.muro.common.NodeId;
import dev.muro.txn.api.StagingLimits;
import dev.muro.types.KeyCodec;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.assertj.core.data.Offset;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes obtain the hints of an index whose groups are led in other sites than its rows. */
class HintLoadTest {
  /** Hash collisions within a segment make about one hint in 16,000 wrong. */
  private static final Offset<Long> COLLISIONS = Offset.offset(8L);

  /** A site without a copy of the rows or the index. */
  private static final int REMOTE_SITE = 1;

  private SqlCluster cluster;

  @Test
  void copyDerivesTheHintsOfItsRowsAsItAppliesThem() {
    startCluster(2);
    insertItems(0, 20_000);
    runFor(1);

    assertThat(countHintsByNode(4, 20_000)).contains(20_000L);
  }

  @Test
  void homeReadsAtEveryNodeNeedNoIndexRightAfterALoad() {
    startCluster(2);
    insertItems(0, 20_000);
    runFor(1);

    for (SqlNode node : listNodes(4)) {
      assertThat(fetchSuffix(node, 19_999)).contains(createSuffix(19_999));
    }
  }

  /** With the previous protocol it scans the site's rows, as it does if segments don't fit. */
  @ParameterizedTest
  @ValueSource(ints = {Membership.NEWEST_VERSION - 1, Membership.NEWEST_VERSION})
  void busyNodeWithoutACopyObtainsTheHintsOfItsSite(int protocolVersion) {
    startCluster(5, protocolVersion);
    insertItems(0, 20_000);
    runFor(1);
    listNodes(4)
        .forEach(node -> LongStream.range(10_000, 10_300).forEach(id -> fetchSuffix(node, id)));
    runFor(25);

    assertThat(countHintsByNode(4, 20_000)).containsOnly(20_000L);
  }

  @Test
  void changesAndSegmentsSurviveARestartWithoutOtherNodes() {
    startCluster(2);
    insertItems(0, 20_000);
    SqlNode node = listNodes(REMOTE_SITE).getFirst();
    missHints(node, 19_000);
    runFor(25);
    insertItems(20_000, 20_500);
    runFor(6);
    assertThat(countCorrectHints(node, 20_500)).isCloseTo(20_500, COLLISIONS);

    List<NodeId> ids = cluster.listRunningNodes().stream().map(SqlNode::getId).toList();
    ids.forEach(cluster::crashNode);
    cluster.setDisabledNodes(ids.stream().filter(id -> !id.equals(node.getId())).toList());
    cluster.startStoppedNodes();
    runFor(1);

    assertThat(countCorrectHints(listNodes(REMOTE_SITE).getFirst(), 20_500))
        .isCloseTo(20_500, COLLISIONS);
  }

  @Test
  void forbiddenSiteKeepsItsHintsOnlyInMemory() throws IOException {
    startCluster(2);
    insertItems(0, 20_000);
    SqlNode node = listNodes(REMOTE_SITE).getFirst();
    Disk disk = cluster.getSimulation().getNode(node.getId()).getDisk();
    missHints(node, 19_000);
    runFor(25);
    assertThat(disk.list()).anyMatch(name -> name.startsWith("hints-"));

    cluster.runStatement(0, "CALL muro.set_constraint('owners', 3, 'hq,r02,r03,r04')");
    runFor(6);
    insertItems(20_000, 20_500);
    runFor(6);

    assertThat(disk.list()).noneMatch(name -> name.startsWith("hints-"));
    assertThat(countCorrectHints(node, 20_500)).isCloseTo(20_500, COLLISIONS);
  }

  @Test
  void segmentsAreReplacedOnlyAfterABulkLoadHasEnded() {
    startCluster(2);
    insertItems(0, 20_000);
    SqlNode node = listNodes(REMOTE_SITE).getFirst();
    missHints(node, 19_000);
    runFor(25);
    for (int start = 20_000; start < 70_000; start += 10_000) {
      insertItems(start, start + 10_000);
      runFor(4);
    }
    assertThat(countCorrectHints(node, 70_000)).isLessThan(30_000);

    runFor(20);

    assertThat(countCorrectHints(node, 70_000)).isCloseTo(70_000, COLLISIONS);
  }

  @Test
  void missesRepairTheChangesThatANodeHasNotReceived() {
    startCluster(2);
    insertItems(0, 20_000);
    SqlNode node = listNodes(REMOTE_SITE).getLast();
    missHints(node, 19_000);
    runFor(25);
    cluster.crashNode(node.getId());
    insertItems(20_000, 20_500);
    runFor(10);
    cluster.startStoppedNodes();
    runFor(5);
    SqlNode restarted = listNodes(REMOTE_SITE).getLast();
    missHints(restarted, 19_000);
    runFor(6);
    assertThat(countCorrectHints(restarted, 20_500)).isCloseTo(20_000, COLLISIONS);

    missHints(restarted, 20_000);
    runFor(2);

    assertThat(countCorrectHints(restarted, 20_500)).isCloseTo(20_500, COLLISIONS);
  }

  @Test
  void largeSiteStoresEachHintTwiceAndServesItToAllNodes() {
    startCluster(5);
    insertItems(0, 20_000);
    runFor(20);
    listNodes(REMOTE_SITE).forEach(node -> missHints(node, 19_000));
    runFor(6);

    assertThat(countHintsByNode(REMOTE_SITE, 20_000).stream().mapToLong(Long::longValue).sum())
        .isBetween(39_900L, 40_200L);
    for (SqlNode node : listNodes(REMOTE_SITE)) {
      assertThat(fetchSuffix(node, 15_000)).contains(createSuffix(15_000));
    }
  }

  @Test
  void busyNodeOfALargeSiteCopiesAllSegmentsAndFollowsTheirChanges() {
    startCluster(5);
    insertItems(0, 20_000);
    runFor(20);
    listNodes(REMOTE_SITE).forEach(node -> missHints(node, 19_000));
    runFor(6);
    for (SqlNode node : listNodes(REMOTE_SITE)) {
      LongStream.range(0, 300).forEach(id -> fetchSuffix(node, id));
      LongStream.range(10_000, 10_300).forEach(id -> fetchSuffix(node, id));
    }
    runFor(11);
    insertItems(20_000, 20_500);
    runFor(6);

    assertThat(countHintsByNode(REMOTE_SITE, 20_500)).containsOnly(20_500L);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 5})
  void secondaryIndexResolvesThroughThePrimaryOne(int nodesPerSite) {
    startCluster(nodesPerSite);
    cluster.runStatement(0, "CREATE UNIQUE INDEX items_code ON items (('c' || id))");
    cluster.runStatement(0, "CALL muro.place_rows('items_code', NULL, NULL, 'r02', 'hq,r02,r03')");
    insertItems(0, 20_000);
    runFor(20);
    for (SqlNode node : listNodes(REMOTE_SITE)) {
      IntStream.range(19_000, 19_020)
          .forEach(id -> runQuery(node, "SELECT * FROM items WHERE 'c' || id = 'c" + id + "'"));
    }
    runFor(11);
    cluster.runStatement(0, "UPDATE items SET owner = 1 WHERE id = 15000");
    runFor(6);

    for (SqlNode node : listNodes(REMOTE_SITE)) {
      int keySpaceId = node.getCatalog().findIndex("items_code").orElseThrow().keySpaceId();
      for (long id : List.of(1L, 12_345L, 15_000L)) {
        assertThat(fetchSuffix(node, StorageKeys.createKey(keySpaceId, KeyCodec.encode("c" + id))))
            .contains(id == 15_000 ? KeyCodec.encode(1L, id) : createSuffix(id));
      }
    }
  }

  private void startCluster(int nodesPerSite) {
    startCluster(nodesPerSite, Membership.NEWEST_VERSION);
  }

  private void startCluster(int nodesPerSite, int protocolVersion) {
    Membership membership =
        Membership.createInitial(
            0, protocolVersion, ClusterTopology.createUniform(5, nodesPerSite).getNodes());
    cluster = new SqlCluster(1, StagingLimits.DEFAULT, new ClusterTopology(membership));
    List.of(
            "CALL muro.pause_allocator()",
            "CREATE TABLE owners (id int PRIMARY KEY)",
            "CREATE TABLE items (id int PRIMARY KEY, owner int NOT NULL REFERENCES owners)",
            "INSERT INTO owners VALUES (0), (1), (2)",
            "CALL muro.place_rows('owners', NULL, NULL, 'r04', 'r02,r03,r04')",
            "CALL muro.place_rows('items_pkey', NULL, '2000', 'r02', 'hq,r02,r03')",
            "CALL muro.place_rows('items_pkey', '2000', NULL, 'r03', 'hq,r02,r03')")
        .forEach(sql -> cluster.runStatement(0, sql));
  }

  private void runFor(int seconds) {
    cluster.getSimulation().runFor(Duration.ofSeconds(seconds));
  }

  private List<SqlNode> listNodes(int site) {
    return cluster.listRunningNodes().stream()
        .filter(node -> cluster.listSiteNodes(site).contains(node.getId()))
        .sorted(Comparator.comparing(SqlNode::getId))
        .toList();
  }

  private void insertItems(int startId, int endId) {
    cluster.runStatement(
        0,
        "INSERT INTO items SELECT id, id %% 3 FROM generate_series(%d, %d) id"
            .formatted(startId, endId - 1));
  }

  private void missHints(SqlNode node, int startId) {
    for (int id = startId; id < startId + 20; id++) {
      runQuery(node, "SELECT * FROM items WHERE id = " + id);
    }
  }

  private void runQuery(SqlNode node, String query) {
    cluster.await(node.submitTask(_ -> SqlSession.runTransaction(node, true, query)));
  }

  private Optional<Bytes> fetchSuffix(SqlNode node, long id) {
    return fetchSuffix(node, createKey(node, id));
  }

  private Optional<Bytes> fetchSuffix(SqlNode node, Bytes indexKey) {
    return cluster.await(
        node.submitTask(
            _ ->
                Optional.ofNullable(
                    node.getHints().resolveSuffixes(List.of(indexKey)).getFirst())));
  }

  private List<Long> countHintsByNode(int site, int endId) {
    return listNodes(site).stream().map(node -> countCorrectHints(node, endId)).toList();
  }

  private static long countCorrectHints(SqlNode node, int endId) {
    return LongStream.range(0, endId)
        .filter(id -> createSuffix(id).equals(node.getHints().findSuffix(createKey(node, id))))
        .count();
  }

  private static Bytes createKey(SqlNode node, long id) {
    return StorageKeys.createKey(
        node.getCatalog().findIndex("items_pkey").orElseThrow().keySpaceId(), KeyCodec.encode(id));
  }

  private static Bytes createSuffix(long id) {
    return KeyCodec.encode(id % 3, id);
  }
}
