package dev.muro.allocator.search;

import static dev.muro.allocator.search.SyntheticBank.createKey;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.allocator.policy.AllocatorPolicy;
import dev.muro.allocator.policy.PlacementConstraint;
import dev.muro.allocator.search.SyntheticCluster.Move;
import dev.muro.allocator.search.SyntheticCluster.Source;
import dev.muro.allocator.workload.KeyAccess;
import dev.muro.allocator.workload.OperationSample;
import dev.muro.catalog.Family;
import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import dev.muro.common.SiteId;
import dev.muro.common.SpanSets;
import dev.muro.types.KeyCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Moves that take several steps: stages, merges, constraints, and copies for analytic queries. */
class CompoundMoveTest extends SyntheticClusterTestBase {
  private static final long REGION_BYTES = 1_700_000_000;
  private static final int LIGHT_RATE = 3_400;

  @Test
  void shiftToASiteWithACopyMovesTheLeaderWithinSeconds() {
    convergeUnderEvenLoad();
    int neighbor = findNearestSite(3);
    List<Move> moves = cluster.run(6, createShiftedLoad(3, neighbor));
    assertThat(getRegionPlacement(3).leader()).isEqualTo(new SiteId(neighbor));
    assertThat(moves).allMatch(move -> move.copiedBytes() == 0);
  }

  @Test
  void spikeAtASiteWithACopyOnlyTransfersTheLeader() {
    convergeUnderEvenLoad();
    List<Source> sources = new ArrayList<>(createEvenLoad(OPERATIONS_PER_SECOND));
    sources.add(createTellers(findNearestSite(3), 3, 9_000));
    assertThat(cluster.run(20, sources))
        .extracting(move -> move.decision().kind())
        .containsExactly(Decision.Kind.LEADER);
    assertThat(cluster.run(30, createEvenLoad(OPERATIONS_PER_SECOND)))
        .extracting(move -> move.decision().kind())
        .containsExactly(Decision.Kind.LEADER);
    assertRegionalLayout();
  }

  @Test
  void shiftToASiteWithoutACopyMovesTheHotFragmentsOnly() {
    createWideCluster(0.97);
    cluster.run(60, createEvenLoad(LIGHT_RATE));
    SiteId site =
        cluster.topology.getSites().stream()
            .filter(other -> !getRegionPlacement(1).copies().contains(other))
            .findFirst()
            .orElseThrow();
    List<Source> sources = new ArrayList<>(createEvenLoad(LIGHT_RATE));
    sources.set(1, createTellers(site.value(), 1, LIGHT_RATE / 5.0));

    List<Move> moves = cluster.run(45, sources);

    assertThat(getRegionPlacement(1).leader()).isEqualTo(site);
    assertThat(cluster.getPlacement(createKey(SyntheticBank.HISTORY, 1L, 0L)).leader())
        .isEqualTo(site);
    assertThat(moves.stream().mapToLong(Move::copiedBytes).sum()).isLessThan(REGION_BYTES / 10);
  }

  @Test
  void shiftDuringARewriteMovesTheHotFragmentsOfAGroupThatCouldMoveWhole() {
    cluster = new SyntheticCluster(SITE_COUNT, 1, 1_000_000, 0.99);
    cluster.run(50, createEvenLoad(OPERATIONS_PER_SECOND));
    cluster.setRegionBytes(280_000_000);
    cluster.rewrittenSpans = List.of(StorageKeys.createSpan(SyntheticBank.ARCHIVE));
    assertThat(getRegionPlacement(3).copies()).doesNotContain(new SiteId(4));

    List<Move> moves = cluster.run(36, createShiftedLoad(3, 4));

    assertThat(getRegionPlacement(3).leader()).isEqualTo(new SiteId(4));
    assertThat(moves.stream().mapToLong(Move::copiedBytes).sum()).isLessThan(10_000_000);
  }

