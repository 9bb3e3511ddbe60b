package dev.muro.exec.distributed;

import dev.muro.exec.exchange.Inbox;
import java.util.List;

/**
 * One node's progress in one stage.
 *
 * @param workNanos the time so far in which a task was not waiting for an exchange
 * @param setupNanos the time that its latest run took before its first chunk; not in workNanos
 * @param startedChunkIds the chunks that it has begun since its last report
 * @param joinInputs the probe and build inputs of the stage's splittable join; empty without one
 */
public record StageProgress(
    int stageId,
    long workNanos,
    long setupNanos,
    List<Integer> startedChunkIds,
    List<Inbox.Backlog> joinInputs) {}
