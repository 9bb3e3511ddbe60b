package dev.muro.allocator.search;

import dev.muro.common.GroupId;
import java.util.List;

/**
 * An action that the search has decided on, with its reason.
 *
 * @param predictedGain the predicted fall of the objective, in score per second
 */
public record Decision(
    GroupId groupId, Kind kind, Action action, String reason, double predictedGain) {

  /** The group of every rewrite, so that one runs at a time. */
  public static final GroupId NO_GROUP = new GroupId(0);

  /** The most expensive thing that the action does. */
  public enum Kind {
    SPLIT,
    READ_LEASES,
    LEADER,
    REPLICAS,
    REPAIR,
    REBALANCE,
    MERGE,
    REWRITE;

    /** Returns the kind of a move from {@code current} to {@code target}. */
    public static Kind ofReassignment(Assignment current, Assignment target) {
      if (!current.hasSameVoters(target)) {
        return REPLICAS;
      }
      return current.leader().equals(target.leader()) ? READ_LEASES : LEADER;
    }
  }

  /** Returns the groups that the action changes. */
  public List<GroupId> listGroups() {
    return action instanceof Action.Merge(GroupId sourceId)
        ? List.of(groupId, sourceId)
        : List.of(groupId);
  }
}
