package dev.muro.allocator.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.cost.Placement;
import dev.muro.cost.PlacementCosts;
import dev.muro.types.KeyCodec;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The layout during a bulk load, and when the first requests follow it. */
class BulkLoadPlacementTest extends SyntheticClusterTestBase {
  @Test
  void regionsThatSitesLoadSideBySideMoveThereWhileTheyAreSmall() {
    createBank(41, 12_000_000);
    // Another table of the initial group already has clients.
    cluster.run(10, List.of(new SyntheticCluster.Source(0, 100, bank::drawProductUpdate)));

    // The sites begin at different times.
    cluster.run(
        40,
        second ->
            IntStream.range(0, 41)
                .filter(site -> site % 7 <= second)
                .mapToObj(site -> createLoader(site, site))
                .toList());

    for (int region = 0; region < 41; region++) {
      assertThat(getRegionPlacement(region).leader()).isEqualTo(new SiteId(region));
    }
    cluster.getGroups().stream()
        .flatMap(group -> group.spans().stream())
        .forEach(
            span ->
                assertThat(KeyCodec.decode(StorageKeys.getSuffix(span.start())))
                    .hasSizeLessThan(2));
    // The index has a group per four nodes, and the initial group remains.
    assertThat(cluster.getGroups()).hasSize(41 + 20 + 1);
    assertThat(cluster.moves)
        .filteredOn(move -> move.copiedBytes() > 0)
        .hasSizeLessThanOrEqualTo(41 + 20);
  }

  @Test
  void followersOfAnIndexAvoidTheNodesThatFollowTheRegions() {
    createBank(SITE_COUNT, 5_000_000);

    cluster.run(
        30, IntStream.range(0, SITE_COUNT).mapToObj(site -> createLoader(site, site)).toList());

    // The last node of a site leads its region, and follows no other.
    assertThat(
            LongStream.range(0, 10)
                .mapToObj(
                    step -> SyntheticBank.createKey(SyntheticBank.ACCOUNT_INDEX, step * 100_000))
                .map(key -> cluster.getOwner(key).assignment())
                .flatMap(
                    nodes -> nodes.voters().stream().filter(node -> !node.equals(nodes.leader()))))
        .anyMatch(
            node ->
                node.equals(
                    cluster.topology.getNodesOf(cluster.topology.getSiteOf(node)).getLast()));
  }

  @Test
  void centralSitesDoNotFollowEveryRegion() {
    createBank(5, 5_000_000);
    cluster.run(30, IntStream.range(0, 5).mapToObj(site -> createLoader(site, site)).toList());
    List<Placement> loaded = LongStream.range(0, 5).mapToObj(this::getRegionPlacement).toList();

    // Site 0 is the standby of three regions. With the nearest sites, 0 and 1 would hold all five.
    for (SiteId site : cluster.topology.getSites()) {
      assertThat(loaded)
          .filteredOn(placement -> placement.copies().contains(site))
          .hasSizeLessThanOrEqualTo(site.value() == 0 ? 4 : 3);
    }
    for (NodeId node : cluster.topology.getNodeIds()) {
      assertThat(LongStream.range(0, 5))
          .filteredOn(
              region ->
                  cluster
                      .getOwner(SyntheticBank.createKey(SyntheticBank.ACCOUNTS, region, 0L))
                      .assignment()
                      .voters()
                      .contains(node))
          .hasSizeLessThanOrEqualTo(2);
    }
    cluster.run(120, createEvenLoad(34_000));
    cluster.run(100, createPaydayLoad(34_000, 1));
    assertRegionalLayout();
    assertThat(LongStream.range(0, 5).mapToObj(this::getRegionPlacement)).isEqualTo(loaded);
  }

