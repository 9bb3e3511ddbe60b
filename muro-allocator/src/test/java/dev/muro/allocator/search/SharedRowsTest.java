package dev.muro.allocator.search;

import static dev.muro.allocator.search.SyntheticBank.ACCOUNTS;
import static dev.muro.allocator.search.SyntheticBank.CUSTOMERS;
import static dev.muro.allocator.search.SyntheticBank.HISTORY;
import static dev.muro.allocator.search.SyntheticBank.createKey;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.muro.allocator.policy.AllocatorPolicy;
import dev.muro.allocator.search.SyntheticCluster.Move;
import dev.muro.allocator.search.SyntheticCluster.Source;
import dev.muro.allocator.workload.KeyAccess;
import dev.muro.allocator.workload.KeyAccess.Kind;
import dev.muro.allocator.workload.OperationSample;
import dev.muro.common.Bytes;
import dev.muro.common.SiteId;
import dev.muro.cost.CostModel;
import dev.muro.cost.Placement;
import dev.muro.cost.PlacementCosts;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Workloads in which other sites use some tables of a region, beside its own tellers. */
class SharedRowsTest extends SyntheticClusterTestBase {
  private static final int REGION = 3;
  private static final int ROW_COUNT = 20_000;
  private static final Bytes CUSTOMER_KEY = createKey(CUSTOMERS, (long) REGION, 0L);
  private static final Bytes ACCOUNT_KEY = createKey(ACCOUNTS, (long) REGION, 0L);
  private static final Bytes HISTORY_KEY = createKey(HISTORY, (long) REGION, 0L);

  private final Random random = new Random(1);

  @BeforeEach
  void placeRegions() {
    cluster = new SyntheticCluster(SITE_COUNT, 1, 2_000_000);
    cluster.run(60, createTellers());
  }

  @Test
  void rowsThatAllSitesReadKeepTheirLeasesUnderWritesToOtherKeys() {
    cluster.run(90, createCustomerChecks(2, ROW_COUNT));

    assertThat(cluster.getPlacement(CUSTOMER_KEY).readLeaseSites()).hasSize(SITE_COUNT - 1);
    assertThat(cluster.getPlacement(ACCOUNT_KEY).readLeaseSites()).isEmpty();
    assertThat(cluster.getPlacement(ACCOUNT_KEY).copies()).hasSize(3);
    assertThat(cluster.run(600, createCustomerChecks(2, ROW_COUNT))).isEmpty();
  }

  @Test
  void writesToTheKeysThatAreReadPreventLeases() {
    cluster.run(120, createCustomerChecks(8, 1));

    assertThat(cluster.getPlacement(CUSTOMER_KEY).readLeaseSites()).isEmpty();
  }

  @Test
  void limitOnCommitsEndsTheLeasesOfItsTableOnly() {
    cluster.maxCommitSeconds.put(ACCOUNTS, 0.04);
    cluster.run(90, createCustomerChecks(2, ROW_COUNT));
    assertThat(cluster.getPlacement(CUSTOMER_KEY).readLeaseSites()).hasSize(SITE_COUNT - 1);

    cluster.maxCommitSeconds.put(CUSTOMERS, 0.06);
    cluster.run(6, createCustomerChecks(2, ROW_COUNT));

    Placement limited = cluster.getPlacement(CUSTOMER_KEY);
    assertThat(
            new PlacementCosts(CostModel.of(cluster.network))
                .estimateReplication(limited, 0)
                .responseSeconds())
        .isLessThan(0.06);
    assertThat(cluster.run(200, createCustomerChecks(2, ROW_COUNT)))
        .noneMatch(move -> move.copiedBytes() > 0);
  }

