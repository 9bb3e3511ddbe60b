package dev.muro.replica.directory;

import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import java.util.List;

/**
 * The nodes that can be voters of a group until a record with a higher {@code index} is stored.
 *
 * @param clusterId a record that a recovery or restore has carried into another cluster is ignored
 * @param index the applied index of the group at which it had these nodes
 * @param mergedGroups the groups whose own records this one ends
 */
public record VoterRecord(
    long clusterId, GroupId groupId, long index, List<NodeId> nodes, List<GroupId> mergedGroups) {}
