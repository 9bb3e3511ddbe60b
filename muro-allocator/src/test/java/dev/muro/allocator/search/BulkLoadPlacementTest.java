package dev.muro.allocator.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.SiteId;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The layout during a bulk load, and when the first requests follow it. */
class BulkLoadPlacementTest extends SyntheticClusterTestBase {
  @Test
  void regionsThatSitesLoadSideBySideMoveThereWhileTheyAreSmall() {
    createBank(41, 5_000_000);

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
    assertThat(cluster.getGroups()).hasSize(42);
    assertThat(cluster.moves)
        .filteredOn(move -> move.copiedBytes() > 0)
        .hasSizeLessThanOrEqualTo(41);
  }

  @Test
  void loadThroughOneSiteIsSpreadAndThenFollowsItsClients() {
    createBank(41, 0);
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
  void bulkWritesDoNotMoveRowsThatHaveClients() {
    convergeUnderEvenLoad();

    assertThat(cluster.run(200, List.of(createLoader(0, 3), createLoader(1, 4)))).isEmpty();
  }

  @Test
  void growingGroupsAreSplitBetweenCustomersAndStayInPlace() {
    convergeUnderEvenLoad();
    cluster.setRegionBytes(10_000_000_000L);

    assertThat(cluster.run(300, createEvenLoad(OPERATIONS_PER_SECOND)))
        .noneMatch(move -> move.copiedBytes() > 0);
    assertThat(cluster.getGroups())
        .allMatch(group -> group.sizeBytes() <= SizePlanner.MAX_GROUP_BYTES);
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
