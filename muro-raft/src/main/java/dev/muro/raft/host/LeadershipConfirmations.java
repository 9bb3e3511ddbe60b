package dev.muro.raft.host;

import dev.muro.raft.core.Leader;
import dev.muro.raft.core.RaftReplica;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * Implements {@link dev.muro.raft.RaftGroup#confirmLeadership}. A leader without a quorum steps
 * down, which bounds the queue.
 */
final class LeadershipConfirmations {
  /** The requests of this interval share one round of heartbeats. */
  private static final long BATCH_NANOS = 250_000;

  private record Request(Leader leader, long requestNanos, Consumer<Boolean> callback) {}

  private final MultiRaft host;
  private final RaftReplica replica;
  private final ArrayDeque<Request> requests = new ArrayDeque<>();
  private boolean isRoundScheduled;

  LeadershipConfirmations(MultiRaft host, RaftReplica replica) {
    this.host = host;
    this.replica = replica;
  }

  void addRequest(Leader leader, Consumer<Boolean> callback) {
    requests.add(new Request(leader, host.getMonotonicNanos(), callback));
    if (!isRoundScheduled) {
      isRoundScheduled = true;
      host.schedule(BATCH_NANOS, this::sendRound);
    }
  }

  private void sendRound() {
    isRoundScheduled = false;
    Leader leader = replica.getLeaderRole();
    if (leader != null) {
      leader.sendHeartbeats();
    }
  }

  /** Completes the requests that a quorum has confirmed, and those of earlier terms. */
  void completeRequests() {
    while (!requests.isEmpty()) {
      Request request = requests.getFirst();
      boolean isLeading = request.leader().equals(replica.getLeaderRole());
      // Only a strictly later send time proves that the message followed the request.
      if (isLeading && request.leader().getLeaseStartNanos() <= request.requestNanos()) {
        return;
      }
      requests.removeFirst().callback().accept(isLeading);
    }
  }
}
