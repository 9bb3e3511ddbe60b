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
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class MoveStepTest {
  @Test
  void moveToANewLeaderKeepsNoUnreachableVoter() {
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
    Action move = new Action.Reassign(new Assignment(new NodeId(1), toNodeIds(2, 1, 5), List.of()));

    MoveStep step =
        MoveStep.findNext(
            move,
            group,
            new Layout(1, List.of(group)),
            ClusterTopology.createUniform(5, 1),
            node -> node.value() != 4);

    assertThat(step).isEqualTo(new MoveStep.ChangeReplicas(toNodeIds(1, 2, 5)));
  }

  private static List<NodeId> toNodeIds(int... numbers) {
    return IntStream.of(numbers).mapToObj(NodeId::new).toList();
  }
}