  @Test
  void saturatedFollowerThatThrottlesALoadIsReplacedOnce() {
    createBank(SITE_COUNT, 5_000_000);
    List<SyntheticCluster.Source> loaders =
        IntStream.range(0, SITE_COUNT).mapToObj(site -> createLoader(site, site)).toList();
    cluster.run(30, loaders);
    NodeId follower = cluster.topology.getNodesOf(new SiteId(0)).getFirst();
    Bytes key = SyntheticBank.createKey(SyntheticBank.ACCOUNTS, 2L, 0L);
    assertThat(cluster.getOwner(key).assignment().voters()).contains(follower);
    cluster.laggingNodes.add(follower);
    cluster.setRegionBytes(300_000_000);
    assertThat(cluster.run(60, loaders))
        .as("moves while the link is the limit")
        .noneMatch(move -> move.decision().reason().contains("throttles"));

    cluster.resources.put(follower, new NodeResources(2, 1L << 40, 1));
    List<SyntheticCluster.Move> moves = cluster.run(200, loaders);

    assertThat(cluster.getOwner(key).assignment().voters()).doesNotContain(follower);
    assertThat(getRegionPlacement(2).copies()).contains(new SiteId(findNearestSite(2)));
    assertThat(moves).extracting(move -> move.decision().groupId()).doesNotHaveDuplicates();
    // The node's other groups may keep up once one has left.
    for (int index = 1; index < moves.size(); index++) {
      assertThat(moves.get(index).startSecond()).isGreaterThan(moves.get(index - 1).finishSecond());
    }
  }

  @Test
  void electionsDuringALoadAreUndoneWithoutCopies() {
    createBank(5, 5_000_000);
    List<SyntheticCluster.Source> loaders =
        IntStream.range(0, 5).mapToObj(site -> createLoader(site, site)).toList();
    cluster.run(20, loaders);

    for (int site = 0; site < 5; site++) {
      cluster.loseSite(new SiteId(site));
      cluster.restoreSites();
      assertThat(cluster.run(10, loaders)).isNotEmpty().allMatch(move -> move.copiedBytes() == 0);
      assertThat(getRegionPlacement(site).leader()).isEqualTo(new SiteId(site));
    }
  }

  @Test
  void regionIsSpreadAlthoughItsSaturatedNodeRefusesToLead() {
    bank = new SyntheticBank(1, 3, true);
    cluster = new SyntheticCluster(3, 8, 5_000_000);
    cluster.setCoreCount(1);
    List<SyntheticCluster.Source> loaders =
        IntStream.range(0, 3).mapToObj(site -> createLoader(site, site)).toList();
    cluster.run(20, loaders);
    NodeId loadedNode =
        cluster
            .getOwner(SyntheticBank.createKey(SyntheticBank.ACCOUNTS, 2L, 0L))
            .assignment()
            .leader();
    cluster.loseSite(new SiteId(2));
    cluster.restoreSites();
    cluster.resources.put(loadedNode, new NodeResources(1, 1L << 40, 1, 0, true));

    cluster.setRegionBytes(400_000_000);
    cluster.run(40, loaders);

    assertThat(
            cluster.getGroups().stream()
                .map(group -> group.assignment().leader())
                .filter(cluster.topology.getNodesOf(new SiteId(2))::contains)
                .distinct())
        .hasSizeGreaterThanOrEqualTo(6);
  }

  @Test
  void regionThatHasAGroupPerNodeIsNotCutAgain() {
    bank = new SyntheticBank(1, 3, true);
    cluster = new SyntheticCluster(3, 8, 400_000_000);
    cluster.setCoreCount(1);
    List<SyntheticCluster.Source> loaders =
        IntStream.range(0, 3).mapToObj(site -> createLoader(site, site)).toList();
    cluster.run(60, loaders);
    int groupCount = cluster.getGroups().size();
    assertThat(groupCount).isGreaterThan(3 * 6);
    assertThat(cluster.getGroups())
        .filteredOn(group -> group.bytesByKeySpace().containsKey(SyntheticBank.ACCOUNT_INDEX))
        .hasSizeGreaterThanOrEqualTo(6);

    cluster.restartAllocator(/* keepsMemory= */ false);
    cluster.run(30, loaders);

    assertThat(cluster.getGroups()).hasSizeLessThanOrEqualTo(groupCount + 3);
  }

