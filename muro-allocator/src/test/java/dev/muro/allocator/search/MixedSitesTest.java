package dev.muro.allocator.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.allocator.search.SyntheticCluster.Move;
import dev.muro.allocator.search.SyntheticCluster.Source;
import dev.muro.common.Bytes;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.types.KeyCodec;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Sites of one-core nodes. The hot site and its two nearest also have some of four cores. For 1,000
 * nodes, set {@code muro.siteCount} to 41 and {@code muro.nodesPerSite} to 24.
 */
class MixedSitesTest extends SyntheticClusterTestBase {
  private static final int MIXED_SITE_COUNT = Integer.getInteger("muro.siteCount", 7);
  private static final int NODES_PER_SITE = Integer.getInteger("muro.nodesPerSite", 12);
  private static final int HOT_SITE = Integer.getInteger("muro.hotSite", 2);
  private static final int PEAK_RATE = 34_000;

  @ParameterizedTest
  @ValueSource(ints = {3, 6})
  void loadPutsTheHotRegionOnTheLargerNodesOfThreeSites(int largeNodeCount) {
    createCluster();
    enlargeNodes(largeNodeCount);
    loadThroughTheSites();

    assertThat(listRegionVoters()).allMatch(this::isLarge);
    assertThat(listRegionLeaders(HOT_SITE)).hasSize(largeNodeCount > 5 ? largeNodeCount : 1);

    runTraffic("even load", 120, createEvenLoad(PEAK_RATE));
    List<Move> peakMoves = runTraffic("payday", 120, createPaydayLoad(PEAK_RATE, HOT_SITE));

    assertThat(listRegionVoters()).allMatch(this::isLarge);
    assertThat(peakMoves).noneMatch(move -> move.copiedBytes() > 1_000_000);
    assertThat(cluster.getOwner(Bytes.EMPTY).assignment().leader()).matches(this::isLarge);
  }

  @ParameterizedTest(name = "already halved: {0}")
  @ValueSource(booleans = {false, true})
  void globalIndexIsSpreadOverAllSites(boolean isHalved) {
    createCluster();
    enlargeNodes(3);
    if (isHalved) {
      cluster.splitOff(
          Families.toSpans(SyntheticBank.FAMILIES.getLast(), KeyCodec.encode(500_000L), null));
    }

    runLoad(10_000_000);

    Map<SiteId, Long> leaderCounts =
        cluster.getGroups().stream()
            .filter(group -> group.bytesByKeySpace().containsKey(SyntheticBank.ACCOUNT_INDEX))
            .collect(
                Collectors.groupingBy(
                    group -> cluster.topology.getSiteOf(group.assignment().leader()),
                    Collectors.counting()));
    assertThat(leaderCounts).hasSizeGreaterThanOrEqualTo(Math.min(MIXED_SITE_COUNT, 24));
    assertThat(leaderCounts.values()).allMatch(count -> count <= 4);
    assertThat(leaderCounts.values().stream().mapToLong(Long::longValue).sum()).isBetween(18L, 34L);
  }

  @Test
  void requestsMoveTheHotRegionToLargerNodesThatAreAddedLater() {
    createCluster();
    loadThroughTheSites();
    enlargeNodes(6);

    runTraffic("even load", 300, createEvenLoad(PEAK_RATE));

    assertThat(listRegionLeaders(HOT_SITE)).allMatch(this::isLarge).hasSizeGreaterThan(3);
    assertThat(listRegionVoters())
        .filteredOn(node -> listMixedSites().contains(cluster.topology.getSiteOf(node)))
        .allMatch(this::isLarge);
  }

  private List<Move> runTraffic(String phase, int seconds, List<Source> sources) {
    cluster.searchCpuNanos = 0;
    cluster.maxRoundCpuNanos = 0;
    List<Move> moves = cluster.run(seconds, removeIndexReads(sources));
    System.out.printf(
        "%s: %s; CPU per round %d ms, at most %d ms%n",
        phase,
        cluster.describeMoves(moves),
        cluster.searchCpuNanos * cluster.roundIntervalSeconds / seconds / 1_000_000,
        cluster.maxRoundCpuNanos / 1_000_000);
    return moves;
  }

  private boolean isLarge(NodeId node) {
    return cluster.resources.get(node).coreCount() > 1;
  }

  private List<NodeId> listRegionVoters() {
    return LongStream.range(0, 200)
        .mapToObj(
            step -> SyntheticBank.createKey(SyntheticBank.ACCOUNTS, (long) HOT_SITE, step * 100))
        .flatMap(key -> cluster.getOwner(key).assignment().voters().stream())
        .distinct()
        .toList();
  }

  private void createCluster() {
    cluster = new SyntheticCluster(MIXED_SITE_COUNT, NODES_PER_SITE, 5_000_000);
    bank = new SyntheticBank(Long.getLong("muro.seed", 1), MIXED_SITE_COUNT, true);
    cluster.addKeySpaces(IntStream.range(100, 100 + Integer.getInteger("muro.sliceCount", 0)));
    cluster.addSystemGroup();
    cluster.setCoreCount(1);
  }

  private List<SiteId> listMixedSites() {
    return cluster.topology.getSites().stream()
        .sorted(
            Comparator.comparingDouble(
                site -> cluster.network.getRoundTripSeconds(new SiteId(HOT_SITE), site)))
        .limit(3)
        .toList();
  }

  private void enlargeNodes(int countPerSite) {
    listMixedSites().stream()
        .flatMap(site -> cluster.topology.getNodesOf(site).reversed().stream().limit(countPerSite))
        .forEach(node -> cluster.resources.put(node, new NodeResources(4, 1L << 40, 0)));
  }

  private void loadThroughTheSites() {
    runLoad(850_000_000);
    System.out.println("load: " + cluster.describeMoves(cluster.moves));
  }
}
