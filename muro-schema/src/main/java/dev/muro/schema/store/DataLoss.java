package dev.muro.schema.store;

import dev.muro.common.GroupId;
import dev.muro.raft.log.Fork;
import dev.muro.replica.Layout;
import java.util.List;

/**
 * A forced recovery in which a group may have lost updates that other groups have kept.
 *
 * @param lossCount the number of such recoveries of the group, including this one
 */
public record DataLoss(GroupId groupId, int lossCount) {
  /** Returns the latest loss of each group of {@code layout} that has had one. */
  static List<DataLoss> listLosses(Layout layout) {
    return layout.getRoutes().stream()
        .filter(route -> Fork.countLosses(route.leaderTerm()) > 0)
        .map(route -> new DataLoss(route.getGroupId(), Fork.countLosses(route.leaderTerm())))
        .toList();
  }
}
