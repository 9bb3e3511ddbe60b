package dev.muro.replica.recovery;

import dev.muro.common.GroupId;
import dev.muro.common.Membership;
import dev.muro.common.NodeId;
import dev.muro.raft.log.LogPosition;
import dev.muro.replica.GroupDescriptor;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/**
 * The whole input of a plan.
 *
 * @param membership of the new cluster
 * @param reports of all its members, in the order of their identifiers
 * @param knownGroups the highest generation of each group in their directories; all are committed
 */
public record Survey(
    Membership membership, Map<NodeId, NodeReport> reports, List<GroupDescriptor> knownGroups) {
  /** Returns the highest position of each group in any log or store. */
  Map<GroupId, LogPosition> computeHighestPositions() {
    Map<GroupId, LogPosition> positions = new TreeMap<>();
    BinaryOperator<LogPosition> higher = (left, right) -> left.isAtLeast(right) ? left : right;
    for (NodeReport report : reports.values()) {
      report.logEnds().forEach((groupId, end) -> positions.merge(groupId, end, higher));
      report
          .copies()
          .forEach(
              copy ->
                  positions.merge(
                      copy.replica().getGroupId(), copy.replica().getPosition(), higher));
    }
    return positions;
  }
}
