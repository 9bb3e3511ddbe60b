package dev.muro.allocator.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.allocator.policy.AllocatorPolicy;
import dev.muro.allocator.search.SyntheticCluster.Move;
import dev.muro.allocator.search.SyntheticCluster.Source;
import dev.muro.common.Bytes;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.types.KeyCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The layout before and during a peak at one site. */
class HotSiteTest extends SyntheticClusterTestBase {
  private static final int PEAK_RATE = 34_000;

  @Test
  void loadThroughTheSitesEndsInTheLayoutForPayday() {
    loadThroughTheSites();
    NodeId scanningNode = listRegionLeaders(0).getFirst();
    cluster.resources.put(scanningNode, new NodeResources(2, 1L << 40, 1));
    cluster.run(20, List.of(new Source(0, 2, bank::drawProductRead)));
    cluster.setCoreCount(2);

    List<Move> moves = new ArrayList<>(cluster.run(60, createEvenLoad(PEAK_RATE)));
    cluster.setUtilization(3, 0.95);
    moves.addAll(cluster.run(200, createPaydayLoad(PEAK_RATE, 3)));

    List<GroupState> regions =
        LongStream.range(0, SITE_COUNT)
            .mapToObj(
                region ->
                    cluster.getOwner(SyntheticBank.createKey(SyntheticBank.ACCOUNTS, region, 0L)))
            .toList();
    for (int region = 0; region < SITE_COUNT; region++) {
      GroupState group = regions.get(region);
      assertThat(listRegionLeaders(region)).hasSize(1);
      assertThat(moves)
          .noneMatch(
              move -> move.decision().groupId().equals(group.id()) && move.copiedBytes() > 0);
      // The leader follows no other region, unless its sibling follows two more than it did.
      List<NodeId> nodes = cluster.topology.getNodesOf(new SiteId(region));
      assertThat(group.assignment().leader()).isEqualTo(nodes.getLast());
      long siblingCount = countCopies(regions, nodes.getFirst());
      long followedCount = countCopies(regions, nodes.getLast()) - 1;
      assertThat(followedCount).isEqualTo(Math.max(0, siblingCount + followedCount - 1) / 2);
    }
  }

