package dev.muro.raft.core;

import dev.muro.common.NodeId;
import dev.muro.raft.core.Message.ProcessAnswer;
import dev.muro.raft.core.Message.ProcessQuery;
import dev.muro.raft.log.GroupLog;
import dev.muro.raft.log.SyncWatermark;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Remembers the process of each other voter, and tells only the next one that probes. Every
 * recovery probes one of any bare majority, so these rule out that a third process has run in
 * between, on another host. Forgetting a process is always safe.
 */
final class ProcessWitness {
  private static final long QUERY_INTERVAL_NANOS = 5 * Timing.RETRY_NANOS;

  private static final class PeerState {
    /** An answer must echo it, which proves that its process ran after the last recovery. */
    final long nonce;

    long processId = SyncWatermark.NONE;

    /** The recovery that probed last, and the process that preceded it. */
    long recoveryId;

    long predecessorId = SyncWatermark.NONE;

    PeerState(long nonce) {
      this.nonce = nonce;
    }
  }

  private final RaftReplica replica;
  private final ReplicaContext context;
  private final GroupLog log;
  private final Map<NodeId, PeerState> peers = new LinkedHashMap<>();
  private int configurationVersion;
  private long stateCount;
  private long nextQueryNanos = Long.MIN_VALUE;

  ProcessWitness(RaftReplica replica) {
    this.replica = replica;
    this.context = replica.getContext();
    this.log = replica.getLog();
  }

  void handleTick(long nowNanos) {
    if (nowNanos < nextQueryNanos
        || context.getWatermark() == null
        || !replica.isIntact()
        || log.getConfiguration().isJoint()) {
      return;
    }
    nextQueryNanos = nowNanos + QUERY_INTERVAL_NANOS;
    for (NodeId voter : log.getConfiguration().voters()) {
      PeerState peer = getPeer(voter);
      if (peer.processId == SyncWatermark.NONE
          && !voter.equals(replica.getSelf())
          && context.getOutageNanos(voter) == 0) {
        replica.send(voter, new ProcessQuery(peer.nonce));
      }
    }
  }

  void handleQuery(NodeId sender, ProcessQuery query) {
    SyncWatermark watermark = context.getWatermark();
    if (watermark != null && replica.isIntact()) {
      replica.send(sender, new ProcessAnswer(query.nonce(), watermark.getProcessId()));
    }
  }

  void handleAnswer(NodeId sender, ProcessAnswer answer) {
    PeerState peer = getPeer(sender);
    if (answer.nonce() == peer.nonce) {
      peer.processId = answer.processId();
    }
  }

  /**
   * Returns the process of {@code node} that directly preceded {@code recoveryId}, or {@link
   * SyncWatermark#NONE}.
   */
  long recordProbe(NodeId node, long recoveryId) {
    PeerState peer = getPeer(node);
    if (peer.recoveryId != recoveryId) {
      long predecessorId = peer.processId;
      peers.remove(node);
      peer = getPeer(node);
      peer.recoveryId = recoveryId;
      peer.predecessorId = predecessorId;
    }
    return peer.predecessorId;
  }

  private PeerState getPeer(NodeId node) {
    if (configurationVersion != log.getConfigurationVersion()) {
      // Under other voters, a process can recover without probing this replica.
      configurationVersion = log.getConfigurationVersion();
      peers.clear();
    }
    return peers.computeIfAbsent(
        node, _ -> new PeerState(replica.getRecovery().getRecoveryId() + ++stateCount));
  }
}
