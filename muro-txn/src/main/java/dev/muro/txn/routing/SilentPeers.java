package dev.muro.txn.routing;

import dev.muro.common.NodeId;
import dev.muro.txn.protocol.Timeouts;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The peers that have left this node's attempts unanswered. Confined to the node loop. */
final class SilentPeers {
  /** A held request is answered sooner. */
  private static final long SILENT_NANOS = 2 * Timeouts.HOLD_NANOS;

  private static final int LEADER_ATTEMPT_INTERVAL = 3;

  /** For each peer, the send time of the first attempt since its last answer. */
  private final Map<NodeId, Long> silentSinceNanos = new HashMap<>();

  void recordAttempt(NodeId peer, long sentNanos) {
    silentSinceNanos.putIfAbsent(peer, sentNanos);
  }

  void recordAnswer(NodeId peer) {
    silentSinceNanos.remove(peer);
  }

  long getSilenceNanos(NodeId peer, long nowNanos) {
    return nowNanos - silentSinceNanos.getOrDefault(peer, nowNanos);
  }

  boolean isSilent(NodeId peer, long nowNanos) {
    return getSilenceNanos(peer, nowNanos) >= SILENT_NANOS;
  }

  /**
   * Returns the target of attempt number {@code turn}: each of {@code voters} in turn, or null if
   * there is none. A turn through dozens would outlast the call, so {@code leader}, which may only
   * have lacked its lease, gets every third attempt.
   */
  @Nullable NodeId chooseVoter(List<NodeId> voters, NodeId leader, int turn, long nowNanos) {
    List<NodeId> candidates = selectAnswering(voters, leader, nowNanos);
    if (candidates.size() > LEADER_ATTEMPT_INTERVAL
        && turn % LEADER_ATTEMPT_INTERVAL == 1
        && candidates.contains(leader)
        && !isSilent(leader, nowNanos)) {
      return leader;
    }
    return candidates.isEmpty() ? null : candidates.get(turn % candidates.size());
  }

  /**
   * Returns {@code voters} without the silent ones other than {@code leader}, unless none remains.
   * A replaced leader counts as reachable for 2 s, and an attempt there would take its full
   * timeout.
   */
  private List<NodeId> selectAnswering(List<NodeId> voters, NodeId leader, long nowNanos) {
    List<NodeId> answering =
        voters.stream()
            .filter(voter -> voter.equals(leader) || !isSilent(voter, nowNanos))
            .toList();
    return answering.isEmpty() ? voters : answering;
  }
}
