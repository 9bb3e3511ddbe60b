package dev.muro.exec.distributed;

import dev.muro.exec.schedule.StageNodes;
import dev.muro.txn.api.StatementAge;
import java.util.Map;

/**
 * What every node of one attempt is told.
 *
 * @param bufferBytes how much a node may hold of the pages of one channel
 */
public record QuerySpecification(
    QueryDefinition definition,
    Map<Integer, StageNodes> nodesByStage,
    long bufferBytes,
    StatementAge statementAge) {}