  @Test
  void electionAfterALargeLoadIsUndone() {
    createBank(5, 5_000_000);
    cluster.run(20, IntStream.range(0, 5).mapToObj(site -> createLoader(site, site)).toList());
    cluster.setRegionBytes(3_000_000_000L);
    cluster.run(20, List.of());

    cluster.loseSite(new SiteId(3));
    cluster.restoreSites();

    assertThat(cluster.run(10, List.of())).allMatch(move -> move.copiedBytes() == 0);
    assertThat(getRegionPlacement(3).leader()).isEqualTo(new SiteId(3));
  }

  @Test
  void separatedColumnsLeaveTheGroupOfTheNarrowRows() {
    cluster = new SyntheticCluster(5, 2, 5_000_000, 0.98);
    bank = new SyntheticBank(1, 5, true);
    cluster.secondaryColumnGroupIds = Set.of(SyntheticBank.ARCHIVE);
    List<SyntheticCluster.Source> loaders =
        IntStream.range(0, 5).mapToObj(site -> createLoader(site, site)).toList();
    for (long bytes = 5_000_000; bytes < 200_000_000_000L; bytes *= 2) {
      cluster.setRegionBytes(bytes);
      cluster.run(10, loaders);
    }
    cluster.run(200, removeIndexReads(createEvenLoad(OPERATIONS_PER_SECOND)));

    for (long region = 0; region < 5; region++) {
      GroupState narrow =
          cluster.getOwner(SyntheticBank.createKey(SyntheticBank.ACCOUNTS, region, 0L));
      assertThat(narrow.sizeBytes()).isBetween(3_000_000_000L, 3_500_000_000L);
      assertThat(narrow.bytesByKeySpace())
          .containsOnlyKeys(SyntheticBank.ACCOUNTS, SyntheticBank.HISTORY);
    }
    assertThat(cluster.getGroups())
        .filteredOn(group -> group.bytesByKeySpace().containsKey(SyntheticBank.ARCHIVE))
        .allMatch(group -> group.sizeBytes() <= PlacementCosts.UNRELATED_ROWS_GROUP_BYTES);
  }

  @Test
  void rewriteHoldsOnlyTheGroupsOfItsTable() {
    convergeUnderEvenLoad();
    cluster.rewrittenSpans = List.of(StorageKeys.createSpan(SyntheticBank.HISTORY));
    cluster.setRegionBytes(400_000_000_000L);

    List<SyntheticCluster.Move> moves = cluster.run(10, List.of());

    assertThat(moves).anyMatch(move -> move.decision().reason().contains("grown"));
    assertThat(cluster.getGroups())
        .filteredOn(group -> group.bytesByKeySpace().containsKey(SyntheticBank.HISTORY))
        .hasSize(SITE_COUNT);
  }

  @Test
  void regionThatGrowsAtItsLoaderIsSpreadOverDisjointNodes() {
    createBank(SITE_COUNT, 5_000_000);
    cluster.setCoreCount(1);
    List<SyntheticCluster.Source> loaders =
        IntStream.range(0, SITE_COUNT).mapToObj(site -> createLoader(site, site)).toList();
    cluster.run(10, loaders);
    cluster.setRegionBytes(40_000_000);
    cluster.run(20, loaders);

    for (long region = 0; region < SITE_COUNT; region++) {
      Assignment first =
          cluster
              .getOwner(SyntheticBank.createKey(SyntheticBank.ACCOUNTS, region, 9_000L))
              .assignment();
      Assignment second =
          cluster
              .getOwner(SyntheticBank.createKey(SyntheticBank.ACCOUNTS, region, 11_000L))
              .assignment();
      assertThat(first.toPlacement(cluster.topology))
          .isEqualTo(second.toPlacement(cluster.topology));
      assertThat(first.voters()).doesNotContainAnyElementsOf(second.voters());
    }

    assertThat(
            LongStream.range(0, 10)
                .mapToObj(
                    step ->
                        cluster
                            .getOwner(
                                SyntheticBank.createKey(
                                    SyntheticBank.ACCOUNT_INDEX, step * 100_000))
                            .assignment()
                            .leader())
                .distinct())
        .hasSize(3);

    // The first half of the customers gets 76% of the requests, and the first 18% get half.
    cluster.run(160, createEvenLoad(34_000));
    assertThat(
            cluster
                .getOwner(SyntheticBank.createKey(SyntheticBank.ACCOUNTS, 3L, 0L))
                .assignment()
                .leader())
        .isNotEqualTo(
            cluster
                .getOwner(SyntheticBank.createKey(SyntheticBank.ACCOUNTS, 3L, 8_000L))
                .assignment()
                .leader());
    assertThat(cluster.run(100, createPaydayLoad(34_000, 3)))
        .noneMatch(move -> move.copiedBytes() > 0);
  }

