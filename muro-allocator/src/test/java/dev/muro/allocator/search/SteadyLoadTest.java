package dev.muro.allocator.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.allocator.search.SyntheticCluster.Move;
import dev.muro.allocator.search.SyntheticCluster.Source;
import dev.muro.common.SiteId;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A settled layout stays, although each group gets only a few noisy samples. */
class SteadyLoadTest extends SyntheticClusterTestBase {
  /** From 24 sites on, each has the smallest sample budget. */
  private static final int MANY_SITES = Integer.getInteger("muro.siteCount", 24);

  private static final int PEAK_RATE = 34_000;
  private static final int HOT_SITE = 7;

  @Test
  void paydayAndPausesOfTheOtherSitesCopyNothing() {
    cluster = new SyntheticCluster(MANY_SITES, 2, 100_000_000);
    bank = new SyntheticBank(Long.getLong("muro.seed", 1), MANY_SITES, true);
    cluster
        .topology
        .getNodeIds()
        .forEach(node -> cluster.resources.put(node, new NodeResources(2, 1L << 40, 0.3)));
    cluster.run(180, createEvenLoad(PEAK_RATE));
    cluster
        .topology
        .getNodesOf(new SiteId(HOT_SITE))
        .forEach(node -> cluster.resources.put(node, new NodeResources(2, 1L << 40, 0.9)));
    List<Source> payday = createPaydayLoad(PEAK_RATE, HOT_SITE);

    List<Move> paydayMoves = cluster.run(Integer.getInteger("muro.seconds", 200), payday);
    List<Move> pauseMoves =
        cluster.run(200, second -> second % 100 < 55 ? List.of(payday.get(HOT_SITE)) : payday);

    System.out.printf(
        "payday: %s; pauses: %s%n", describeMoves(paydayMoves), describeMoves(pauseMoves));
    assertThat(paydayMoves).isEmpty();
    assertThat(pauseMoves).isEmpty();
  }

  @Test
  void pauseOfAllClientsOnBusyNodesMovesNothing() {
    cluster
        .topology
        .getNodeIds()
        .forEach(node -> cluster.resources.put(node, new NodeResources(2, 1L << 40, 0.8)));
    cluster.run(180, createEvenLoad(OPERATIONS_PER_SECOND));
    List<Source> payday = createPaydayLoad(OPERATIONS_PER_SECOND, 3);
    // The sites resume one after another.
    assertThat(cluster.run(80, second -> payday.subList(0, Math.clamp(second - 20, 0, SITE_COUNT))))
        .isEmpty();
  }

  @Test
  void lightLoadAndItsEndMoveNothing() {
    convergeUnderEvenLoad();
    assertThat(cluster.run(400, createEvenLoad(100))).isEmpty();
    assertThat(cluster.run(30, createEvenLoad(OPERATIONS_PER_SECOND))).isEmpty();
  }

  @ParameterizedTest(name = "{0} cores, {1} operations/s")
  @CsvSource({"1, 34000", "2, 102000"})
  void lightLoadKeepsTheHalvesOfARegionApart(int coreCount, int operationsPerSecond) {
    cluster.setCoreCount(coreCount);
    cluster.run(90, createEvenLoad(operationsPerSecond));
    assertThat(listRegionLeaders(3)).hasSize(2);
    assertThat(cluster.run(400, createEvenLoad(100))).isEmpty();
    assertThat(cluster.run(30, createEvenLoad(operationsPerSecond))).isEmpty();
  }

  @Test
  void restartOfASiteDoesNotMergeItsRegionWithTheSubstitutes() {
    cluster = new SyntheticCluster(3, 1, 10_000_000);
    bank = new SyntheticBank(1, 3, true);
    List<Source> evenLoad = createEvenLoad(300);
    cluster.run(300, evenLoad);

    cluster.loseSite(new SiteId(1));
    cluster.run(3, List.of(evenLoad.get(0), evenLoad.get(2)));
    int substitute = getRegionPlacement(1).leader().value();
    List<Source> displacedLoad =
        List.of(evenLoad.get(0), createTellers(substitute, 1, 100), evenLoad.get(2));
    cluster.run(8, displacedLoad);
    cluster.restoreSites();

    // The clients return later than their site.
    assertThat(cluster.run(30, displacedLoad)).isEmpty();
    assertThat(cluster.run(60, evenLoad)).hasSize(1);
    assertThat(getRegionPlacement(1).leader()).isEqualTo(new SiteId(1));
  }

  private static String describeMoves(List<Move> moves) {
    return "%d moves, %d MB"
        .formatted(moves.size(), moves.stream().mapToLong(Move::copiedBytes).sum() / 1_000_000);
  }
}
