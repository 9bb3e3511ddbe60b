package dev.muro.server.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.ClusterTopology;
import dev.muro.common.GroupId;
import dev.muro.common.MemberState;
import dev.muro.common.Membership;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.GroupRoute;
import dev.muro.server.membership.DepartureProtocol.Inspection;
import dev.muro.server.membership.DepartureProtocol.ReplicaPosition;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A, B and C are the voters of one group, and C is to leave. D has no replica. */
class DepartureRulesTest {
  private static final Membership MEMBERSHIP = ClusterTopology.createUniform(4, 1).getMembership();
  private static final NodeId A = new NodeId(1);
  private static final NodeId B = new NodeId(2);
  private static final NodeId C = new NodeId(3);
  private static final NodeId D = new NodeId(4);
  private static final GroupRoute ROUTE = new GroupRoute(createDescriptor(5, A, B, C), C, 7);
  private static final ReplicaPosition CURRENT =
      new ReplicaPosition(ROUTE.descriptor(), 7, false, false);

  @Test
  void removalNeedsASurvivorThatIsAsNewAsEveryRoute() {
    ReplicaPosition olderTerm = new ReplicaPosition(ROUTE.descriptor(), 6, true, false);
    ReplicaPosition olderGeneration =
        new ReplicaPosition(createDescriptor(4, A, B, C), 7, false, false);

    assertThat(
            findRefusal(
                MEMBERSHIP, inspectNode(A, olderTerm), inspectNode(B, CURRENT), inspectNode(D)))
        .isEmpty();
    assertThat(
            findRefusal(
                MEMBERSHIP,
                inspectNode(A, olderTerm),
                inspectNode(B, olderGeneration),
                inspectNode(D)))
        .contains("no running node has a current copy");
  }

  @Test
  void removalMustNotCreateTheSecondLostDisk() {
    Inspection wiped =
        new Inspection(B, List.of(MemberState.ACTIVE), false, 0, true, List.of(), List.of());

    assertThat(findRefusal(MEMBERSHIP, inspectNode(A, CURRENT), wiped))
        .contains("half of its copies");
    assertThat(findRefusal(MEMBERSHIP.withState(B, MemberState.REVOKED), inspectNode(A, CURRENT)))
        .contains("half of its copies");
  }

  @Test
  void onlyALeaseholderThatKnowsOfTheDrainConfirmsIt() {
    ReplicaPosition leader = new ReplicaPosition(createDescriptor(6, A, B, D), 7, false, true);
    ReplicaPosition follower = new ReplicaPosition(leader.descriptor(), 7, false, false);

    assertThat(isDrained(MemberState.DRAINING, leader)).isTrue();
    assertThat(isDrained(MemberState.ACTIVE, leader)).isFalse();
    assertThat(isDrained(MemberState.DRAINING, follower)).isFalse();
    assertThat(
            isDrained(
                MemberState.DRAINING, new ReplicaPosition(ROUTE.descriptor(), 7, false, true)))
        .isFalse();
  }

  private static boolean isDrained(MemberState knownState, ReplicaPosition replica) {
    return DepartureRules.isDrained(
        List.of(C),
        List.of(
            new Inspection(A, List.of(knownState), true, 0, false, List.of(), List.of(replica))));
  }

  private static String findRefusal(Membership membership, Inspection... inspections) {
    return DepartureRules.findRemovalRefusal(
            membership, List.of(), List.of(C), List.of(inspections))
        .orElse("");
  }

  private static Inspection inspectNode(NodeId node, ReplicaPosition... replicas) {
    return new Inspection(
        node, List.of(MemberState.ACTIVE), false, 0, false, List.of(ROUTE), List.of(replicas));
  }

  private static GroupDescriptor createDescriptor(long generation, NodeId... voters) {
    return new GroupDescriptor(
        new GroupId(1), generation, List.of(Span.ALL), List.of(voters), List.of());
  }
}
