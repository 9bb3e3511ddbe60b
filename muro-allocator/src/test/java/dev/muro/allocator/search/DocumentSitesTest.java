package dev.muro.allocator.search;

import static dev.muro.allocator.search.SyntheticBank.createKey;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.allocator.search.SyntheticCluster.Move;
import dev.muro.allocator.search.SyntheticCluster.Source;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Four sites of 24 one-core nodes, whose disks are over half full of documents. */
class DocumentSitesTest extends SyntheticClusterTestBase {
  private static final int DOCUMENT_SITE_COUNT = 4;
  private static final int NODES_PER_SITE = 24;
  private static final long REGION_BYTES = Long.getLong("muro.regionBytes", 110_000_000_000L);
  private static final long DISK_BYTES = 24_000_000_000L;
  private static final int RATE = 830 * DOCUMENT_SITE_COUNT;

  @Test
  void loadAndRequestsCopyFewBytes() {
    createCluster();
    loadThroughTheSites();
    printMoves("load", cluster.moves);
    printMoves("even load", cluster.run(60, createTraffic()));
    printMoves("payday", cluster.run(90, removeIndexReads(createPaydayLoad(16_000, 1))));

    assertThat(sumCopiedBytes(cluster.moves)).isLessThan(DOCUMENT_SITE_COUNT * REGION_BYTES / 20);
    assertThat(cluster.returningMoves).noneMatch(move -> move.copiedBytes() > 1e8);
  }

  @Test
  void destroyedNodeIsRebuiltFromAndOntoManyOthers() {
    createCluster();
    loadThroughTheSites();
    cluster.run(60, createTraffic());
    NodeId node = cluster.topology.getNodesOf(new SiteId(1)).get(7);
    long lostBytes = cluster.sumBytesByNode().get(node);

    cluster.loseNodes(List.of(node));
    List<Move> moves = new ArrayList<>(cluster.run(120, createTraffic()));
    cluster.deadNodes.add(node);
    int seconds = 120;
    for (; cluster.sumBytesByNode().containsKey(node) && seconds < 900; seconds += 10) {
      moves.addAll(cluster.run(10, createTraffic()));
    }
    moves.addAll(cluster.run(120, createTraffic()));
    printMoves("repair of " + lostBytes + " in " + seconds + " s", moves);

    assertThat(seconds).isLessThanOrEqualTo(400);
    assertThat(
            moves.stream()
                .filter(move -> move.decision().kind() == Decision.Kind.REPAIR)
                .flatMap(move -> move.receivers().stream())
                .distinct())
        .hasSizeGreaterThanOrEqualTo(5);
    assertThat(sumCopiedBytes(moves)).isLessThan(lostBytes * 11 / 10);
  }

  @Test
  void newNodeGetsItsShareOfTheBytes() {
    createCluster();
    List<NodeId> siteNodes = cluster.topology.getNodesOf(new SiteId(1));
    cluster.loseNodes(List.of(siteNodes.getLast()));
    loadThroughTheSites();
    cluster.restoreSites();
    List<Move> moves = cluster.run(400, List.of());
    printMoves("new node", moves);

    Map<NodeId, Long> bytesByNode = cluster.sumBytesByNode();
    long meanBytes =
        siteNodes.stream().mapToLong(node -> bytesByNode.getOrDefault(node, 0L)).sum()
            / NODES_PER_SITE;
    assertThat(bytesByNode.get(siteNodes.getLast())).isGreaterThan(meanBytes * 3 / 4);
    assertThat(sumCopiedBytes(moves)).isLessThan(meanBytes * 11 / 10);
    assertThat(cluster.run(120, createTraffic())).noneMatch(move -> move.copiedBytes() > 1_000_000);
  }

  @ParameterizedTest(name = "after {0} s of requests")
  @ValueSource(ints = {0, 120})
  void regionFollowsItsClientsWithoutItsDocuments(int earlierSeconds) {
    createCluster();
    loadThroughTheSites();
    cluster.run(earlierSeconds, createTraffic());
    int region = 1;
    int site =
        IntStream.range(0, DOCUMENT_SITE_COUNT)
            .filter(other -> !getRegionPlacement(region).copies().contains(new SiteId(other)))
            .findFirst()
            .orElseThrow();
    List<Source> shifted = new ArrayList<>(createEvenLoad(RATE));
    shifted.set(region, createTellers(site, region, 830));

    List<Move> moves = new ArrayList<>();
    int seconds = 0;
    for (; countLeadersElsewhere(region, site) > 0 && seconds < 300; seconds += 2) {
      moves.addAll(cluster.run(2, removeIndexReads(shifted)));
    }
    moves.addAll(cluster.run(200, removeIndexReads(shifted)));
    printMoves("shift in " + seconds + " s", moves);

    assertThat(seconds).isLessThanOrEqualTo(60);
    assertThat(sumCopiedBytes(moves)).isLessThan(REGION_BYTES / 50);
  }

  private long countLeadersElsewhere(long region, int site) {
    return LongStream.range(0, 200)
        .flatMap(
            step ->
                IntStream.of(
                        SyntheticBank.ACCOUNTS, SyntheticBank.HISTORY, SyntheticBank.NEW_DOCUMENTS)
                    .mapToLong(
                        id ->
                            cluster
                                .getPlacement(createKey(id, region, step * 100 + 50))
                                .leader()
                                .value()))
        .filter(leaderSite -> leaderSite != site)
        .count();
  }

  private List<Source> createTraffic() {
    return removeIndexReads(createEvenLoad(RATE));
  }

  private void createCluster() {
    cluster = new SyntheticCluster(DOCUMENT_SITE_COUNT, NODES_PER_SITE, 5_000_000, 0.992);
    bank = new SyntheticBank(Long.getLong("muro.seed", 1), DOCUMENT_SITE_COUNT, true);
    bank.writesDocuments = true;
    cluster.useDocuments();
    cluster.addSystemGroup();
    cluster.setCoreCount(1);
    cluster.useDisks(1, DISK_BYTES, 0);
  }

  private void loadThroughTheSites() {
    runLoad(REGION_BYTES);
    cluster.run(120, List.of());
  }

  private static long sumCopiedBytes(List<Move> moves) {
    return moves.stream().mapToLong(Move::copiedBytes).sum();
  }

  private void printMoves(String phase, List<Move> moves) {
    System.out.printf(
        "%s: %s, at most %.1f GB on a node%n",
        phase,
        cluster.describeMoves(moves),
        Collections.max(cluster.sumBytesByNode().values()) / 1e9);
  }
}
