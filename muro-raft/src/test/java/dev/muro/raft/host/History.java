package dev.muro.raft.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.NodeId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** What all replicas of one group have ever applied and led. Fails on the first contradiction. */
final class History {

  private final Map<Long, Long> hashByIndex = new HashMap<>();
  private final Map<Long, NodeId> leaderByTerm = new HashMap<>();
  private final Map<Long, NodeId> electedByTerm = new HashMap<>();
  private final Set<NodeId> allVoters = new HashSet<>();
  private ChainState latestState;
  private long acknowledgedIndex;
  private int acknowledgedCount;

  History(ChainState initialState) {
    latestState = initialState;
    allVoters.addAll(initialState.getConfiguration().voters());
  }

  /** A lost entry fails here too, since the next leader puts another entry at its index. */
  void recordApplied(NodeId node, ChainState state) {
    long expectedHash = hashByIndex.computeIfAbsent(state.getIndex(), _ -> state.hash());
    if (expectedHash != state.hash()) {
      throw new AssertionError(node + " applied a different entry at " + state.metadata());
    }
    if (state.getIndex() > latestState.getIndex()) {
      latestState = state;
      allVoters.addAll(state.getConfiguration().voters());
    }
  }

  void recordLeader(NodeId node, long term) {
    assertThat(leaderByTerm.put(term, node)).as("earlier leader of term %d", term).isNull();
  }

  /** Unlike {@link #recordLeader}, also covers a leader that never commits an entry. */
  void recordElection(NodeId node, long term) {
    NodeId earlier = electedByTerm.putIfAbsent(term, node);
    if (earlier != null && !earlier.equals(node)) {
      throw new AssertionError(earlier + " and " + node + " were both elected in term " + term);
    }
  }

  void recordAcknowledged(long index) {
    acknowledgedIndex = Math.max(acknowledgedIndex, index);
    acknowledgedCount++;
  }

  boolean hasBeenVoter(NodeId node) {
    return allVoters.contains(node);
  }

  ChainState getLatestState() {
    return latestState;
  }

  long getAcknowledgedIndex() {
    return acknowledgedIndex;
  }

  int getAcknowledgedCount() {
    return acknowledgedCount;
  }

  int getLeaderCount() {
    return leaderByTerm.size();
  }
}
