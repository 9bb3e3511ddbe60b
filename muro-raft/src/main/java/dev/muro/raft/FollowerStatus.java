package dev.muro.raft;

import dev.muro.common.NodeId;

/**
 * The leader's view of another member.
 *
 * @param matchIndex the highest index that the member has stored durably; 0 when unknown
 * @param appliedIndex its last applied index; 0 when unknown, or while it is suspended
 * @param silenceNanos the time since its last response, or since this leader first contacted it
 * @param recovering whether it has not finished recovery, or has not responded yet
 * @param needsSnapshot whether it has no replica, or needs entries that the leader has discarded
 * @param caughtUp whether it responds, has recovered, applies entries, and holds everything that
 *     was committed a short time ago; the condition for a promotion or a leadership transfer
 */
public record FollowerStatus(
    NodeId node,
    long matchIndex,
    long appliedIndex,
    long silenceNanos,
    boolean recovering,
    boolean needsSnapshot,
    boolean caughtUp) {}
