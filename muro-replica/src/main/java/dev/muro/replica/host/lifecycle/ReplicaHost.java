package dev.muro.replica.host.lifecycle;

import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.host.admin.VoterRecordClient;
import java.util.concurrent.CompletableFuture;

/** What a replica needs from the node that hosts it. */
interface ReplicaHost {
  /** Starts {@code child}, whose state {@code parent} has just written at {@code splitIndex}. */
  void openChild(HostedReplica parent, long splitIndex, StoredReplica child);

  /** Returns whether this node has a replica of {@code groupId}, or a transition for it. */
  boolean isPresent(GroupId groupId);

  CompletableFuture<?> sendSnapshot(HostedReplica replica, NodeId destination);

  /** Returns whether the local replica of {@code source} has exactly that descriptor. */
  boolean holdsReplica(GroupDescriptor source);

  /** Closes the replica of {@code sourceId}, whose state a merge is taking over in this turn. */
  void closeMergedReplica(GroupId sourceId);

  /** Ends the merge of the frozen {@code leader}, which may have {@code inherited} the freeze. */
  void finishMerge(HostedReplica leader, boolean inherited);

  VoterRecordClient getVoterRecords();
}