  @Test
  void repairCopiesTheHotFragmentsFirstAndThenMergesAgain() {
    cluster = new SyntheticCluster(5, 2, 300_000_000, 0.9);
    bank = new SyntheticBank(1, 5, true);
    cluster.run(4, createEvenLoad(1));
    cluster.deadNodes.addAll(cluster.topology.getNodesOf(new SiteId(2)));

    List<Move> moves = cluster.run(400, List.of());

    assertThat(moves)
        .extracting(move -> move.decision().kind())
        .containsExactly(
            Decision.Kind.SPLIT, Decision.Kind.REPAIR, Decision.Kind.REPAIR, Decision.Kind.MERGE);
    assertThat(moves.get(1).copiedBytes()).isLessThan(moves.get(2).copiedBytes() / 4);
    assertThat(moves.get(1).finishSecond()).isLessThanOrEqualTo(moves.get(2).startSecond());
  }

  @Test
  void indexCreatedAfterTheSplitsJoinsTheGroupsOfItsParentRows() {
    convergeUnderEvenLoad();
    int groupCount = cluster.getGroups().size();
    int newIndex = 50;
    List<Integer> keySpaceIds = new ArrayList<>(SyntheticBank.FAMILIES.getFirst().keySpaceIds());
    keySpaceIds.add(newIndex);
    cluster.families = new ArrayList<>(SyntheticBank.FAMILIES);
    cluster.families.set(0, new Family("regions", keySpaceIds));

    cluster.run(60, createEvenLoad(OPERATIONS_PER_SECOND));

    assertThat(cluster.getGroups()).hasSize(groupCount);
    for (long region = 0; region < SITE_COUNT; region++) {
      for (long customer : List.of(0L, 19_000L)) {
        assertThat(cluster.getOwner(createKey(newIndex, region, customer)))
            .isEqualTo(cluster.getOwner(createKey(SyntheticBank.ACCOUNTS, region, customer)));
      }
    }
  }

  @Test
  void groupsWithTheSameNodesAndClientsAreMerged() {
    cluster = new SyntheticCluster(SITE_COUNT, 1, 10_000_000);
    cluster.run(40, createEvenLoad(1_000));
    int groupCount = cluster.getGroups().size();
    cluster.splitOff(
        Families.toSpans(
            SyntheticBank.FAMILIES.getFirst(), KeyCodec.encode(3L, 3_000L), KeyCodec.encode(4L)));

    List<Move> moves = cluster.run(140, createEvenLoad(1_000));

    assertThat(moves)
        .singleElement()
        .matches(move -> move.decision().kind() == Decision.Kind.MERGE);
    assertThat(cluster.getGroups()).hasSize(groupCount);
  }

  @Test
  void analyticSiteGetsOnlyTheKeySpacesThatItsQueriesRead() {
    createWideCluster(0.9);
    cluster.copyGains = new CopyGains(Map.of(new SiteId(4), Map.of(SyntheticBank.ACCOUNTS, 5e-5)));

    cluster.run(200, createEvenLoad(LIGHT_RATE));

    for (long region = 0; region < 5; region++) {
      assertThat(getRegionPlacement(region).copies()).contains(new SiteId(4));
      assertThat(cluster.getPlacement(createKey(SyntheticBank.ARCHIVE, region, 0L)).copies())
          .doesNotContain(new SiteId(4));
    }
    assertThat(cluster.run(60, createEvenLoad(LIGHT_RATE))).isEmpty();
  }

