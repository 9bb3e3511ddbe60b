package dev.muro.server.status;

import dev.muro.pgwire.engine.ClientSession;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A session, as {@code pg_stat_activity} and the console show it.
 *
 * @param blockerIds the process identifiers for which it waits; 0 stands for a job or a commit
 *     without a session
 * @param awaitedRelation the table or index of the lock for which it waits
 */
public record SessionInfo(
    ClientSession.Activity activity,
    @Nullable String nodeName,
    List<Integer> blockerIds,
    @Nullable String awaitedRelation) {
  /** Returns what a role sees that does not control this session. */
  SessionInfo hideQuery() {
    return new SessionInfo(activity.hideQuery(), nodeName, blockerIds, awaitedRelation);
  }
}
