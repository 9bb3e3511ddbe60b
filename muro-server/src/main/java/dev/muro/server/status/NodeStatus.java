package dev.muro.server.status;

import dev.muro.common.AddedField;
import dev.muro.common.DiskSpace;
import dev.muro.net.LinkStatistics;
import dev.muro.raft.NodeHealth;
import java.util.List;

/**
 * What a node reports about itself.
 *
 * @param recoveringCount the replicas that this node lacks or that have not caught up; at least 1
 *     while it cannot tell
 * @param diskLost whether the node started with an empty disk and has not caught up since
 * @param blockedCount the leaderless groups in which this node waits for voters that do not answer
 * @param groupCount the groups of the whole cluster
 * @param reachableGroupCount those of which this node reaches a majority of the voters
 * @param replicationLagEntries the most entries that a voter of a group led here has not stored
 * @param applyLagEntries the most entries that a local replica has stored and not applied
 * @param links empty unless they were requested
 * @param isCold see {@link dev.muro.common.resource.WarmUpState}
 */
public record NodeStatus(
    int replicaCount,
    int leaderCount,
    int recoveringCount,
    boolean diskLost,
    int blockedCount,
    int groupCount,
    int reachableGroupCount,
    long replicationLagEntries,
    long applyLagEntries,
    DiskSpace diskSpace,
    NodeHealth health,
    long heapUsedBytes,
    long cpuNanos,
    List<LinkStatistics> links,
    @AddedField boolean isCold) {}
