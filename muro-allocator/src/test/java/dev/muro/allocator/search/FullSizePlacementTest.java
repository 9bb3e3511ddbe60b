package dev.muro.allocator.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.allocator.search.SyntheticCluster.Move;
import dev.muro.allocator.search.SyntheticCluster.Source;
import dev.muro.allocator.workload.KeyAccess;
import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.types.KeyCodec;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Places 6 TB on 41 sites of 24 one-core nodes with disks of 23 GB, in virtual time. */
class FullSizePlacementTest extends SyntheticClusterTestBase {
  private static final int FULL_SITE_COUNT = 41;
  private static final int NODES_PER_SITE = 24;
  private static final long REGION_BYTES = 146_000_000_000L;
  private static final long MAX_NODE_BYTES = 20_000_000_000L;
  private static final int PEAK_RATE = 34_000;
  private static final int LOST_SITE = 5;

  @Test
  void disksAndLeadersAreBalancedAlsoAfterALostSite() {
    loadThroughTheSites();
    System.out.printf(
        "the load copied %.0f GB%n",
        cluster.moves.stream().mapToLong(Move::copiedBytes).sum() / 1e9);

    runMinutes(2, createEvenLoad(PEAK_RATE));
    assertThat(Collections.max(cluster.sumBytesByNode().values())).isLessThan(MAX_NODE_BYTES);
    assertThat(computeMaxLeaderShares()).isLessThan(1.5);

    cluster.loseSite(new SiteId(LOST_SITE));
    cluster.deadNodes.addAll(cluster.topology.getNodesOf(new SiteId(LOST_SITE)));
    runMinutes(4, List.of());
    assertThat(cluster.getGroups())
        .allMatch(
            group ->
                group.assignment().voters().stream()
                        .filter(node -> !cluster.deadNodes.contains(node))
                        .count()
                    >= 3);
    assertThat(Collections.max(cluster.sumBytesByNode().values())).isLessThan(MAX_NODE_BYTES);
  }

  private void loadThroughTheSites() {
    cluster = new SyntheticCluster(FULL_SITE_COUNT, NODES_PER_SITE, 5_000_000);
    bank = new SyntheticBank(Long.getLong("muro.seed", 1), FULL_SITE_COUNT, true);
    cluster.addSystemGroup();
    cluster.setCoreCount(1);
    cluster.useDisks(1, 23_000_000_000L, 0);
    // Only the final layout is checked, so fast copies and few rounds save time.
    cluster.copyBytesPerSecond = 1e9;
    cluster.roundIntervalSeconds = 5;
    List<Source> loaders =
        IntStream.range(0, FULL_SITE_COUNT)
            .mapToObj(site -> new Source(site, 2, () -> bank.drawBulkWrite(site)))
            .toList();
    for (long bytes = 5_000_000; bytes < 3 * REGION_BYTES; bytes *= 3) {
      cluster.setRegionBytes(Math.min(bytes, REGION_BYTES));
      cluster.run(30, loaders);
    }
  }

  private void runMinutes(int minuteCount, List<Source> sources) {
    for (int minute = 1; minute <= minuteCount; minute++) {
      cluster.maxRoundCpuNanos = 0;
      List<Move> moves = cluster.run(60, sources);
      System.out.printf(
          "minute %d: %d groups, %d moves, %.0f GB copied, at most %.1f GB on a node, longest round %d ms%n",
          minute,
          cluster.getGroups().size(),
          moves.size(),
          moves.stream().mapToLong(Move::copiedBytes).sum() / 1e9,
          Collections.max(cluster.sumBytesByNode().values()) / 1e9,
          cluster.maxRoundCpuNanos / 1_000_000);
    }
  }

  /**
   * Returns the highest ratio of a leader's accesses to the mean of its site. The first customer of
   * a region, a merchant whom no cut can divide, counts only in the mean.
   */
  private double computeMaxLeaderShares() {
    GroupIndex index = new GroupIndex(cluster.getGroups());
    double maxShares = 0;
    for (int region = 0; region < FULL_SITE_COUNT; region++) {
      Bytes merchant = KeyCodec.encode((long) region, 0L);
      Map<NodeId, Integer> counts = new TreeMap<>();
      int totalCount = 0;
      for (int draw = 0; draw < 96_000; draw++) {
        for (KeyAccess access : bank.drawTellerOperation(region).accesses()) {
          Bytes suffix = StorageKeys.getSuffix(access.key());
          if (StorageKeys.getKeySpaceId(access.key()) < SyntheticBank.PRODUCTS
              && suffix.startsWith(StorageKeys.truncateSuffix(merchant, 1))) {
            totalCount++;
            counts.merge(
                index.findOwner(access.key()).assignment().leader(),
                suffix.startsWith(merchant) ? 0 : 1,
                Integer::sum);
          }
        }
      }
      maxShares =
          Math.max(
              maxShares, (double) Collections.max(counts.values()) * NODES_PER_SITE / totalCount);
    }
    System.out.printf("the busiest leader has %.2f times the mean%n", maxShares);
    return maxShares;
  }
}