  @Test
  void leaderThatCompilationAndCompactionSaturateKeepsItsRegion() {
    loadThroughTheSites();
    cluster.setUtilization(3, 0.35);
    cluster.resources.put(
        listRegionLeaders(3).getFirst(), new NodeResources(2, 1L << 40, 0.9, 0.4, false));

    cluster.run(240, createEvenLoad(PEAK_RATE));

    assertThat(listRegionLeaders(3)).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void leaderThatIsSaturatedByItsRequestsSharesItsRegion(boolean isPayday) {
    loadThroughTheSites();
    cluster.setUtilization(3, 0.35);
    cluster.resources.put(listRegionLeaders(3).getFirst(), new NodeResources(2, 1L << 40, 0.9));

    List<Move> moves =
        cluster.run(60, isPayday ? createPaydayLoad(PEAK_RATE, 3) : createEvenLoad(PEAK_RATE));

    assertThat(listRegionLeaders(3)).as("leaders after %s", moves).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void saturatedLeaderBesideAHalfBusyMirrorGivesUpOnlyASecondGroup(boolean hasTwoGroups) {
    loadThroughTheSites();
    if (hasTwoGroups) {
      cluster.splitOff(
          Families.toSpans(
              SyntheticBank.FAMILIES.getFirst(), KeyCodec.encode(3L, 2_000L), KeyCodec.encode(4L)));
    }
    NodeId leader = listRegionLeaders(3).getFirst();
    List<Source> payday = removeIndexReads(createPaydayLoad(PEAK_RATE, 3));
    cluster.setUtilization(3, 0.51);
    cluster.resources.put(leader, new NodeResources(2, 1L << 40, 0.98));

    for (int second = 0; second < 60 && listRegionLeaders(3).size() == 1; second++) {
      cluster.run(1, payday);
    }
    cluster.setUtilization(3, 0.76);

    assertThat(listRegionLeaders(3)).hasSize(hasTwoGroups ? 2 : 1);
    assertThat(cluster.run(60, payday)).allMatch(move -> move.copiedBytes() == 0);
  }

  @Test
  void shortPeakNeitherCutsNorCopiesALargeRegion() {
    loadThroughTheSites();
    cluster.setRegionBytes(3_200_000_000L);
    List<Source> payday = removeIndexReads(createPaydayLoad(PEAK_RATE, 3));
    cluster.run(60, removeIndexReads(createEvenLoad(PEAK_RATE)));
    cluster.setUtilization(3, 0.35);
    cluster.resources.put(listRegionLeaders(3).getFirst(), new NodeResources(2, 1L << 40, 0.9));

    assertThat(cluster.run(150, payday))
        .noneMatch(move -> move.copiedBytes() > 0 || move.decision().kind() == Decision.Kind.SPLIT);

    List<Move> laterMoves = cluster.run(300, payday);
    Move copy =
        laterMoves.stream().filter(move -> move.copiedBytes() > 0).findFirst().orElseThrow();
    assertThat(laterMoves.getFirst().decision().kind()).isEqualTo(Decision.Kind.SPLIT);
    assertThat(copy.startSecond() - laterMoves.getFirst().startSecond()).isLessThan(10);
  }

  @Test
  void overloadOfAllNodesOfASiteCutsNothing() {
    loadThroughTheSites();
    cluster.run(60, removeIndexReads(createEvenLoad(PEAK_RATE)));
    cluster.setUtilization(3, 1);

    assertThat(cluster.run(60, removeIndexReads(createPaydayLoad(4 * PEAK_RATE, 3))))
        .noneMatch(move -> move.decision().reason().endsWith("nodes of r03"));
  }

  @Test
  void coldNodeGetsABusyLeaderOnlyOnceItIsWarm() {
    convergeUnderEvenLoad();
    int site = findNearestSite(3);
    cluster
        .topology
        .getNodesOf(new SiteId(site))
        .forEach(
            node -> cluster.resources.put(node, NodeResources.DEFAULT.withHealth(false, true)));

    cluster.run(30, createShiftedLoad(3, site));
    assertThat(getRegionPlacement(3).leader()).isEqualTo(new SiteId(3));

    cluster.setUtilization(site, 0);
    cluster.run(10, createShiftedLoad(3, site));
    assertThat(getRegionPlacement(3).leader()).isEqualTo(new SiteId(site));
  }

  @Test
  void successorKeepsLoadedRegionsWhole() {
    loadThroughTheSites();
    cluster.setRegionBytes(3_200_000_000L);
    cluster.run(60, List.of());

    cluster.restartAllocator(true);

    assertThat(cluster.run(60, List.of())).isEmpty();
    assertThat(cluster.getSearchMemory().groups().values())
        .filteredOn(entry -> entry.loaderSite() != null)
        .hasSize(SITE_COUNT);
  }

  @Test
  void allocatorLeavesTheStandbyBeforeAnUnannouncedPeakSaturatesItsSite() {
    cluster.addSystemGroup();
    convergeUnderEvenLoad();
    assertThat(findNearestSite(2)).isEqualTo(cluster.getPlacement(Bytes.EMPTY).leader().value());

    cluster.setUtilization(2, 0.55);
    cluster.run(10, createPaydayLoad(OPERATIONS_PER_SECOND, 2));

    assertThat(cluster.getPlacement(Bytes.EMPTY).leader().value()).isNotIn(2, findNearestSite(2));
    cluster.restartAllocator(true);
    assertThat(cluster.run(60, createPaydayLoad(OPERATIONS_PER_SECOND, 2))).isEmpty();
  }

  @Test
  void allocatorLeavesTheStandbyOfAnAnnouncedPeak() {
    cluster.addSystemGroup();
    convergeUnderEvenLoad();
    assertThat(findNearestSite(2)).isEqualTo(cluster.getPlacement(Bytes.EMPTY).leader().value());

    cluster.policy =
        cluster.policy.withPeak(new AllocatorPolicy.Peak(new SiteId(2), 5_000, 0, 1), 0);
    cluster.run(10, createEvenLoad(OPERATIONS_PER_SECOND));

    assertThat(cluster.getPlacement(Bytes.EMPTY).leader().value()).isNotIn(2, findNearestSite(2));
    assertThat(cluster.run(60, createEvenLoad(OPERATIONS_PER_SECOND))).isEmpty();
  }

  @Test
  void saturatedSiteHandsOverTheGlobalIndexAndKeepsItsRegion() {
    loadThroughTheSites();
    int hotSite = listIndexLeaderSites().getLast().value();
    cluster.run(60, removeIndexReads(createEvenLoad(PEAK_RATE)));
    List<Source> payday = removeIndexReads(createPaydayLoad(PEAK_RATE, hotSite));
    assertThat(listIndexLeaderSites()).contains(new SiteId(hotSite));

    cluster.setUtilization(hotSite, 0.7);
    assertThat(cluster.run(20, payday)).as("moves during the ramp").isEmpty();
    cluster.setUtilization(hotSite, 0.9);
    assertThat(cluster.run(10, payday)).allMatch(move -> move.copiedBytes() == 0);

    assertThat(listIndexLeaderSites()).doesNotContain(new SiteId(hotSite));
    assertThat(getRegionPlacement(hotSite).leader()).isEqualTo(new SiteId(hotSite));
    cluster.setUtilization(hotSite, 0.6);
    assertThat(cluster.run(100, payday)).isEmpty();
  }

  @Test
  void announcedPeakMovesTheGlobalIndexOffItsSiteAndPastItsStandby() {
    loadThroughTheSites();
    SiteId hotSite = listIndexLeaderSites().getLast();
    List<Source> evenLoad = removeIndexReads(createEvenLoad(OPERATIONS_PER_SECOND));
    cluster.setUtilization(hotSite.value(), 0.1);
    cluster.run(60, evenLoad);

    cluster.policy = cluster.policy.withPeak(new AllocatorPolicy.Peak(hotSite, 25_000, 0, 1), 0);
    List<Move> moves = cluster.run(10, evenLoad);

    assertThat(listIndexLeaderSites()).doesNotContain(hotSite);
    assertThat(moves)
        .isNotEmpty()
        .allMatch(move -> move.copiedBytes() == 0)
        .extracting(move -> ((Action.Reassign) move.decision().action()).target().leader())
        .doesNotContainAnyElementsOf(
            cluster.topology.getNodesOf(new SiteId(findNearestSite(hotSite.value()))));
  }

  @Test
  void reliefDuringTheFirstRequestsDoesNotDelayTheRegions() {
    cluster = new SyntheticCluster(SITE_COUNT, 2, 20_000_000);
    for (long region = 1; region < SITE_COUNT; region++) {
      cluster.splitOff(
          Families.toSpans(
              SyntheticBank.FAMILIES.getFirst(),
              KeyCodec.encode(region),
              KeyCodec.encode(region + 1)));
    }
    cluster.setUtilization(0, 1);
    assertThat(cluster.run(20, List.of(new Source(0, 50, bank::drawProductRead)))).isEmpty();

    cluster.run(30, createPaydayLoad(PEAK_RATE, 0));

    assertRegionalLayout();
  }

  @Test
  void copyForQueriesWaitsUntilTheLeaderHasIdleCores() {
    convergeUnderEvenLoad();
    SiteId querySite = new SiteId(4);
    cluster.setUtilization(3, 0.95);
    cluster.copyGains = new CopyGains(Map.of(querySite, Map.of(SyntheticBank.HISTORY, 5e-5)));

    cluster.run(200, createPaydayLoad(OPERATIONS_PER_SECOND, 3));
    Bytes historyKey = SyntheticBank.createKey(SyntheticBank.HISTORY, 3L, 0L);
    assertThat(cluster.getPlacement(historyKey).copies()).doesNotContain(querySite);

    cluster.setUtilization(3, 0.65);
    assertThat(cluster.run(60, createPaydayLoad(OPERATIONS_PER_SECOND, 3)))
        .noneMatch(move -> move.copiedBytes() > 0);

    cluster.setUtilization(3, 0.4);
    cluster.run(60, createPaydayLoad(OPERATIONS_PER_SECOND, 3));
    assertThat(cluster.getPlacement(historyKey).copies()).contains(querySite);
  }

  @Test
  void halvedRegionIsReunitedOnLargerNodes() {
    cluster.setCoreCount(1);
    cluster.run(90, createEvenLoad(PEAK_RATE));
    assertThat(listRegionLeaders(3)).hasSize(2);

    cluster.setCoreCount(2);
    cluster.restartAllocator(true);
    cluster.run(300, createEvenLoad(PEAK_RATE));

    assertThat(cluster.getOwner(SyntheticBank.createKey(SyntheticBank.ACCOUNTS, 3L, 0L)))
        .isEqualTo(cluster.getOwner(SyntheticBank.createKey(SyntheticBank.ACCOUNTS, 3L, 19_000L)));
    assertThat(cluster.run(60, createPaydayLoad(PEAK_RATE, 3)))
        .noneMatch(move -> move.decision().kind() == Decision.Kind.SPLIT);
  }

  private static long countCopies(List<GroupState> groups, NodeId node) {
    return groups.stream().filter(group -> group.assignment().voters().contains(node)).count();
  }

  private void loadThroughTheSites() {
    cluster = new SyntheticCluster(SITE_COUNT, 2, 5_000_000);
    List<Source> loaders =
        IntStream.range(0, SITE_COUNT)
            .mapToObj(site -> new Source(site, 2, () -> bank.drawBulkWrite(site)))
            .toList();
    cluster.run(20, loaders);
    cluster.setRegionBytes(350_000_000);
    cluster.run(20, loaders);
  }

  private List<SiteId> listIndexLeaderSites() {
    return LongStream.range(0, 20)
        .mapToObj(
            step ->
                cluster
                    .getPlacement(
                        SyntheticBank.createKey(SyntheticBank.ACCOUNT_INDEX, step * 50_000))
                    .leader())
        .distinct()
        .toList();
  }
}