  @Test
  void childTableFollowsTheSiteThatUsesIt() {
    List<Source> sources = new ArrayList<>(createTellers());
    sources.add(new Source(5, 15, () -> drawUpdate(HISTORY, REGION, ROW_COUNT)));

    cluster.run(120, sources);

    assertThat(cluster.getPlacement(HISTORY_KEY).leader()).isEqualTo(new SiteId(5));
    assertThat(cluster.getPlacement(ACCOUNT_KEY).leader()).isEqualTo(new SiteId(REGION));
    assertThat(cluster.run(300, sources)).isEmpty();
  }

  @Test
  void largeCopiesOutlastABurstOfWrites() {
    IntFunction<List<Source>> createLoad =
        updatesPerSecond -> {
          List<Source> sources = new ArrayList<>(createTellers());
          for (int site = 0; site < SITE_COUNT; site++) {
            sources.add(new Source(site, 60, () -> drawRead(HISTORY, REGION, ROW_COUNT)));
          }
          sources.add(
              new Source(REGION, updatesPerSecond, () -> drawUpdate(HISTORY, REGION, ROW_COUNT)));
          return sources;
        };
    cluster.setRegionBytes(200_000_000);
    cluster.run(300, createLoad.apply(0));
    assertThat(cluster.getPlacement(HISTORY_KEY).readLeaseSites()).hasSize(SITE_COUNT - 1);

    List<Move> moves = new ArrayList<>(cluster.run(60, createLoad.apply(150)));
    assertThat(cluster.getPlacement(HISTORY_KEY).readLeaseSites()).isEmpty();
    moves.addAll(cluster.run(120, createLoad.apply(0)));

    assertThat(cluster.getPlacement(HISTORY_KEY).readLeaseSites()).hasSize(SITE_COUNT - 1);
    assertThat(moves).allMatch(move -> move.copiedBytes() == 0);
  }

  @Test
  void dryRunDividesTheCostsOfAnAnnouncedPeakByItsRate() {
    double presentRate =
        LayoutProposal.computeOperationsPerSecond(cluster.describeCluster(), cluster.getWorkload());
    cluster.policy =
        cluster.policy.withPeak(new AllocatorPolicy.Peak(new SiteId(REGION), 20_000, 0, 1), 0);

    assertThat(
            LayoutProposal.computeOperationsPerSecond(
                cluster.describeCluster(), cluster.getWorkload()))
        .isCloseTo(20_000 + presentRate * (SITE_COUNT - 1) / SITE_COUNT, withinPercentage(1));
  }

  private List<Source> createTellers() {
    return IntStream.range(0, SITE_COUNT)
        .boxed()
        .flatMap(
            site ->
                Stream.of(
                    new Source(site, 40, () -> drawRead(ACCOUNTS, site, ROW_COUNT)),
                    new Source(site, 10, () -> drawUpdate(ACCOUNTS, site, ROW_COUNT))))
        .toList();
  }

  /**
   * All sites read the first {@code rowCount} customers of the region, and its site writes them.
   */
  private List<Source> createCustomerChecks(double updatesPerSecond, int rowCount) {
    List<Source> sources = new ArrayList<>(createTellers());
    for (int site = 0; site < SITE_COUNT; site++) {
      sources.add(new Source(site, 7, () -> drawRead(CUSTOMERS, REGION, rowCount)));
    }
    sources.add(
        new Source(REGION, updatesPerSecond, () -> drawUpdate(CUSTOMERS, REGION, rowCount)));
    return sources;
  }

  private OperationSample drawRead(int keySpaceId, long region, int rowCount) {
    Bytes key = createKey(keySpaceId, region, random.nextLong(rowCount));
    return new OperationSample(1, List.of(new KeyAccess(key, Kind.SNAPSHOT_READ, 0, 100)));
  }

  private OperationSample drawUpdate(int keySpaceId, long region, int rowCount) {
    Bytes key = createKey(keySpaceId, region, random.nextLong(rowCount));
    return new OperationSample(
        1,
        List.of(
            new KeyAccess(key, Kind.LOCKING_READ, 0, 100),
            new KeyAccess(key, Kind.WRITE, -1, 100)));
  }
}
