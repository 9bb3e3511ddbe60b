package dev.muro.server.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.raft.log.LogPosition;
import dev.muro.replica.GroupDescriptor;
import dev.muro.server.membership.HistoryEvidence.AppliedPrefix;
import dev.muro.server.membership.HistoryEvidence.CatalogInterval;
import dev.muro.server.membership.HistoryEvidence.EntryDigest;
import dev.muro.server.membership.HistoryEvidence.EntryId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class HistoryComparisonTest {
  private static final HistoryEvidence CURRENT = createEvidence(Span.ALL, 900, 1);
  private static final HistoryEvidence OUTDATED = createEvidence(Span.ALL, 10, 2);

  @Test
  void refusesDifferentEntriesAtOnePosition() {
    assertThatThrownBy(() -> compareNodes(CURRENT, createEvidence(Span.ALL, 900, 2), CURRENT))
        .hasMessageContaining("[n0, n2] and [n1] belong to different clusters");
  }

  @Test
  void refusesACatalogThatTheOthersHaveRuledOut() throws IOException {
    HistoryEvidence own = withCatalog(100, 200);
    assertThatThrownBy(() -> compareNodes(own, own, withCatalog(150, 160)))
        .hasMessageContaining("[n0, n1] and [n2]");
    assertThat(compareNodes(own, withCatalog(50, 99), withCatalog(201, 150))).isEmpty();
  }

  @Test
  void excludesAMinorityWhoseLogOverlapsNoOther() throws IOException {
    assertThat(compareNodes(CURRENT, OUTDATED, CURRENT)).containsExactly("n1");
  }

  @Test
  void refusesUnrelatedHistoriesOfEqualSize() {
    assertThatThrownBy(() -> compareNodes(CURRENT, OUTDATED, OUTDATED, CURRENT))
        .hasMessageContaining("[n0, n3] and [n1, n2]");
  }

  @Test
  void excludesAnOutdatedCloneThatSharesASplitGroup() throws IOException {
    HistoryEvidence own = createSplitGroupLog(900, 902, 2, 2, 2);
    assertThat(compareNodes(own, createSplitGroupLog(500, 502, 2, 2, 2), own))
        .containsExactly("n1");
  }

  @Test
  void refusesACloneThatIsAheadOfMostVoters() {
    HistoryEvidence own = createSplitGroupLog(500, 502, 2, 2, 2);
    assertThatThrownBy(() -> compareNodes(own, createSplitGroupLog(900, 902, 2, 2, 2), own))
        .hasMessageContainingAll("[n1] and [n0, n2]", "most of its voters lack");
  }

  @Test
  void refusesACloneThatWouldWinAnElection() {
    HistoryEvidence own = createSplitGroupLog(900, 902, 2, 3, 3);
    for (int firstIndex : List.of(500, 900)) {
      HistoryEvidence clone = createSplitGroupLog(firstIndex, firstIndex, 2, 4, 4);
      assertThatThrownBy(() -> compareNodes(own, clone, own))
          .hasMessageContainingAll("[n0, n2] and [n1]", "its newest log lacks");
    }
  }

  @Test
  void acceptsTheSuffixOfAnEarlierTermOnlyIfItIsNotApplied() throws IOException {
    HistoryEvidence own = createSplitGroupLog(900, 902, 2, 4, 4);
    assertThat(compareNodes(own, createSplitGroupLog(900, 900, 2, 3, 3), own)).isEmpty();
    assertThatThrownBy(() -> compareNodes(own, createSplitGroupLog(900, 902, 2, 3, 3), own))
        .hasMessageContainingAll("[n0, n2] and [n1]", "different log entries");
  }

  @Test
  void acceptsGroupsOnDisjointNodesAndNodesWithoutReplicas() throws IOException {
    HistoryEvidence system = createEvidence(Span.SYSTEM, 900, 1);
    HistoryEvidence user = createEvidence(Span.USER, 800, 2);
    HistoryEvidence spare = new HistoryEvidence(List.of(), false, List.of(), List.of(), null);
    assertThat(compareNodes(system, system, system, user, user, spare)).isEmpty();
  }

  private static HistoryEvidence createEvidence(Span span, long index, long checksum) {
    EntryId id = new EntryId(GroupDescriptor.SYSTEM_GROUP, new LogPosition(2, index));
    return new HistoryEvidence(
        List.of(span), true, List.of(), List.of(new EntryDigest(id, checksum)), null);
  }

  private static HistoryEvidence withCatalog(long commitTimestamp, long closedTimestamp) {
    return new HistoryEvidence(
        CURRENT.spans(),
        true,
        List.of(),
        CURRENT.entries(),
        new CatalogInterval(commitTimestamp, closedTimestamp));
  }

  private static HistoryEvidence createSplitGroupLog(
      long firstIndex, long appliedIndex, int... terms) {
    GroupId groupId = new GroupId(73_019);
    List<EntryDigest> entries = new ArrayList<>();
    for (int term : terms) {
      LogPosition position = new LogPosition(term, firstIndex + entries.size());
      entries.add(new EntryDigest(new EntryId(groupId, position), position.hashCode()));
    }
    List<NodeId> voters = List.of(new NodeId(0), new NodeId(1), new NodeId(2));
    return new HistoryEvidence(
        List.of(Span.ALL),
        true,
        List.of(new AppliedPrefix(groupId, appliedIndex, voters)),
        entries,
        null);
  }

  private static Set<String> compareNodes(HistoryEvidence... nodes) throws IOException {
    SortedMap<String, HistoryEvidence> evidenceByName = new TreeMap<>();
    for (HistoryEvidence node : nodes) {
      evidenceByName.put("n" + evidenceByName.size(), node);
    }
    return HistoryComparison.findUnrelatedNodes(
        evidenceByName, name -> new NodeId(Integer.parseInt(name.substring(1))));
  }
}
