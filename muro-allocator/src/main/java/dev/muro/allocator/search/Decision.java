package dev.muro.allocator.search;

import dev.muro.common.GroupId;

/**
 * An action that the search has decided on, with its reason.
 *
 * @param predictedGain the predicted fall of the objective, in score per second
 */
public record Decision(
    GroupId groupId, Kind kind, Action action, String reason, double predictedGain) {

  /** The most expensive thing that the action does. */
  public enum Kind {
    SPLIT,
    READ_LEASES,
    LEADER,
    REPLICAS,
    REPAIR,
    REBALANCE;

    /** Returns whether moves of this kind can copy data between nodes. */
    public boolean copiesData() {
      return this == REPLICAS || this == REPAIR || this == REBALANCE;
    }
  }
}