  @Test
  void loadThroughOneSiteIsSpreadAndThenFollowsItsClients() {
    createBank(41, 0);
    cluster.run(10, List.of(new SyntheticCluster.Source(0, 100, bank::drawProductUpdate)));
    for (int step = 1; step <= 32; step++) {
      cluster.setRegionBytes(step * 5_000_000L);
      cluster.run(6, List.of(createLoader(0, step)));
    }
    assertThat(IntStream.range(0, 41).mapToObj(this::listRegionLeaders))
        .allMatch(leaders -> leaders.size() == 1)
        .doesNotHaveDuplicates();

    cluster.run(40, createEvenLoad(34_000));

    for (int region = 0; region < 41; region++) {
      assertThat(getRegionPlacement(region).leader()).isEqualTo(new SiteId(region));
    }
  }

  @Test
  void smallLoadThroughOneSiteIsSpreadOnlyOverThatSitesNodes() {
    createBank(SITE_COUNT, 0);
    for (int step = 1; step <= 20; step++) {
      cluster.setRegionBytes(step * 2_000_000L);
      cluster.run(6, List.of(createLoader(0, step % SITE_COUNT)));
    }

    assertThat(cluster.getGroups().stream().map(group -> group.assignment().leader()).distinct())
        .hasSize(2)
        .allMatch(leader -> cluster.topology.getSiteOf(leader).equals(new SiteId(0)));
  }

  @Test
  void bulkWritesDoNotMoveRowsThatHaveClients() {
    convergeUnderEvenLoad();

    assertThat(cluster.run(200, List.of(createLoader(0, 3), createLoader(1, 4)))).isEmpty();
  }

  @Test
  void growingGroupsAreSplitBetweenCustomersAndStayInPlace() {
    convergeUnderEvenLoad();
    cluster.setRegionBytes(10_000_000_000L);
    assertThat(cluster.run(60, createEvenLoad(OPERATIONS_PER_SECOND)))
        .as("moves while the two-phase commits of a cut outweigh the size")
        .noneMatch(move -> move.copiedBytes() > 0 || move.decision().reason().contains("grown"));

    cluster.setRegionBytes(400_000_000_000L);
    assertThat(cluster.run(300, createEvenLoad(OPERATIONS_PER_SECOND)))
        .noneMatch(move -> move.copiedBytes() > 0);

    assertThat(cluster.getGroups()).allMatch(group -> group.sizeBytes() <= 100_000_000_000L);
    assertRegionalLayout();
  }

  @Test
  void saturatedNodeIsRelievedAlthoughItCompletesFewRequests() {
    cluster.run(90, createEvenLoad(2_000));
    assertThat(listRegionLeaders(3)).hasSize(1);

    cluster.resources.put(listRegionLeaders(3).getFirst(), new NodeResources(2, 1L << 40, 1));
    cluster.run(24, createEvenLoad(2_000));

    assertThat(listRegionLeaders(3)).hasSize(2);
    cluster.run(60, createEvenLoad(2_000));
    assertThat(cluster.run(300, createEvenLoad(2_000))).isEmpty();
  }

  private void createBank(int siteCount, long regionBytes) {
    cluster = new SyntheticCluster(siteCount, 2, regionBytes);
    bank = new SyntheticBank(1, siteCount, true);
  }

  private SyntheticCluster.Source createLoader(int site, int region) {
    return new SyntheticCluster.Source(site, 2, () -> bank.drawBulkWrite(region));
  }
}
