package dev.muro.allocator.search;

import static dev.muro.allocator.search.SyntheticBank.createKey;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.allocator.search.SyntheticCluster.Move;
import dev.muro.allocator.search.SyntheticCluster.Source;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Loads onto disks that two nodes share, and that compactions fill for minutes. */
class SmallDiskTest extends SyntheticClusterTestBase {
  private static final int LOADED_SITE_COUNT = Integer.getInteger("muro.siteCount", 14);
  private static final long REGION_BYTES = 3_200_000_000L;
  private static final long OTHER_BYTES = 4_000_000_000L;
  private static final int LOAD_STEP_COUNT = 40;
  private static final int HOT_SITE = 2;

  private SyntheticDisks disks;

  @Test
  void loadMovesFewBytesAndPaydayNone() {
    List<Move> loadMoves = loadThroughTheSites(24_000_000_000L);

    assertThat(computeMovedShare(loadMoves)).isLessThan(0.05);
    assertThat(disks.minFreeBytes).isGreaterThan(1_000_000_000L);
    assertThat(runPayday()).allMatch(move -> move.copiedBytes() < 1_000_000);
    assertThat(cluster.returningMoves).isEmpty();
    assertRegionsAreWholeAtTheirSites();
  }

  @Test
  void fullFileSystemsGiveUpOneCopyEachAndNoLeader() {
    List<Move> evictions =
        loadThroughTheSites(20_000_000_000L).stream()
            .filter(move -> move.decision().reason().startsWith("free the disk"))
            .toList();

    // Only the sites that follow three others exceed their limits.
    assertThat(evictions)
        .isNotEmpty()
        .extracting(move -> move.decision().reason().replaceAll("-\\d+$", ""))
        .doesNotHaveDuplicates();
    assertThat(runPayday()).allMatch(move -> move.copiedBytes() < 1_000_000);
    assertThat(cluster.returningMoves).isEmpty();
    assertRegionsAreWholeAtTheirSites();
  }

  @Test
  void filesOfOtherProgramsDisplaceCopiesOnlyIfTheyStay() {
    loadThroughTheSites(28_000_000_000L);
    NodeId node = cluster.topology.getNodesOf(new SiteId(HOT_SITE)).getFirst();

    disks.setOtherBytes(node, 17_000_000_000L);
    assertThat(cluster.run(500, List.of())).isEmpty();
    assertThat(cluster.run(800, List.of()))
        .isNotEmpty()
        .allMatch(move -> move.decision().reason().startsWith("free the disk of r02"));

    disks.setOtherBytes(node, OTHER_BYTES);
    assertThat(cluster.run(1300, List.of())).isEmpty();
    assertRegionsAreWholeAtTheirSites();
  }

  @Test
  void fileSystemThatRefusesWritesIsRelievedAfterAMinute() {
    loadThroughTheSites(28_000_000_000L);
    NodeId node = cluster.topology.getNodesOf(new SiteId(HOT_SITE)).getFirst();

    disks.setOtherBytes(node, 23_000_000_000L);

    assertThat(cluster.run(50, List.of())).isEmpty();
    assertThat(cluster.run(40, List.of()))
        .isNotEmpty()
        .allMatch(move -> move.decision().reason().startsWith("free the disk of r02"));
  }

  private List<Move> runPayday() {
    return cluster.run(60, removeIndexReads(createPaydayLoad(34_000, HOT_SITE)));
  }

  private void assertRegionsAreWholeAtTheirSites() {
    for (long region = 0; region < LOADED_SITE_COUNT; region++) {
      assertThat(getRegionPlacement(region).leader()).isEqualTo(new SiteId((int) region));
      assertThat(cluster.getOwner(createKey(SyntheticBank.ACCOUNTS, region, 0L)))
          .isEqualTo(cluster.getOwner(createKey(SyntheticBank.HISTORY, region, 19_999L)));
    }
  }

  private double computeMovedShare(List<Move> moves) {
    double share =
        (double) moves.stream().mapToLong(Move::copiedBytes).sum()
            / cluster.getGroups().stream().mapToLong(GroupState::sizeBytes).sum();
    System.out.printf("the load moved %.1f%% of its bytes%n", 100 * share);
    return share;
  }

  private List<Move> loadThroughTheSites(long diskBytes) {
    cluster = new SyntheticCluster(LOADED_SITE_COUNT, 2, 5_000_000);
    bank = new SyntheticBank(1, LOADED_SITE_COUNT, true);
    disks = cluster.useDisks(2, diskBytes, OTHER_BYTES);
    cluster.roundIntervalSeconds = 4;
    List<Source> loaders =
        IntStream.range(0, LOADED_SITE_COUNT)
            .mapToObj(site -> new Source(site, 2, () -> bank.drawBulkWrite(site)))
            .toList();
    cluster.run(30, loaders);
    for (int step = 1; step <= LOAD_STEP_COUNT; step++) {
      cluster.setRegionBytes(REGION_BYTES * step / LOAD_STEP_COUNT);
      cluster.run(30, loaders);
    }
    cluster.run(1500, List.of());
    return List.copyOf(cluster.moves);
  }
}
