package dev.muro.allocator.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.allocator.search.SyntheticCluster.Source;
import dev.muro.common.Bytes;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Three sites of many one-core nodes. */
class LargeSiteTest extends SyntheticClusterTestBase {
  private static final int RATE = 34_000;

  @Test
  void loadLeavesNoCopiesOnTheSitesAgents() {
    loadThroughTheSites();

    NodeId agent = cluster.topology.getNodesOf(new SiteId(1)).getFirst();
    assertThat(cluster.getGroups())
        .filteredOn(
            group ->
                group.assignment().voters().contains(agent)
                    && !group.assignment().leader().equals(agent))
        .isEmpty();
  }

  @Test
  void firstGroupLeavesTheCatalogsNodesAndIsSplitBeforeAnyOtherCopy() {
    cluster = new SyntheticCluster(3, 12, 0);
    bank = new SyntheticBank(1, 3, true);
    cluster.addSystemGroup();
    cluster.setCoreCount(1);
    cluster.run(6, List.of());
    assertThat(cluster.getOwner(PRODUCT_KEY).assignment().voters())
        .doesNotContainAnyElementsOf(cluster.getOwner(Bytes.EMPTY).assignment().voters());

    List<Source> loaders =
        IntStream.range(0, 3)
            .mapToObj(site -> new Source(site, 2, () -> bank.drawBulkWrite(site)))
            .toList();
    assertThat(cluster.run(10, loaders.subList(0, 1))).isEmpty();
    assertThat(cluster.run(4, loaders).getFirst().decision().kind()).isEqualTo(Decision.Kind.SPLIT);
  }

  @Test
  void groupsOfDroppedTablesMergeWithoutGatheringOnOneNode() {
    loadThroughTheSites();
    cluster.families = List.of();
    cluster.setRegionBytes(0);

    List<SyntheticCluster.Move> moves = cluster.run(200, List.of());
    assertThat(moves).isNotEmpty();
    for (NodeId node : cluster.topology.getNodeIds()) {
      assertThat(moves)
          .filteredOn(move -> move.receivers().contains(node))
          .hasSizeLessThanOrEqualTo(4);
    }
    cluster.run(3000, List.of());
    assertThat(cluster.getGroups()).hasSize(1);
  }

  @Test
  void nodeThatIsSaturatedBesideIdleOnesGivesUpItsLeaders() {
    loadThroughTheSites();
    cluster.run(120, createEvenLoad(RATE));
    NodeId node =
        cluster
            .getOwner(SyntheticBank.createKey(SyntheticBank.ACCOUNTS, 1L, 15_000L))
            .assignment()
            .leader();

    cluster.resources.put(node, new NodeResources(1, 1L << 40, 1));
    cluster.run(20, createEvenLoad(RATE));
    assertThat(listRegionLeaders(1)).doesNotContain(node);

    cluster.setCoreCount(1);
    cluster.run(100, createEvenLoad(RATE));
    assertThat(listRegionLeaders(1)).doesNotContain(node).hasSizeGreaterThanOrEqualTo(9);
  }

  @Test
  void stalledMoveIsCancelledAndItsReceiverAvoided() {
    loadThroughTheSites();
    List<NodeId> siteNodes = cluster.topology.getNodesOf(new SiteId(1));
    // The agent leads nothing after a load, so it is the first receiver.
    cluster.stalledNodes.add(siteNodes.getFirst());

    List<SyntheticCluster.Move> moves = cluster.run(240, createEvenLoad(RATE));

    List<SyntheticCluster.Move> stalled =
        moves.stream().filter(move -> move.receivers().contains(siteNodes.getFirst())).toList();
    assertThat(stalled)
        .isNotEmpty()
        .allMatch(move -> move.startSecond() < stalled.getFirst().startSecond() + 60);
    assertThat(cluster.describeCluster().pendingMoves()).isEmpty();
  }

  @Test
  void followersOfARegionThatRequestsSplitAreSpreadToo() {
    splitByRequests(60);

    List<GroupState> parts =
        cluster.getGroups().stream()
            .filter(group -> cluster.topology.getSiteOf(group.assignment().leader()).value() == 1)
            .toList();
    assertThat(parts).hasSizeGreaterThan(20);
    for (NodeId node : cluster.topology.getNodeIds()) {
      assertThat(parts.stream().filter(part -> part.assignment().voters().contains(node)).count())
          .as("copies on %s", node)
          .isLessThanOrEqualTo(4);
    }
    assertThat(cluster.run(60, createEvenLoad(12_000)))
        .noneMatch(move -> move.copiedBytes() > 1_000_000);
  }

  @Test
  void steadyLoadCausesNoMove() {
    splitByRequests(90);

    assertThat(cluster.run(900, createEvenLoad(12_000))).as("moves under steady load").isEmpty();
  }

  @Test
  void steadyLoadSplitsNoMergedGroup() {
    splitByRequests(90);

    Set<GroupId> mergedGroups = new HashSet<>();
    for (SyntheticCluster.Move move : cluster.run(900, createEvenLoad(12_000))) {
      Decision decision = move.decision();
      if (decision.kind() == Decision.Kind.MERGE) {
        mergedGroups.add(decision.groupId());
      } else if (decision.kind() == Decision.Kind.SPLIT) {
        assertThat(mergedGroups).as("merged groups at %s", move).doesNotContain(decision.groupId());
      }
    }
  }

  private void splitByRequests(int seconds) {
    cluster = new SyntheticCluster(3, 24, 200_000_000);
    bank = new SyntheticBank(1, 3, true);
    cluster.setCoreCount(1);
    cluster.run(seconds, createEvenLoad(12_000));
  }

  private void loadThroughTheSites() {
    cluster = new SyntheticCluster(3, 12, 5_000_000);
    bank = new SyntheticBank(1, 3, true);
    cluster.setCoreCount(1);
    List<Source> loaders =
        IntStream.range(0, 3)
            .mapToObj(site -> new Source(site, 2, () -> bank.drawBulkWrite(site)))
            .toList();
    cluster.run(20, loaders);
    cluster.setRegionBytes(100_000_000);
    cluster.run(20, loaders);
  }
}