  @Test
  void writtenPartStaysApartFromThePartThatIsCopiedForQueries() {
    cluster = new SyntheticCluster(5, 1, 10_000_000);
    Bytes counterKey = createKey(SyntheticBank.ARCHIVE, 1L);
    Bytes rowKey = createKey(SyntheticBank.HISTORY, 1L);
    List<Source> updates =
        List.of(
            new Source(
                0,
                500,
                () ->
                    new OperationSample(
                        1, List.of(new KeyAccess(counterKey, KeyAccess.Kind.WRITE, -1, 100)))));
    // The copy gains less than 2% of the score of the updates.
    cluster.copyGains = new CopyGains(Map.of(new SiteId(4), Map.of(SyntheticBank.HISTORY, 5e-7)));

    cluster.run(300, updates);

    assertThat(cluster.getPlacement(rowKey).copies()).contains(new SiteId(4));
    assertThat(cluster.getPlacement(counterKey).copies()).hasSize(3).doesNotContain(new SiteId(4));
    assertThat(cluster.run(300, updates)).isEmpty();
  }

  @Test
  void tenantsWhoseKeysPredictNoSiteMoveToTheirSitesOnce() {
    cluster = new SyntheticCluster(5, 1, 1_000);
    Random random = new Random(1);
    List<Bytes> keys =
        random.longs(2_000).mapToObj(id -> createKey(SyntheticBank.ACCOUNTS, id, 1L)).toList();
    List<Source> sources =
        IntStream.range(0, 5)
            .mapToObj(
                site ->
                    new Source(
                        site,
                        40,
                        () ->
                            new OperationSample(
                                1,
                                List.of(
                                    new KeyAccess(
                                        keys.get(5 * random.nextInt(400) + site),
                                        random.nextInt(8) == 0
                                            ? KeyAccess.Kind.WRITE
                                            : KeyAccess.Kind.SNAPSHOT_READ,
                                        0,
                                        100)))))
            .toList();

    cluster.run(120, sources);

    assertThat(
            IntStream.range(0, keys.size())
                .filter(
                    tenant -> cluster.getPlacement(keys.get(tenant)).leader().value() == tenant % 5)
                .count())
        .isGreaterThan(1_900);
    assertThat(cluster.run(200, sources)).isEmpty();
  }

  @Test
  void writtenPartStaysApartFromTheLeasedPartOfItsRows() {
    cluster = new SyntheticCluster(5, 1, 1_000);
    Random random = new Random(1);
    List<Source> sources =
        IntStream.range(0, 5)
            .mapToObj(
                site ->
                    new Source(
                        site,
                        300,
                        () ->
                            new OperationSample(
                                1,
                                List.of(
                                    random.nextInt(8) == 0
                                        ? new KeyAccess(
                                            createKey(
                                                SyntheticBank.ACCOUNTS, random.nextLong(5_000)),
                                            KeyAccess.Kind.WRITE,
                                            -1,
                                            100)
                                        : new KeyAccess(
                                            createKey(
                                                SyntheticBank.CUSTOMERS, random.nextLong(5_000)),
                                            KeyAccess.Kind.SNAPSHOT_READ,
                                            0,
                                            100)))))
            .toList();

    cluster.run(30, sources);

    assertThat(cluster.getPlacement(createKey(SyntheticBank.CUSTOMERS, 1L)).readLeaseSites())
        .hasSize(4);
    assertThat(cluster.getPlacement(createKey(SyntheticBank.ACCOUNTS, 1L)).copies()).hasSize(3);
    assertThat(cluster.run(100, sources)).isEmpty();
    assertThat(cluster.run(100, List.of())).isEmpty();
  }

  @Test
  void constraintBoundsTheCopiesOfItsTablesOnly() {
    cluster = new SyntheticCluster(SITE_COUNT, 1, 10_000_000);
    List<SiteId> allowed = List.of(toSites(1, 3, 4, 5, 6));
    SyntheticBank.FAMILIES
        .getFirst()
        .keySpaceIds()
        .forEach(id -> cluster.constraints.put(id, new PlacementConstraint(4, allowed)));
    cluster.run(60, createEvenLoad(2_000));

    for (long region = 0; region < SITE_COUNT; region++) {
      assertThat(getRegionPlacement(region).copies())
          .hasSizeGreaterThanOrEqualTo(4)
          .isSubsetOf(allowed);
    }
    assertThat(getRegionPlacement(5).leader()).isEqualTo(new SiteId(5));
    assertThat(cluster.getPlacement(PRODUCT_KEY).copies()).hasSize(SITE_COUNT);
  }

