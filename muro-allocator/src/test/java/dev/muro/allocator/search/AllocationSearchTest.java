package dev.muro.allocator.search;

import static dev.muro.allocator.search.SyntheticBank.createKey;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.allocator.search.SyntheticCluster.Move;
import dev.muro.allocator.search.SyntheticCluster.Source;
import dev.muro.common.Bytes;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.cost.Placement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AllocationSearchTest {
  private static final Bytes PRODUCT_KEY = createKey(SyntheticBank.PRODUCTS, 0L);
  private static final int SITE_COUNT = 7;
  private static final int GROUPS_PER_REGION = 2;
  private static final int OPERATIONS_PER_SECOND = 10_200;

  private SyntheticCluster cluster = new SyntheticCluster(SITE_COUNT, 2, 200_000_000);
  private SyntheticBank bank = new SyntheticBank(1, SITE_COUNT, true);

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
    assertThat(cluster.getGroups()).hasSize(siteCount * nodesPerSite + 2);
    assertThat(cluster.run(100, createPaydayLoad(operationsPerSecond, 3))).isEmpty();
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
  void alternatingSpikesMoveNothing() {
    convergeUnderEvenLoad();
    List<Move> moves =
        cluster.run(
            300,
            second -> {
              List<Source> sources = new ArrayList<>(createEvenLoad(OPERATIONS_PER_SECOND));
              sources.add(createTellers(second / 20 % 2 == 0 ? 4 : 5, 3, 9_000));
              return sources;
            });
    assertThat(moves).isEmpty();
  }

  @Test
  void lastingShiftMovesTheRegionOnce() {
    convergeUnderEvenLoad();
    assertThat(getRegionPlacement(3).copies()).doesNotContain(new SiteId(4));
    List<Move> moves = cluster.run(300, createShiftedLoad(3, 4));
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
  void hugeRegionsGetOnlyMovesThatCopyNothingUntilCopyingPaysBack() {
    cluster = new SyntheticCluster(SITE_COUNT, 2, 200_000_000_000L);
    List<Move> moves = cluster.run(120, createEvenLoad(OPERATIONS_PER_SECOND));
    assertThat(moves).allMatch(move -> move.copiedBytes() < 1_000_000);
    assertThat(getRegionPlacement(1).leader()).isEqualTo(new SiteId(1));
  }

  @Test
  void referenceTableLosesItsLeasesAndCopiesUnderWritesAndRegainsThem() {
    cluster.run(30, createReferenceLoad(0));
    assertThat(cluster.getPlacement(PRODUCT_KEY).readLeaseSites()).hasSize(SITE_COUNT - 1);

    cluster.run(40, createReferenceLoad(4_000));
    assertThat(cluster.getPlacement(PRODUCT_KEY).readLeaseSites()).isEmpty();
    assertThat(cluster.getPlacement(PRODUCT_KEY).copies()).hasSize(3);
    assertThat(cluster.run(100, createReferenceLoad(4_000))).isEmpty();

    cluster.run(40, createReferenceLoad(0));
    assertThat(cluster.getPlacement(PRODUCT_KEY).readLeaseSites()).hasSize(SITE_COUNT - 1);
  }

  @ParameterizedTest(name = "{0} nodes of {1} cores")
  @CsvSource({"2, 2", "4, 1"})
  void everyNodeOfASiteLeadsAPartOfItsRegionBeforeThePeak(int nodesPerSite, int coreCount) {
    cluster = new SyntheticCluster(6, nodesPerSite, 400_000_000);
    bank = new SyntheticBank(1, 6, true);
    cluster
        .topology
        .getNodeIds()
        .forEach(node -> cluster.resources.put(node, new NodeResources(coreCount, 1L << 40)));

    cluster.run(120, createEvenLoad(34_000));

    assertRegionalLayout();
    // Site 0 also leads the shared tables.
    assertThat(listRegionLeaders(0)).hasSizeGreaterThanOrEqualTo(Math.max(2, nodesPerSite - 1));
    for (SiteId site : cluster.topology.getSites().subList(1, 6)) {
      assertThat(listRegionLeaders(site.value()))
          .containsExactlyInAnyOrderElementsOf(cluster.topology.getNodesOf(site));
    }
    assertThat(cluster.run(100, createPaydayLoad(34_000, 4))).isEmpty();
  }

  @Test
  void lightLoadKeepsEachRegionInOneGroup() {
    cluster.run(90, createEvenLoad(2_000));
    assertThat(listRegionLeaders(3)).hasSize(1);
  }

  @Test
  void growingLoadSplitsASettledRegion() {
    cluster.run(90, createEvenLoad(2_000));
    cluster.run(20, createPaydayLoad(34_000, 3));
    assertThat(listRegionLeaders(3)).hasSize(2);
  }

  @Test
  void nodeWithoutDiskSpaceGetsNoCopy() {
    NodeId fullNode = cluster.topology.getNodesOf(new SiteId(5)).getFirst();
    cluster.resources.put(fullNode, new NodeResources(2, 1_000));
    convergeUnderEvenLoad();
    assertThat(cluster.getGroups())
        .noneMatch(group -> group.assignment().voters().contains(fullNode));
  }

  @Test
  void deadSiteIsReplacedEvenWithoutTraffic() {
    cluster.deadNodes.addAll(cluster.topology.getNodesOf(new SiteId(2)));
    List<Move> moves = cluster.run(120, List.of());
    assertThat(moves).singleElement().matches(m -> m.decision().kind() == Decision.Kind.REPAIR);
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
    cluster.run(6, createShiftedLoad(3, substitute));
    assertThat(getRegionPlacement(3).leader()).isEqualTo(new SiteId(substitute));
    assertThat(cluster.run(60, createShiftedLoad(3, substitute)))
        .allMatch(move -> move.decision().kind() == Decision.Kind.REBALANCE);
    assertThat(listRegionLeaders(3)).hasSize(GROUPS_PER_REGION);

    cluster.restoreSites();
    assertThat(cluster.run(30, createShiftedLoad(3, substitute))).isEmpty();
    cluster.run(8, createEvenLoad(OPERATIONS_PER_SECOND));
    assertThat(getRegionPlacement(3).leader()).isEqualTo(new SiteId(3));
    assertThat(cluster.run(400, createEvenLoad(OPERATIONS_PER_SECOND))).isEmpty();
    assertRegionalLayout();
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
    assertThat(cluster.run(8, sources)).hasSize(1);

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

  private List<NodeId> listRegionLeaders(long region) {
    return LongStream.range(0, 20_000)
        .mapToObj(customer -> cluster.getOwner(createKey(SyntheticBank.ACCOUNTS, region, customer)))
        .map(group -> group.assignment().leader())
        .distinct()
        .toList();
  }

  private int findNearestSite(int site) {
    return IntStream.range(0, SITE_COUNT)
        .filter(other -> other != site)
        .boxed()
        .min(
            Comparator.comparingDouble(
                other -> cluster.network.getRoundTripSeconds(new SiteId(site), new SiteId(other))))
        .orElseThrow();
  }

  private void convergeUnderEvenLoad() {
    cluster.run(90, createEvenLoad(OPERATIONS_PER_SECOND));
    assertRegionalLayout();
  }

  private void assertRegionalLayout() {
    List<SiteId> sites = cluster.network.getSites();
    for (SiteId home : sites) {
      long region = home.value();
      Placement placement = getRegionPlacement(region);
      assertThat(placement.leader()).isEqualTo(home);
      assertThat(placement.copies()).hasSize(3).doesNotHaveDuplicates();
      assertThat(placement.readLeaseSites()).isEmpty();
      assertThat(findNearestRoundTrip(home, placement.copies()))
          .as("round trip from %s to the nearest copy of %s", home, placement)
          .isEqualTo(findNearestRoundTrip(home, sites));
      assertThat(
              cluster
                  .getPlacement(createKey(SyntheticBank.HISTORY, region, Long.MAX_VALUE))
                  .leader())
          .isEqualTo(home);
      for (long customer = 0; customer < 20_000; customer += 100) {
        assertThat(cluster.getOwner(createKey(SyntheticBank.CUSTOMERS, region, customer)))
            .isEqualTo(
                cluster.getOwner(
                    createKey(SyntheticBank.HISTORY, region, customer, Long.MAX_VALUE)));
      }
    }
    assertThat(cluster.getPlacement(PRODUCT_KEY).readLeaseSites()).hasSize(sites.size() - 1);
  }

  private double findNearestRoundTrip(SiteId home, List<SiteId> sites) {
    return sites.stream()
        .filter(site -> !site.equals(home))
        .mapToDouble(site -> cluster.network.getRoundTripSeconds(home, site))
        .min()
        .orElseThrow();
  }

  private Placement getRegionPlacement(long region) {
    return cluster.getPlacement(createKey(SyntheticBank.ACCOUNTS, region, 0L));
  }

  private Source createTellers(int site, int region, double operationsPerSecond) {
    return new Source(site, operationsPerSecond, () -> bank.drawTellerOperation(region));
  }

  private List<Source> createEvenLoad(double operationsPerSecond) {
    int siteCount = cluster.network.getSites().size();
    return IntStream.range(0, siteCount)
        .mapToObj(site -> createTellers(site, site, operationsPerSecond / siteCount))
        .toList();
  }

  private List<Source> createPaydayLoad(double operationsPerSecond, int hotSite) {
    int siteCount = cluster.network.getSites().size();
    List<Source> sources =
        new ArrayList<>(createEvenLoad(0.4 * operationsPerSecond * siteCount / (siteCount - 1)));
    sources.set(hotSite, createTellers(hotSite, hotSite, 0.6 * operationsPerSecond));
    return sources;
  }

  /** Returns even load in which {@code site} serves the customers of {@code region}. */
  private List<Source> createShiftedLoad(int region, int site) {
    List<Source> sources = new ArrayList<>(createEvenLoad(OPERATIONS_PER_SECOND));
    sources.set(region, createTellers(site, region, sources.get(region).operationsPerSecond()));
    return sources;
  }

  private List<Source> createReferenceLoad(double updatesPerSecond) {
    List<Source> sources = new ArrayList<>();
    for (int site = 0; site < SITE_COUNT; site++) {
      sources.add(new Source(site, 1_000, bank::drawProductRead));
      sources.add(new Source(site, updatesPerSecond / SITE_COUNT, bank::drawProductUpdate));
    }
    return sources;
  }

  private static SiteId[] toSites(int... indexes) {
    return IntStream.of(indexes).mapToObj(SiteId::new).toArray(SiteId[]::new);
  }
}
