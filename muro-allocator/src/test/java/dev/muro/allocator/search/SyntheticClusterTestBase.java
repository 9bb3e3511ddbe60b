package dev.muro.allocator.search;

import static dev.muro.allocator.search.SyntheticBank.createKey;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.allocator.search.SyntheticCluster.Source;
import dev.muro.allocator.workload.KeyAccess;
import dev.muro.allocator.workload.OperationSample;
import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.cost.Placement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** A synthetic cluster for each test, with traffic generators and layout assertions. */
abstract class SyntheticClusterTestBase {
  static final Bytes PRODUCT_KEY = createKey(SyntheticBank.PRODUCTS, 0L);
  static final int SITE_COUNT = 7;
  static final int GROUPS_PER_REGION = 1;
  static final int OPERATIONS_PER_SECOND = 10_200;

  SyntheticCluster cluster = new SyntheticCluster(SITE_COUNT, 2, 200_000_000);
  SyntheticBank bank = new SyntheticBank(1, SITE_COUNT, true);

  List<NodeId> listRegionLeaders(long region) {
    return LongStream.range(0, 20_000)
        .mapToObj(customer -> cluster.getOwner(createKey(SyntheticBank.ACCOUNTS, region, customer)))
        .map(group -> group.assignment().leader())
        .distinct()
        .toList();
  }

  int findNearestSite(int site) {
    return IntStream.range(0, SITE_COUNT)
        .filter(other -> other != site)
        .boxed()
        .min(
            Comparator.comparingDouble(
                other -> cluster.network.getRoundTripSeconds(new SiteId(site), new SiteId(other))))
        .orElseThrow();
  }

  void convergeUnderEvenLoad() {
    cluster.run(90, createEvenLoad(OPERATIONS_PER_SECOND));
    assertRegionalLayout();
  }

  void assertRegionalLayout() {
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

  double findNearestRoundTrip(SiteId home, List<SiteId> sites) {
    return sites.stream()
        .filter(site -> !site.equals(home))
        .mapToDouble(site -> cluster.network.getRoundTripSeconds(home, site))
        .min()
        .orElseThrow();
  }

  Placement getRegionPlacement(long region) {
    return cluster.getPlacement(createKey(SyntheticBank.ACCOUNTS, region, 0L));
  }

  Source createTellers(int site, int region, double operationsPerSecond) {
    return new Source(site, operationsPerSecond, () -> bank.drawTellerOperation(region));
  }

  List<Source> createEvenLoad(double operationsPerSecond) {
    int siteCount = cluster.network.getSites().size();
    return IntStream.range(0, siteCount)
        .mapToObj(site -> createTellers(site, site, operationsPerSecond / siteCount))
        .toList();
  }

  List<Source> createPaydayLoad(double operationsPerSecond, int hotSite) {
    int siteCount = cluster.network.getSites().size();
    List<Source> sources =
        new ArrayList<>(createEvenLoad(0.4 * operationsPerSecond * siteCount / (siteCount - 1)));
    sources.set(hotSite, createTellers(hotSite, hotSite, 0.6 * operationsPerSecond));
    return sources;
  }

  /** Returns even load in which {@code site} serves the customers of {@code region}. */
  List<Source> createShiftedLoad(int region, int site) {
    List<Source> sources = new ArrayList<>(createEvenLoad(OPERATIONS_PER_SECOND));
    sources.set(region, createTellers(site, region, sources.get(region).operationsPerSecond()));
    return sources;
  }

  List<Source> createReferenceLoad(double updatesPerSecond) {
    List<Source> sources = new ArrayList<>();
    for (int site = 0; site < SITE_COUNT; site++) {
      sources.add(new Source(site, 1_000, bank::drawProductRead));
      sources.add(new Source(site, updatesPerSecond / SITE_COUNT, bank::drawProductUpdate));
    }
    return sources;
  }

  static SiteId[] toSites(int... indexes) {
    return IntStream.of(indexes).mapToObj(SiteId::new).toArray(SiteId[]::new);
  }

  /** Returns the traffic of nodes that have all hints. */
  static List<Source> removeIndexReads(List<Source> sources) {
    Predicate<KeyAccess> isKept =
        access -> StorageKeys.getKeySpaceId(access.key()) != SyntheticBank.ACCOUNT_INDEX;
    return sources.stream()
        .map(
            source ->
                new Source(
                    source.site(),
                    source.operationsPerSecond(),
                    () ->
                        new OperationSample(
                            1,
                            source.generator().get().accesses().stream().filter(isKept).toList())))
        .toList();
  }

  /** Loads each region through its site, doubling it every 30 s up to {@code regionBytes}. */
  void runLoad(long regionBytes) {
    List<Source> loaders =
        IntStream.range(0, cluster.network.getSites().size())
            .mapToObj(site -> new Source(site, 2, () -> bank.drawBulkWrite(site)))
            .toList();
    for (long bytes = 5_000_000; bytes < 2 * regionBytes; bytes *= 2) {
      cluster.setRegionBytes(Math.min(bytes, regionBytes));
      cluster.run(30, loaders);
    }
  }
}
