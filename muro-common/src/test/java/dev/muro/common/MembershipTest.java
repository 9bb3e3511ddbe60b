package dev.muro.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class MembershipTest {
  private static final Membership INITIAL =
      Membership.createInitial(0, 0, ClusterTopology.createUniform(3, 2).getNodes());
  private static final NodeId FIRST = new NodeId(1);

  @Test
  void replacementTakesTheSlotOfARemovedMemberButNotItsIdentifier() {
    Membership replaced = addMember(INITIAL.withState(FIRST, MemberState.REMOVED), "hq-3", "hq");

    assertThat(replaced.members().getLast())
        .extracting(Member::id, Member::site, Member::slot, Member::state)
        .containsExactly(new NodeId(7), new SiteId(0), 0, MemberState.JOINING);
    assertThat(addMember(replaced, "r03-1", "r03").members().getLast().site())
        .isEqualTo(new SiteId(3));
  }

  @Test
  void versionIsActivatedOnlyOnceAllAdmittedMembersHaveIt() {
    Membership upgraded = INITIAL;
    for (Member member : INITIAL.members().subList(1, INITIAL.members().size())) {
      upgraded = upgraded.withMember(member.withVersions(new VersionRange(0, 1)));
    }
    Membership mixed = upgraded;
    assertThatThrownBy(() -> mixed.withActiveVersion(1)).hasMessageContaining("hq-1");

    Membership finalized = mixed.withState(FIRST, MemberState.REMOVED).withActiveVersion(1);
    assertThat(mixed.merge(finalized).withActiveVersion(0).activeVersion()).isEqualTo(1);
  }

  @Test
  void currentMembersKeepDistinctReusableIndexes() {
    Membership membership =
        Membership.createInitial(
            1,
            0,
            List.of(
                new NodeInfo(new NodeId(0), "hq-1", new SiteId(0), "hq"),
                new NodeInfo(
                    new NodeId(Membership.MAX_MEMBER_COUNT - 1), "hq-2", new SiteId(0), "hq")));

    assertThat(addMember(membership, "hq-3", "hq").members().getLast().id().value())
        .isEqualTo(Membership.MAX_MEMBER_COUNT + 1);
  }

  @Test
  void removalSurvivesALaterEpochThatLacksIt() {
    Membership removed = INITIAL.withState(FIRST, MemberState.REMOVED);

    Membership merged = removed.merge(INITIAL.withState(FIRST, MemberState.DRAINING));

    assertThat(
            merged
                .withState(FIRST, MemberState.REVOKED)
                .withState(FIRST, MemberState.ACTIVE)
                .getMember(FIRST)
                .state())
        .isEqualTo(MemberState.REMOVED);
  }

  @Test
  void changesMergeInAnyOrder() {
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      Membership expected = INITIAL;
      List<Membership> changes = new ArrayList<>();
      for (int step = 0; step < 20; step++) {
        NodeId node = expected.members().get(random.nextInt(expected.members().size())).id();
        Membership next =
            random.nextInt(3) == 0
                ? addMember(expected, "node-" + step, "site-" + random.nextInt(3))
                : expected.withState(
                    node, MemberState.values()[random.nextInt(MemberState.values().length)]);
        changes.add(next.selectChangesSince(expected));
        expected = next;
      }
      Collections.shuffle(changes, random);

      assertThat(changes.stream().reduce(INITIAL, Membership::merge))
          .as("seed %d", seed)
          .isEqualTo(expected);
    }
  }

  @Test
  void successorDoesNotMergeWithItsPredecessor() {
    Membership successor = INITIAL.createSuccessor(7, List.of(FIRST));

    assertThat(successor.predecessorIds()).containsExactly(INITIAL.clusterId());
    assertThat(successor.listCurrentMembers()).hasSize(5);
    assertThatThrownBy(() -> successor.merge(INITIAL)).hasMessageContaining("is of cluster");
  }

  @Test
  void topologyOmitsRemovedMembersFromListsButNotFromLookups() {
    ClusterTopology topology = new ClusterTopology(INITIAL);
    ClusterTopology snapshot = topology.getSnapshot();

    topology.update(
        INITIAL
            .withState(FIRST, MemberState.REMOVED)
            .withState(new NodeId(2), MemberState.REMOVED));

    assertThat(topology.getNodeIds()).hasSize(4);
    assertThat(topology.getSites()).containsExactly(new SiteId(1), new SiteId(2));
    assertThat(topology.getSiteName(topology.getSiteOf(FIRST))).isEqualTo("hq");
    assertThat(topology.includesHalfOfMembers(node -> node.value() <= 3)).isFalse();
    assertThat(topology.includesHalfOfMembers(node -> node.value() <= 4)).isTrue();
    assertThat(snapshot.getNodeIds()).hasSize(6);
  }

  private static Membership addMember(Membership membership, String name, String siteName) {
    return membership.withNewMember(
        name, siteName, new NodeAddress(name, 1), Bytes.ofUtf8(name), VersionRange.UNKNOWN);
  }
}