  @Test
  void announcedPeakSpreadsTheSiteBeforeItsTrafficRises() {
    cluster.setCoreCount(1);
    cluster.run(60, createEvenLoad(2_000));
    cluster.policy =
        cluster.policy.withPeak(new AllocatorPolicy.Peak(new SiteId(3), 20_000, 1_000, 2_000), 0);
    cluster.run(30, createEvenLoad(2_000));
    assertThat(listRegionLeaders(3)).hasSize(2);
  }

  @Test
  void backOffSurvivesAFailoverOfTheAllocator() {
    assertThat(countMovesOfSlowOscillation(true)).isLessThanOrEqualTo(2);
    cluster = new SyntheticCluster(SITE_COUNT, 2, 200_000_000);
    assertThat(countMovesOfSlowOscillation(false)).isGreaterThan(4);
  }

  @Test
  void backlogOfAReturnedSiteMovesNoOtherRegion() {
    cluster = new SyntheticCluster(SITE_COUNT, 1, 1_000_000);
    cluster.run(120, createEvenLoad(OPERATIONS_PER_SECOND));
    cluster.loseSite(new SiteId(1));
    cluster.run(20, createEvenLoad(OPERATIONS_PER_SECOND));
    cluster.restoreSites();
    List<Source> backlog = new ArrayList<>(createEvenLoad(OPERATIONS_PER_SECOND));
    backlog.add(createTellers(1, 2, 8 * OPERATIONS_PER_SECOND / SITE_COUNT));

    for (int second = 0; second < 30; second++) {
      cluster.run(1, second < 10 ? backlog : createEvenLoad(OPERATIONS_PER_SECOND));
      assertThat(getRegionPlacement(2).leader()).as("second %d", second).isEqualTo(new SiteId(2));
    }
  }

  @Test
  void pausedAllocatorOnlyProposes() {
    cluster.policy = cluster.policy.withPaused(true);
    assertThat(cluster.run(20, createEvenLoad(OPERATIONS_PER_SECOND))).isEmpty();

    List<LayoutProposal.Part> parts =
        LayoutProposal.proposeLayout(cluster.describeCluster(), cluster.getWorkload());

    for (long region = 0; region < SITE_COUNT; region++) {
      Bytes key = createKey(SyntheticBank.ACCOUNTS, region, 0L);
      assertThat(parts)
          .filteredOn(part -> SpanSets.findContaining(part.spans(), key) != null)
          .extracting(part -> part.proposed().leader())
          .containsExactly(new SiteId((int) region));
    }
  }

  @Test
  void replicateHotKeepsItsCopiesUnderWrites() {
    cluster.policy = cluster.policy.withMode(AllocatorPolicy.Mode.REPLICATE_HOT);
    cluster.run(20, createReferenceLoad(0));
    cluster.run(40, createReferenceLoad(4_000));
    assertThat(cluster.getPlacement(PRODUCT_KEY).readLeaseSites()).hasSize(SITE_COUNT - 1);
  }

  private int countMovesOfSlowOscillation(boolean keepsMemory) {
    cluster.run(60, createEvenLoad(2_000));
    int moveCount = 0;
    for (int phase = 0; phase < 6; phase++) {
      List<Source> sources = new ArrayList<>(createEvenLoad(2_000));
      sources.set(3, createTellers(phase % 2 == 0 ? 4 : 3, 3, 2_000));
      cluster.restartAllocator(keepsMemory);
      moveCount += cluster.run(60, sources).size();
    }
    return moveCount;
  }

  private void createWideCluster(double archiveShare) {
    cluster = new SyntheticCluster(5, 2, REGION_BYTES, archiveShare);
    bank = new SyntheticBank(1, 5, true);
  }
}
