package dev.muro.exec.distributed;

import dev.muro.exec.operator.PlanCounters;
import java.util.Map;

/**
 * What an execution did, in its last attempt.
 *
 * @param stages by the identifier of their exchange
 * @param restartCount earlier attempts, which lost a node or whose data moved
 */
public record ExecutionActuals(
    PlanCounters counters, Map<Integer, StageActuals> stages, int restartCount) {}
