package dev.muro.allocator.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.allocator.TestTopologies;
import dev.muro.allocator.policy.AllocatorPolicy;
import dev.muro.allocator.workload.SampleWindow;
import dev.muro.common.ClusterTopology;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.cost.CostModel;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
    ClusterState cluster =
        new ClusterState(
            topology,
            CostModel.of(TestTopologies.createNetwork(siteCount)),
            new Families(SyntheticBank.FAMILIES, Map.of(), false),
            List.of(
                new GroupState(
                    new GroupId(2), List.of(Span.USER), oneCopy, 1000, Map.of(), List.of())),
            Map.of(),
            Set.of(),
            Set.of(),
            Map.of(),
            AllocatorPolicy.DEFAULT.withPaused(true),
            Set.of(),
            CopyGains.NONE,
            0);

    List<Decision> decisions =
        new AllocationSearch(SearchMemory.EMPTY, 0)
            .decide(cluster, new SampleWindow().getWorkload(2), 2);

    assertThat(decisions).extracting(Decision::kind).containsExactly(Decision.Kind.REPAIR);
    List<NodeId> voters = ((Action.Reassign) decisions.getFirst().action()).target().voters();
    assertThat(voters).hasSize(expectedCopyCount).doesNotHaveDuplicates().contains(leader);
    assertThat(voters.stream().map(topology::getSiteOf).distinct()).hasSize(siteCount);
  }
}
