package dev.muro.exec.distributed;

import dev.muro.exec.plan.PlanNode;

/**
 * A semijoin reduction. The tasks of {@code build} send their keys to the gateway, which broadcasts
 * the merged filter to the nodes that apply it.
 *
 * @param buildStageId the stage that collects the keys
 */
record KeyReduction(
    PlanNode.KeyFilterBuild build, int buildStageId, Channel keyChannel, Channel filterChannel) {}
