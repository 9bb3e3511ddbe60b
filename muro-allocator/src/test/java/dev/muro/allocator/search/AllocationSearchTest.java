package dev.muro.allocator.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.allocator.search.SyntheticCluster.Move;
import dev.muro.allocator.search.SyntheticCluster.Source;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.types.KeyCodec;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AllocationSearchTest extends SyntheticClusterTestBase {
  private static final long MAX_REGION_BYTES = 200_100_000;

  @ParameterizedTest(name = "{0} sites, scattered identifiers {4}")
  @CsvSource({
    "5, 1, 10, 680, false, 20",
    "5, 1, 10, 680, true, 20",
    "7, 2, 200, 10200, false, 60",
    "7, 2, 200, 10200, true, 60",
    "41, 2, 100, 34000, true, 120"
  })
  void convergesToRegionalLayoutAndStaysThereThroughPayday(
      int siteCount,
      int nodesPerSite,
      long regionMegabytes,
      int operationsPerSecond,
      boolean scatteredIds,
      int maxVirtualSeconds) {
    cluster = new SyntheticCluster(siteCount, nodesPerSite, regionMegabytes * 1_000_000);
    bank = new SyntheticBank(siteCount, siteCount, scatteredIds);

    List<Move> moves = cluster.run(maxVirtualSeconds, createEvenLoad(operationsPerSecond));

    System.out.printf(
        "%d sites: %d moves, %d MB, converged after %d s%n",
        siteCount,
        moves.size(),
        moves.stream().mapToLong(Move::copiedBytes).sum() / 1_000_000,
        moves.stream().mapToInt(Move::finishSecond).max().orElseThrow());
    assertRegionalLayout();
    assertThat(cluster.getGroups()).as("groups after %s", moves).hasSize(siteCount + 2);
    long startNanos = cluster.searchCpuNanos;
    assertThat(cluster.run(100, createPaydayLoad(operationsPerSecond, 3))).isEmpty();
    System.out.printf(
        "CPU per round: %d ms once settled, %d ms at most%n",
        (cluster.searchCpuNanos - startNanos) / 50_000_000, cluster.maxRoundCpuNanos / 1_000_000);
  }

  @Test
  void convergesWhenTheFirstTrafficIsAlreadyLopsided() {
    cluster.run(120, createPaydayLoad(OPERATIONS_PER_SECOND, 4));
    assertRegionalLayout();
  }

  @Test
  void steadyLoadWithStatisticsDelayedBy20SecondsMovesNothing() {
    cluster.reportDelaySeconds = 20;
    cluster.run(90, createEvenLoad(OPERATIONS_PER_SECOND));
    assertRegionalLayout();
    assertThat(cluster.run(300, createEvenLoad(OPERATIONS_PER_SECOND))).isEmpty();
  }

  @Test
  void leaderSettlesWhenDemandWobblesAround51To49() {
    convergeUnderEvenLoad();
    List<Move> moves =
        cluster.run(
            600,
            second -> {
              double share = 0.51 + 0.08 * Math.sin(second / 25.0);
              List<Source> sources = new ArrayList<>(createEvenLoad(OPERATIONS_PER_SECOND));
              sources.set(3, createTellers(3, 3, 3_000 * (1 - share)));
              sources.add(createTellers(6, 3, 3_000 * share));
              return sources;
            });
    assertThat(moves).isEmpty();
  }

  @Test
  void alternatingSpikesCopyTheRegionOncePerSite() {
    convergeUnderEvenLoad();
    assertThat(sumCopiedBytes(runAlternatingSpikes())).isBetween(1L, 2 * MAX_REGION_BYTES);
    assertThat(runAlternatingSpikes()).isNotEmpty().allMatch(move -> move.copiedBytes() == 0);
  }

  @Test
  void alternatingSpikesMoveNoHistory() {
    convergeUnderEvenLoad();
    cluster.setRegionBytes(20_000_000_000L);
    assertThat(runAlternatingSpikes()).allMatch(move -> move.copiedBytes() < 250_000_000);
  }

  @Test
  void oneShortSpikeMovesNothing() {
    convergeUnderEvenLoad();
    List<Source> spike = new ArrayList<>(createEvenLoad(OPERATIONS_PER_SECOND));
    spike.add(createTellers(4, 3, 9_000));
    assertThat(
            cluster.run(60, second -> second < 3 ? spike : createEvenLoad(OPERATIONS_PER_SECOND)))
        .isEmpty();
  }

  private static long sumCopiedBytes(List<Move> moves) {
    return moves.stream().mapToLong(Move::copiedBytes).sum();
  }

  private List<Move> runAlternatingSpikes() {
    return cluster.run(
        160,
        second -> {
          List<Source> sources = new ArrayList<>(createEvenLoad(OPERATIONS_PER_SECOND));
          sources.add(createTellers(second / 20 % 2 == 0 ? 4 : 5, 3, 9_000));
          return sources;
        });
  }

  @ParameterizedTest(name = "{0} s at {1} sites")
  @CsvSource({"60, 3", "70, 4"})
  void rotatingSpikesCopyTheRegionOncePerSiteAndThenMoveOnlyItsLeader(
      int spikeSeconds, int siteCount) {

    List<Move> moves = runRotatingSpikes(spikeSeconds, siteCount);

    assertThat(sumCopiedBytes(moves)).isLessThanOrEqualTo(siteCount * MAX_REGION_BYTES);
    assertThat(getRegionPlacement(3).leader())
        .isEqualTo(new SiteId((4 + 8 % siteCount) % SITE_COUNT));

    assertThat(cluster.run(8, createEvenLoad(OPERATIONS_PER_SECOND)))
        .allMatch(move -> move.copiedBytes() == 0);
    assertThat(getRegionPlacement(3).leader()).isEqualTo(new SiteId(3));
  }

  @Test
  void copiesForSpikesEndWithThem() {
    runRotatingSpikes(60, 3);
    assertThat(cluster.run(1000, createEvenLoad(OPERATIONS_PER_SECOND)))
        .allMatch(move -> move.copiedBytes() == 0);
    assertRegionalLayout();
  }

  @Test
  void demandThatOutlastsTheRotatingSpikesGetsTheLeader() {
    runRotatingSpikes(60, 3);
    assertThat(getRegionPlacement(3).copies()).doesNotContain(new SiteId(2));
    List<Source> sources = new ArrayList<>(createEvenLoad(OPERATIONS_PER_SECOND));
    sources.add(createTellers(2, 3, 9_000));

    assertThat(sumCopiedBytes(cluster.run(180, sources))).isLessThanOrEqualTo(MAX_REGION_BYTES);

    assertThat(getRegionPlacement(3).leader()).isEqualTo(new SiteId(2));
    assertThat(getRegionPlacement(3).copies()).hasSizeLessThanOrEqualTo(6).contains(new SiteId(3));
  }

  @Test
  void spikesAtManySitesAtMostDoubleTheCopies() {
    cluster = new SyntheticCluster(12, 1, 50_000_000);
    bank = new SyntheticBank(1, 12, true);

    cluster.run(70, createEvenLoad(OPERATIONS_PER_SECOND));

    List<Move> moves =
        cluster.run(
            400,
            second -> {
              List<Source> sources = new ArrayList<>(createEvenLoad(OPERATIONS_PER_SECOND));
              sources.add(createTellers(4 + second / 50, 3, 9_000));
              return sources;
            });

    assertThat(moves).filteredOn(move -> move.copiedBytes() > 0).hasSizeLessThanOrEqualTo(3);
    assertThat(getRegionPlacement(3).copies()).hasSizeLessThanOrEqualTo(6);
  }

  private List<Move> runRotatingSpikes(int spikeSeconds, int siteCount) {
    convergeUnderEvenLoad();
    return cluster.run(
        9 * spikeSeconds,
        second -> {
          List<Source> sources = new ArrayList<>(createEvenLoad(OPERATIONS_PER_SECOND));
          sources.add(
              createTellers((4 + second / spikeSeconds % siteCount) % SITE_COUNT, 3, 9_000));
          return sources;
        });
  }

  @Test
  void regionOfManyGroupsFollowsItsClients() {
    convergeUnderEvenLoad();
    for (long customer = 19_800; customer > 6_000; customer -= 200) {
      cluster.splitOff(
          Families.toSpans(
              SyntheticBank.FAMILIES.getFirst(),
              KeyCodec.encode(3L, customer),
              KeyCodec.encode(3L, customer + 200)));
    }

    List<Move> moves = cluster.run(200, createShiftedLoad(3, 4));
    assertThat(listRegionLeaders(3))
        .as("leaders after %s", moves)
        .isSubsetOf(cluster.topology.getNodesOf(new SiteId(4)));
  }

  @Test
  void lastingShiftMovesTheRegionOnce() {
    convergeUnderEvenLoad();
    assertThat(getRegionPlacement(3).copies()).doesNotContain(new SiteId(4));
    List<Move> moves = cluster.run(120, createShiftedLoad(3, 4));
    assertThat(moves)
        .extracting(move -> move.decision().groupId())
        .hasSize(GROUPS_PER_REGION)
        .doesNotHaveDuplicates();
    assertThat(getRegionPlacement(3).leader()).isEqualTo(new SiteId(4));
  }

  @Test
  void slowOscillationStopsMovingTheRegion() {
    convergeUnderEvenLoad();
    List<Move> moves =
        cluster.run(900, second -> createShiftedLoad(3, second / 100 % 2 == 0 ? 4 : 3));
    assertThat(moves).hasSizeLessThanOrEqualTo(2 * GROUPS_PER_REGION);
  }

  @Test
  void hugeRegionsLeaveTheirHistoryUntilCopyingPaysBack() {
    cluster = new SyntheticCluster(SITE_COUNT, 2, 200_000_000_000L);
    List<Move> moves = cluster.run(120, createEvenLoad(OPERATIONS_PER_SECOND));
    long accountBytes = 200_000_000_000L / 100;
    assertThat(moves).allMatch(move -> move.copiedBytes() <= accountBytes);
    assertThat(getRegionPlacement(1).leader()).isEqualTo(new SiteId(1));
  }

  @Test
  void referenceTableLosesItsLeasesAndCopiesUnderWritesAndRegainsThem() {
    cluster.run(30, createReferenceLoad(0));
    assertThat(cluster.getPlacement(PRODUCT_KEY).readLeaseSites()).hasSize(SITE_COUNT - 1);

    cluster.run(3, createReferenceLoad(4_000));
    assertThat(cluster.getPlacement(PRODUCT_KEY).readLeaseSites()).isEmpty();
    cluster.run(27, createReferenceLoad(4_000));
    assertThat(cluster.getPlacement(PRODUCT_KEY).copies()).hasSize(3);
    assertThat(cluster.run(100, createReferenceLoad(4_000))).isEmpty();

    cluster.run(40, createReferenceLoad(0));
    assertThat(cluster.getPlacement(PRODUCT_KEY).readLeaseSites()).hasSize(SITE_COUNT - 1);
  }

  @ParameterizedTest(name = "{0} nodes of {1} cores")
  @CsvSource({"2, 1, 34000", "4, 1, 34000", "2, 2, 102000"})
  void everyNodeOfASiteLeadsAPartOfItsRegionBeforeThePeak(
      int nodesPerSite, int coreCount, int operationsPerSecond) {
    cluster = new SyntheticCluster(6, nodesPerSite, 400_000_000);
    bank = new SyntheticBank(1, 6, true);
    cluster
        .topology
        .getNodeIds()
        .forEach(node -> cluster.resources.put(node, new NodeResources(coreCount, 1L << 40, 0)));

    cluster.run(120, createEvenLoad(operationsPerSecond));

    assertRegionalLayout();
    // Site 0 also leads the shared tables.
    assertThat(listRegionLeaders(0)).hasSizeGreaterThanOrEqualTo(Math.max(2, nodesPerSite - 1));
    for (SiteId site : cluster.topology.getSites().subList(1, 6)) {
      assertThat(listRegionLeaders(site.value()))
          .containsExactlyInAnyOrderElementsOf(cluster.topology.getNodesOf(site));
    }
    assertThat(cluster.run(100, createPaydayLoad(operationsPerSecond, 4))).isEmpty();
  }

  @Test
  void lightLoadKeepsEachRegionInOneGroup() {
    cluster.run(90, createEvenLoad(2_000));
    assertThat(listRegionLeaders(3)).hasSize(1);
  }

  @ParameterizedTest(name = "{0} cores, {1} operations/s")
  @CsvSource({"1, 34000", "2, 102000"})
  void growingLoadSplitsASettledRegion(int coreCount, int operationsPerSecond) {
    cluster.setCoreCount(coreCount);
    cluster.run(90, createEvenLoad(2_000));
    List<Move> moves = cluster.run(20, createPaydayLoad(operationsPerSecond, 3));

    assertThat(listRegionLeaders(3)).as("leaders after %s", moves).hasSize(2);
  }

  @Test
  void nodeWithoutDiskSpaceGetsNoCopy() {
    NodeId fullNode = cluster.topology.getNodesOf(new SiteId(5)).getFirst();
    cluster.resources.put(fullNode, new NodeResources(2, 1_000, 0));
    convergeUnderEvenLoad();
    assertThat(cluster.getGroups())
        .noneMatch(group -> group.assignment().voters().contains(fullNode));
  }

  @Test
  void deadSiteIsReplacedEvenWithoutTraffic() {
    cluster.deadNodes.addAll(cluster.topology.getNodesOf(new SiteId(2)));
    assertThat(cluster.run(120, List.of()))
        .extracting(move -> move.decision().kind())
        .as("the hot key spaces are repaired first")
        .containsExactly(
            Decision.Kind.SPLIT, Decision.Kind.REPAIR, Decision.Kind.REPAIR, Decision.Kind.MERGE);
    assertThat(cluster.getGroups()).hasSize(1);
    assertThat(getRegionPlacement(0).copies()).containsExactly(toSites(0, 1, 3));
  }

  @Test
  void deadNodeIsReplacedWithinItsSite() {
    List<NodeId> siteNodes = cluster.topology.getNodesOf(new SiteId(2));
    cluster.deadNodes.add(siteNodes.getFirst());
    cluster.run(120, List.of());
    assertThat(cluster.getOwner(PRODUCT_KEY).assignment().voters())
        .contains(siteNodes.getLast())
        .doesNotContain(siteNodes.getFirst());
  }

  @Test
  void leaderFollowsTheClientsOfALostSiteAndReturnsWithThem() {
    convergeUnderEvenLoad();
    int substitute = findNearestSite(3);

    cluster.loseSite(new SiteId(3));
    cluster.run(3, createShiftedLoad(3, substitute));
    assertThat(getRegionPlacement(3).leader()).isEqualTo(new SiteId(substitute));
    assertThat(cluster.run(60, createShiftedLoad(3, substitute))).isEmpty();
    assertThat(listRegionLeaders(3)).hasSize(GROUPS_PER_REGION);

    cluster.restoreSites();
    assertThat(cluster.run(30, createShiftedLoad(3, substitute))).isEmpty();
    cluster.run(8, createEvenLoad(OPERATIONS_PER_SECOND));
    assertThat(getRegionPlacement(3).leader()).isEqualTo(new SiteId(3));
    assertThat(cluster.run(400, createEvenLoad(OPERATIONS_PER_SECOND))).isEmpty();
    assertRegionalLayout();
  }

  @Test
  void leaderThatHasReturnedWithItsClientsStays() {
    convergeUnderEvenLoad();
    int substitute = findNearestSite(3);
    List<GroupState> groups = cluster.getGroups();
    cluster.loseSite(new SiteId(3));
    cluster.run(30, createShiftedLoad(3, substitute));
    cluster.restoreSites();
    cluster.run(12, createShiftedLoad(3, substitute));

    groups.forEach(group -> cluster.transferLeader(group, group.assignment().leader()));

    assertThat(cluster.run(60, createEvenLoad(OPERATIONS_PER_SECOND))).isEmpty();
    assertRegionalLayout();
  }

  @Test
  void restartingSiteKeepsItsSmallCopy() {
    cluster = new SyntheticCluster(SITE_COUNT, 2, 4_000_000);
    convergeUnderEvenLoad();
    assertThat(getRegionPlacement(3).copies()).doesNotContain(new SiteId(4));

    cluster.loseSite(new SiteId(3));
    cluster.restartAllocator(/* keepsMemory= */ true);
    cluster.run(10, createShiftedLoad(3, 4));
    cluster.restoreSites();
    assertThat(getRegionPlacement(3).copies()).contains(new SiteId(3));

    cluster.run(10, createEvenLoad(OPERATIONS_PER_SECOND));
    assertThat(getRegionPlacement(3).leader()).isEqualTo(new SiteId(3));
  }

  @Test
  void substituteSiteWithoutACopyGetsTheLostOne() {
    convergeUnderEvenLoad();
    List<SiteId> expectedCopies = new ArrayList<>(getRegionPlacement(3).copies());
    assertThat(expectedCopies).doesNotContain(new SiteId(4));
    expectedCopies.set(expectedCopies.indexOf(new SiteId(3)), new SiteId(4));

    cluster.loseSite(new SiteId(3));
    cluster.run(30, createShiftedLoad(3, 4));

    assertThat(getRegionPlacement(3).leader()).isEqualTo(new SiteId(4));
    assertThat(getRegionPlacement(3).copies()).containsExactlyInAnyOrderElementsOf(expectedCopies);
  }

  @Test
  void displacedRegionGetsACopyNearItsNewLeader() {
    cluster = new SyntheticCluster(5, 1, 14_000_000);
    bank = new SyntheticBank(1, 5, false);
    cluster.run(30, createPaydayLoad(680, 0));
    List<Source> sources = new ArrayList<>(createPaydayLoad(680, 0));
    sources.set(0, createTellers(1, 0, sources.getFirst().operationsPerSecond()));

    cluster.loseSite(new SiteId(0));
    List<Move> moves = new ArrayList<>(cluster.run(3, sources));
    assertThat(getRegionPlacement(0).leader()).isEqualTo(new SiteId(1));
    moves.addAll(cluster.run(5, sources));
    assertThat(moves)
        .extracting(move -> move.decision().kind())
        .containsExactly(Decision.Kind.LEADER, Decision.Kind.REPLICAS);

    assertThat(getRegionPlacement(0).leader()).isEqualTo(new SiteId(1));
    assertThat(getRegionPlacement(0).copies()).containsExactly(toSites(1, 2, 4));
  }

  @Test
  void regionReturnsWholeAfterItsLostCopyWasRepaired() {
    convergeUnderEvenLoad();
    int substitute = findNearestSite(3);
    cluster.loseSite(new SiteId(3));
    cluster.run(10, createShiftedLoad(3, substitute));
    cluster.deadNodes.addAll(cluster.topology.getNodesOf(new SiteId(3)));
    cluster.run(30, createShiftedLoad(3, substitute));
    assertThat(getRegionPlacement(3).copies()).doesNotContain(new SiteId(3));

    cluster.deadNodes.clear();
    cluster.restoreSites();
    List<Move> moves = cluster.run(30, createEvenLoad(OPERATIONS_PER_SECOND));

    assertThat(moves).noneMatch(move -> move.decision().kind() == Decision.Kind.SPLIT);
    assertThat(getRegionPlacement(3).leader()).isEqualTo(new SiteId(3));
  }

  @Test
  void backlogOfAReturnedFollowerSiteTakesNoLeader() {
    convergeUnderEvenLoad();
    int follower = findNearestSite(3);
    cluster.loseSite(new SiteId(follower));
    cluster.run(20, createShiftedLoad(follower, findNearestSite(follower)));
    cluster.restoreSites();
    List<Source> sources = new ArrayList<>(createEvenLoad(OPERATIONS_PER_SECOND));
    sources.add(createTellers(follower, 3, 3 * sources.get(3).operationsPerSecond()));

    cluster.run(10, sources);

    assertThat(getRegionPlacement(3).leader()).isEqualTo(new SiteId(3));
  }

  @Test
  void siteThatKeepsFailingStopsGettingTheLeaderBack() {
    convergeUnderEvenLoad();
    int substitute = findNearestSite(3);
    int returnCount = 0;
    for (int outage = 0; outage < 10; outage++) {
      cluster.loseSite(new SiteId(3));
      cluster.run(20, createShiftedLoad(3, substitute));
      cluster.restoreSites();
      returnCount += cluster.run(20, createEvenLoad(OPERATIONS_PER_SECOND)).size();
    }
    assertThat(returnCount).isEqualTo(2 * GROUPS_PER_REGION);
  }
}
