package dev.muro.allocator.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.allocator.TestTopologies;
import dev.muro.allocator.policy.AllocatorPolicy;
import dev.muro.allocator.workload.SampleWindow;
import dev.muro.common.ClusterTopology;
import dev.muro.common.GroupId;
import dev.muro.common.MemberState;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.cost.CostModel;
import dev.muro.replica.GroupDescriptor;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MissingCopiesTest {
  @ParameterizedTest
  @CsvSource({"1,3,3", "2,1,2", "2,3,3"})
  void pausedAllocatorRepairsAGroupWithOneCopy(
      int siteCount, int nodesPerSite, int expectedCopyCount) {
    ClusterTopology topology = ClusterTopology.createUniform(siteCount, nodesPerSite);
    NodeId leader = topology.getNodeIds().getFirst();
    Assignment oneCopy = new Assignment(leader, List.of(leader), List.of());

    List<NodeId> voters =
        planRepair(topology, new GroupId(2), Span.USER, oneCopy, /* isPaused= */ true).voters();

    assertThat(voters).hasSize(expectedCopyCount).doesNotHaveDuplicates().contains(leader);
    assertThat(voters.stream().map(topology::getSiteOf).distinct()).hasSize(siteCount);
  }

  @Test
  void groupOfAFormerlySingleSiteSpreadsOverThree() {
    ClusterTopology topology = ClusterTopology.createUniform(3, 3);

    Assignment target =
        planRepair(
            topology,
            new GroupId(2),
            Span.USER,
            assignFirstNodes(topology, 3),
            /* isPaused= */ true);

    assertThat(target.voters())
        .map(topology::getSiteOf)
        .containsExactlyInAnyOrderElementsOf(topology.getSites());
  }

  @Test
  void systemGroupGrowsToFiveSites() {
    ClusterTopology topology = ClusterTopology.createUniform(5, 1);

    Assignment target =
        planRepair(
            topology,
            GroupDescriptor.SYSTEM_GROUP,
            Span.SYSTEM,
            assignFirstNodes(topology, 3),
            /* isPaused= */ false);

    assertThat(target.voters()).containsExactlyInAnyOrderElementsOf(topology.getNodeIds());
  }

  @ParameterizedTest
  @CsvSource({"3,3", "5,4"})
  void drainingLeaderIsReplacedOrElseDropped(int copyCount, int expectedCopyCount) {
    ClusterTopology topology = ClusterTopology.createUniform(5, 1);
    Assignment current = assignFirstNodes(topology, copyCount);
    topology.update(topology.getMembership().withState(current.leader(), MemberState.DRAINING));

    Assignment target =
        planRepair(topology, new GroupId(2), Span.USER, current, /* isPaused= */ true);

    assertThat(target.voters())
        .hasSize(expectedCopyCount)
        .contains(target.leader())
        .doesNotContain(current.leader());
  }

  private static Assignment assignFirstNodes(ClusterTopology topology, int copyCount) {
    List<NodeId> voters = topology.getNodeIds().subList(0, copyCount);
    return new Assignment(voters.getFirst(), voters, List.of());
  }

  private static Assignment planRepair(
      ClusterTopology topology, GroupId groupId, Span span, Assignment current, boolean isPaused) {
    ClusterState cluster =
        new ClusterState(
            topology,
            CostModel.of(TestTopologies.createNetwork(topology.getSites().size())),
            new Families(SyntheticBank.FAMILIES),
            List.of(new GroupState(groupId, List.of(span), current, 1000, Map.of())),
            Map.of(),
            Set.of(),
            Set.of(),
            Map.of(),
            AllocatorPolicy.DEFAULT.withPaused(isPaused),
            Set.of(),
            CopyGains.NONE,
            0);

    List<Decision> decisions =
        new AllocationSearch(SearchMemory.EMPTY, 0)
            .decide(cluster, new SampleWindow().getWorkload(2), 2);

    assertThat(decisions).extracting(Decision::kind).containsExactly(Decision.Kind.REPAIR);
    return ((Action.Reassign) decisions.getFirst().action()).target();
  }
}
