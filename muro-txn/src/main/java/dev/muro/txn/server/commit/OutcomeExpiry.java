package dev.muro.txn.server.commit;

import dev.muro.common.GroupId;
import dev.muro.txn.protocol.CommitId;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.server.GroupContext;
import dev.muro.txn.state.Command;
import dev.muro.txn.state.GroupState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One round in which a leader learns which outcomes no participant needs any more.
 *
 * <p>The round starts from a horizon below which this group has applied every outcome. Each other
 * participant of such a commit applied its prepare before that. So a participant that is asked
 * afterwards, and has no such prepare, has durably resolved it.
 *
 * <p>A silent partner or an undecided prepare stops that horizon. By the same argument, the
 * outcomes that are newer than all commits of those are deleted regardless.
 */
public final class OutcomeExpiry {
  private final List<CommitId> retainedIds;
  private long horizon;
  private final long outcomeHorizon;
  private long newestPrepareStart;

  /** The start bounds of the partners that have not answered. */
  private final Map<GroupId, Long> pendingBounds = new HashMap<>();

  /** Sends the questions of the round. */
  public OutcomeExpiry(GroupContext group) {
    GroupState state = group.state();
    outcomeHorizon = state.getLimits().outcomeHorizon();
    newestPrepareStart = state.findNewestPrepareStart(outcomeHorizon);
    horizon = Math.min(outcomeHorizon, state.findOldestPrepareStart());
    retainedIds = state.listRetainedIds();
    Set<GroupId> partners = state.listPartners();
    partners.forEach(partner -> pendingBounds.put(partner, state.getPartnerStartBound(partner)));
    partners.forEach(
        partner ->
            group
                .resolver()
                .queryOldestPrepare(
                    partner, outcomeHorizon, answer -> recordAnswer(partner, answer)));
  }

  /**
   * Returns the resolved outcomes from {@code minTimestamp} on that the resolved horizon does not
   * reach, or null.
   */
  public Command.@Nullable DeleteOutcomes findNewerOutcomes(long minTimestamp) {
    long start =
        Math.max(
            minTimestamp,
            pendingBounds.values().stream().reduce(newestPrepareStart, Math::max) + 1);
    return getResolvedHorizon() < outcomeHorizon && start < outcomeHorizon
        ? new Command.DeleteOutcomes(start, outcomeHorizon)
        : null;
  }

  /** Returns the {@code resolvedHorizon} of an {@code Advance}, or 0 until all have answered. */
  public long getResolvedHorizon() {
    return pendingBounds.isEmpty() ? horizon : 0;
  }

  /** Returns the {@code forgotten} of that {@code Advance}. */
  public List<CommitId> listForgottenIds() {
    return retainedIds.stream().filter(id -> id.startTimestamp() < getResolvedHorizon()).toList();
  }

  private void recordAnswer(GroupId partner, Response answer) {
    if (answer instanceof Response.OldestPrepare(long startTimestamp, long newestStart)) {
      horizon = Math.min(horizon, startTimestamp);
      newestPrepareStart = Math.max(newestPrepareStart, newestStart);
      pendingBounds.remove(partner);
    }
  }
}
