package dev.muro.replica.directory;

import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import java.util.List;

/**
 * A change of members that has begun in one replica's log, and may have ended without that replica.
 *
 * @param lastIndex the end of that log
 * @param members includes all voters after the change
 */
public record PendingMove(GroupId groupId, long lastIndex, List<NodeId> members) {}
