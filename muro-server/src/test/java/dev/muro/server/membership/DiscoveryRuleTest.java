package dev.muro.server.membership;

import static dev.muro.server.membership.DiscoveryRule.chooseAction;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.ClusterTopology;
import dev.muro.common.MemberState;
import dev.muro.common.Membership;
import dev.muro.common.NodeAddress;
import dev.muro.common.NodeId;
import dev.muro.common.VersionRange;
import dev.muro.server.membership.DiscoveryRule.Action;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The cluster is too large for a full mesh, which no rule may depend on. */
class DiscoveryRuleTest {
  private static final NodeId SELF = new NodeId(1);
  private static final NodeId PEER = new NodeId(2);
  private static final NodeAddress ADDRESS = new NodeAddress("hq.invalid", 1);
  private static final Membership ORIGINAL =
      Membership.createInitial(1, 0, ClusterTopology.createUniform(41, 25).getNodes());
  private static final Membership SUCCESSOR = ORIGINAL.createSuccessor(2, List.of());
  private static final Membership SUCCESSOR_WITHOUT_SELF =
      ORIGINAL.createSuccessor(3, List.of(SELF));

  @Test
  void emptyNodeAdoptsOnlyARunningClusterThatHasItAtItsAddress() {
    NodeDescription empty = describeSelf(DirectoryState.EMPTY, null);
    Membership elsewhere =
        ORIGINAL.withMember(
            ORIGINAL.getMember(SELF).withAddress(new NodeAddress("other.invalid", 1)));

    assertThat(chooseAction(empty, describePeer(ORIGINAL, false))).isEqualTo(Action.ADOPT);
    assertThat(chooseAction(empty, describeSelf(DirectoryState.COPIED, ORIGINAL)))
        .isEqualTo(Action.NONE);
    assertThat(chooseAction(empty, describePeer(elsewhere, true))).isEqualTo(Action.REPORT_ADDRESS);
    assertThat(
            chooseAction(
                describeSelf(DirectoryState.COPIED, ORIGINAL), describePeer(elsewhere, true)))
        .as("a clone that dials the original")
        .isEqualTo(Action.REPORT_ADDRESS);
  }

  @Test
  void dataIsQuarantinedOnlyWhileAMajorityRunsWithoutIt() {
    Map.of(
            describeSelf(DirectoryState.COPIED, SUCCESSOR), Action.QUARANTINE_IF_REDUNDANT,
            describeSelf(DirectoryState.UNSTAMPED, null), Action.QUARANTINE_IF_REDUNDANT,
            describeSelf(DirectoryState.BOUND, ORIGINAL), Action.QUARANTINE)
        .forEach(
            (self, expected) -> {
              assertThat(chooseAction(self, describePeer(SUCCESSOR, false))).isEqualTo(Action.NONE);
              assertThat(chooseAction(self, describePeer(SUCCESSOR, true))).isEqualTo(expected);
            });
  }

  /** The peers ran {@code cluster init} without their volumes, which now return one by one. */
  @Test
  void dataOfAnotherClusterIsKept() {
    Membership unrelated =
        Membership.createInitial(5, 0, ClusterTopology.createUniform(41, 25).getNodes());

    for (Membership own : List.of(unrelated, ORIGINAL.createSuccessor(4, List.of()))) {
      for (DirectoryState state : List.of(DirectoryState.BOUND, DirectoryState.COPIED)) {
        assertThat(chooseAction(describeSelf(state, own), describePeer(SUCCESSOR, true)))
            .isEqualTo(Action.NONE);
      }
    }
  }

  @Test
  void frozenSurvivorKeepsItsDataWhenTheOthersHaveStartedTheSuccessor() {
    NodeDescription frozen =
        new NodeDescription(
            "hq-1",
            ADDRESS,
            VersionRange.UNKNOWN,
            DirectoryState.BOUND,
            true,
            ORIGINAL,
            false,
            false);

    assertThat(chooseAction(frozen, describePeer(SUCCESSOR, true))).isEqualTo(Action.NONE);
  }

  @Test
  void successorIgnoresItsPredecessorAndAnotherOperatorsSuccessor() {
    NodeDescription self =
        describeSelf(DirectoryState.BOUND, ORIGINAL.createSuccessor(4, List.of(PEER)));

    for (Membership other :
        List.of(ORIGINAL, ORIGINAL.withState(SELF, MemberState.REMOVED), SUCCESSOR_WITHOUT_SELF)) {
      assertThat(chooseAction(self, describePeer(other, true))).isEqualTo(Action.NONE);
    }
  }

  @Test
  void removedNodeRetiresWithAnyDisk() {
    NodeDescription bound = describeSelf(DirectoryState.BOUND, ORIGINAL);

    assertThat(chooseAction(bound, describePeer(ORIGINAL, true))).isEqualTo(Action.MERGE);
    assertThat(
            chooseAction(bound, describePeer(ORIGINAL.withState(SELF, MemberState.REVOKED), false)))
        .isEqualTo(Action.RETIRE);
    assertThat(chooseAction(bound, describePeer(SUCCESSOR_WITHOUT_SELF, true)))
        .isEqualTo(Action.RETIRE);
    assertThat(
            chooseAction(
                describeSelf(DirectoryState.EMPTY, null),
                describePeer(SUCCESSOR_WITHOUT_SELF, true)))
        .isEqualTo(Action.RETIRE);
  }

  private static NodeDescription describeSelf(DirectoryState state, Membership membership) {
    return new NodeDescription(
        "hq-1",
        ADDRESS,
        VersionRange.UNKNOWN,
        state,
        false,
        membership,
        state == DirectoryState.BOUND,
        false);
  }

  private static NodeDescription describePeer(Membership membership, boolean reachesMajority) {
    return new NodeDescription(
        "hq-2",
        ADDRESS,
        VersionRange.UNKNOWN,
        DirectoryState.BOUND,
        false,
        membership,
        true,
        reachesMajority);
  }
}
