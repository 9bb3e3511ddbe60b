package dev.muro.replica.recovery;

import dev.muro.common.ClusterTopology;
import dev.muro.common.NodeId;
import dev.muro.replica.SiteRule;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Chooses the voters with which the groups of a plan start. */
final class VoterChooser {
  private final ClusterTopology topology;

  /** How many copies each node receives under the choices so far. */
  private final Map<NodeId, Integer> receivedCounts = new HashMap<>();

  VoterChooser(ClusterTopology topology) {
    this.topology = topology;
  }

  /**
   * Returns voters that include the first of {@code holders}, the nodes that have a usable copy. A
   * group serves only once all its voters have a copy. So holders in two sites start alone, and the
   * allocator adds the next voter while they serve.
   */
  List<NodeId> chooseVoters(
      List<NodeId> holders, List<NodeId> previousVoters, Predicate<NodeId> isAllowed) {
    if (!holders.isEmpty()
        && previousVoters.containsAll(holders)
        && topology.getNodeIds().containsAll(previousVoters)
        && SiteRule.findViolation(topology, previousVoters) == null) {
      return previousVoters;
    }
    List<NodeId> voters = new ArrayList<>(holders);
    if (holders.stream().map(topology::getSiteOf).distinct().count() < 2) {
      addVoters(
          voters,
          Math.max(previousVoters.size(), SiteRule.getMinVoterCount(topology)),
          previousVoters,
          isAllowed);
    }
    if (voters.isEmpty()) {
      // A group without rows and without an allowed node still needs an owner for its keys.
      addVoters(voters, SiteRule.getMinVoterCount(topology), previousVoters, _ -> true);
    }
    while (voters.size() > 2 && SiteRule.findViolation(topology, voters) != null) {
      voters.remove(
          Collections.max(
              voters.subList(1, voters.size()).reversed(),
              Comparator.comparingLong(node -> countInSite(voters, node))));
    }
    return voters;
  }

  private void addVoters(
      List<NodeId> voters,
      int voterCount,
      List<NodeId> previousVoters,
      Predicate<NodeId> isAllowed) {
    for (int count = voters.size(); count < voterCount; count++) {
      topology.getNodeIds().stream()
          .filter(node -> !voters.contains(node) && isAllowed.test(node))
          .min(
              Comparator.<NodeId>comparingLong(node -> countInSite(voters, node))
                  .thenComparing(node -> !previousVoters.contains(node))
                  .thenComparingInt(node -> receivedCounts.getOrDefault(node, 0)))
          .ifPresent(
              node -> {
                voters.add(node);
                receivedCounts.merge(node, 1, Integer::sum);
              });
    }
  }

  private long countInSite(List<NodeId> voters, NodeId node) {
    return voters.stream()
        .map(topology::getSiteOf)
        .filter(topology.getSiteOf(node)::equals)
        .count();
  }
}
