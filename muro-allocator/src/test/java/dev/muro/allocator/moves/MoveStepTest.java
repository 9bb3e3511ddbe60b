package dev.muro.allocator.moves;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.allocator.search.Action;
import dev.muro.allocator.search.Assignment;
import dev.muro.common.ClusterTopology;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.Layout;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class MoveStepTest {
  @Test
  void moveToANewLeaderKeepsNoUnreachableVoter() {
    assertThat(findFirstStep(toNodeIds(2, 1, 5), node -> node.value() != 4))
        .isEqualTo(new MoveStep.ChangeReplicas(toNodeIds(1, 2, 5)));
  }

  /** A second change would fail if a retained voter had been lost during the copy. */
  @Test
  void moveThatReplacesOnlyTheLeaderTakesOneChange() {
    assertThat(findFirstStep(toNodeIds(3, 4, 1), _ -> true))
        .isEqualTo(new MoveStep.ChangeReplicas(toNodeIds(1, 3, 4)));
  }

  /** Moves a group from the nodes 2, 3 and 4, and its leadership from node 2 to node 1. */
  private static MoveStep findFirstStep(List<NodeId> targetVoters, Predicate<NodeId> isReachable) {
    GroupRoute group =
        new GroupRoute(
            new GroupDescriptor(
                GroupDescriptor.INITIAL_USER_GROUP,
                0,
                List.of(Span.USER),
                toNodeIds(2, 3, 4),
                List.of()),
            new NodeId(2),
            1);
    return MoveStep.findNext(
        new Action.Reassign(new Assignment(new NodeId(1), targetVoters, List.of())),
        group,
        new Layout(1, List.of(group)),
        ClusterTopology.createUniform(5, 1),
        isReachable);
  }

  private static List<NodeId> toNodeIds(int... numbers) {
    return IntStream.of(numbers).mapToObj(NodeId::new).toList();
  }
}
