package dev.muro.exec.schedule;

import dev.muro.common.NodeId;
import java.util.List;

/**
 * The nodes of one stage.
 *
 * @param nodes all that run tasks, in ascending order
 * @param partitionOwners the node of each hash partition of its inputs; empty without such inputs
 */
public record StageNodes(List<NodeId> nodes, List<NodeId> partitionOwners) {}
