package dev.muro.server.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.GroupRoute;
import dev.muro.server.membership.RedundancyRule.Copy;
import dev.muro.server.membership.RedundancyRule.Report;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A, B and C are the voters of one group, and C asks. D has no replica. */
class RedundancyRuleTest {
  private static final NodeId A = new NodeId(1);
  private static final NodeId B = new NodeId(2);
  private static final NodeId C = new NodeId(3);
  private static final GroupDescriptor GROUP =
      new GroupDescriptor(new GroupId(1), 5, List.of(Span.ALL), List.of(A, B, C), List.of());
  private static final List<GroupRoute> ROUTES = List.of(new GroupRoute(GROUP, C, 7));
  private static final Copy INTACT = new Copy(GROUP, 50, true);
  private static final Copy RESTARTED = new Copy(GROUP, 60, false);

  @Test
  void mostVotersMustAnswer() {
    Report other = createReport(new NodeId(4));

    assertThat(isRedundant(null, createReport(A, INTACT), createReport(B, INTACT))).isTrue();
    assertThat(isRedundant(1L, createReport(A, INTACT), other)).isFalse();
    assertThat(isRedundant(1L, createReport(A, INTACT), createReport(B))).isFalse();
    assertThat(isRedundant(1L, other)).isFalse();
    assertThat(isRedundant(1L, new Report(other.node(), false, List.of(), List.of()))).isFalse();
    assertThat(isRedundant(1L)).isFalse();
  }

  @Test
  void damagedVoterDoesNotCount() {
    Report damaged = new Report(B, true, ROUTES, List.of(INTACT));

    assertThat(isRedundant(1L, createReport(A, INTACT), damaged)).isFalse();
  }

  @Test
  void restartedVoterCountsOnlyIfALogReachesTheCommitIndex() {
    Report[] reports = {createReport(A, INTACT), createReport(B, RESTARTED)};

    assertThat(isRedundant(60L, reports)).isTrue();
    assertThat(isRedundant(61L, reports)).isFalse();
    assertThat(isRedundant(null, reports)).isFalse();
  }

  @Test
  void voterThatMissedTheSplitCountsOnlyIfAnotherLogReachesTheCommitIndex() {
    GroupDescriptor parent =
        new GroupDescriptor(new GroupId(2), 4, GROUP.spans(), GROUP.voters(), List.of());
    Report[] reports = {createReport(A, RESTARTED), createReport(B, new Copy(parent, 99, false))};

    assertThat(isRedundant(60L, reports)).isTrue();
    assertThat(isRedundant(61L, reports)).isFalse();
    assertThat(isRedundant(null, reports)).isFalse();
  }

  @Test
  void groupThatALaggingVoterHasNotSeenMergedNeedsNoMajority() {
    GroupId mergedId = new GroupId(2);
    GroupDescriptor merged =
        new GroupDescriptor(mergedId, 4, GROUP.spans(), GROUP.voters(), List.of());
    GroupDescriptor target =
        new GroupDescriptor(
            GROUP.groupId(),
            6,
            GROUP.spans(),
            GROUP.voters(),
            List.of(),
            List.of(mergedId),
            null,
            List.of(),
            false);
    Report lagging =
        new Report(
            B,
            false,
            List.of(new GroupRoute(merged, C, 7)),
            List.of(RESTARTED, new Copy(merged, 9, false)));

    assertThat(isRedundant(70L, createReport(A, new Copy(target, 70, false)), lagging)).isTrue();
    assertThat(isRedundant(71L, createReport(A, new Copy(target, 70, false)), lagging)).isFalse();
  }

  private static boolean isRedundant(Long commitIndex, Report... reports) {
    return RedundancyRule.findRefusal(
            List.of(reports), commitIndex == null ? null : Map.of(GROUP.groupId(), commitIndex))
        .isEmpty();
  }

  private static Report createReport(NodeId node, Copy... copies) {
    return new Report(node, false, ROUTES, List.of(copies));
  }
}
