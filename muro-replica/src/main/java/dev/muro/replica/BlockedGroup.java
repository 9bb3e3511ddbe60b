package dev.muro.replica;

import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import java.util.List;

/**
 * A group without a leader that this node, one of its voters, cannot help to elect one.
 *
 * @param hasReplica false if this node's copy is missing, as after a wipe
 * @param awaitedVoters the voters, or else the witnesses of moves, that this node needs an answer
 *     from and cannot reach; empty if the group waits only for an operator, because most of its
 *     disks were lost
 */
public record BlockedGroup(GroupId groupId, boolean hasReplica, List<NodeId> awaitedVoters) {
  public BlockedGroup {
    awaitedVoters = List.copyOf(awaitedVoters);
  }
}
