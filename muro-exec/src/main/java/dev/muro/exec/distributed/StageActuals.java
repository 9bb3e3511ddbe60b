package dev.muro.exec.distributed;

import dev.muro.common.NodeId;
import java.util.List;

/**
 * What happened in one stage.
 *
 * @param nodes the nodes whose output counted
 * @param movedChunkCount chunks that were reassigned before their owner had begun them
 * @param redoneChunkCount unfinished chunks of lost nodes
 * @param helperCount tasks that took a part of another node's partition
 */
public record StageActuals(
    List<NodeId> nodes,
    int chunkCount,
    int movedChunkCount,
    int redoneChunkCount,
    int helperCount) {}
