package dev.muro.txn.server;

import dev.muro.common.GroupId;
import dev.muro.txn.protocol.CommitId;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.state.GroupState;
import java.util.List;
import java.util.Set;

/**
 * One round in which a leader learns which outcomes no participant needs any more.
 *
 * <p>The round starts from a horizon below which this group has applied every outcome. Each other
 * participant of such a commit applied its prepare before that. So a participant that is asked
 * afterwards, and has no such prepare, has durably resolved it.
 */
final class OutcomeExpiry {
  private final List<CommitId> retainedIds;
  private long horizon;
  private int pendingCount;

  /** Sends the questions of the round. */
  OutcomeExpiry(GroupContext group) {
    GroupState state = group.state();
    horizon = Math.min(state.getLimits().outcomeHorizon(), state.findOldestPrepareStart());
    retainedIds = state.listRetainedIds();
    Set<GroupId> partners = state.listPartners();
    pendingCount = partners.size();
    partners.forEach(partner -> group.resolver().queryOldestPrepare(partner, this::recordAnswer));
  }

  /** Returns the {@code resolvedHorizon} of an {@code Advance}, or 0 until all have answered. */
  long getResolvedHorizon() {
    return pendingCount == 0 ? horizon : 0;
  }

  /** Returns the {@code forgotten} of that {@code Advance}. */
  List<CommitId> listForgottenIds() {
    return retainedIds.stream().filter(id -> id.startTimestamp() < getResolvedHorizon()).toList();
  }

  private void recordAnswer(Response answer) {
    if (answer instanceof Response.OldestPrepare(long startTimestamp)) {
      horizon = Math.min(horizon, startTimestamp);
      pendingCount--;
    }
  }
}
