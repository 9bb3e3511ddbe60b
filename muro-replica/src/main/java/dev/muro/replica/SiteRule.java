package dev.muro.replica;

import dev.muro.common.ClusterTopology;
import dev.muro.common.Member;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A group needs three voters, or all nodes of a smaller cluster. With three or more sites, the loss
 * of any one site must leave it a majority.
 */
public final class SiteRule {
  public static final int MIN_SITE_COUNT = 3;
  private static final int MIN_VOTER_COUNT = 3;
  private static final int SYSTEM_VOTER_COUNT = 5;

  /** From here on, a quarter of the members is at least two average sites. */
  private static final int MIN_QUARTER_SITE_COUNT = 8;

  private SiteRule() {}

  public static int getMinVoterCount(ClusterTopology topology) {
    return Math.min(MIN_VOTER_COUNT, topology.getNodeIds().size());
  }

  /** Returns how many voters the system group should have. */
  public static int getSystemVoterCount(ClusterTopology topology) {
    return topology.getSites().size() >= SYSTEM_VOTER_COUNT
        ? SYSTEM_VOTER_COUNT
        : getMinVoterCount(topology);
  }

  /** Returns whether {@code nodes} are in one site, or are one node with fewer than three sites. */
  public static boolean isOneFailureDomain(ClusterTopology topology, List<NodeId> nodes) {
    return countSurvivors(topology, nodes) == 0;
  }

  /**
   * Returns whether one of {@code informedVoters} can still report a change to {@code voterCount}
   * voters after the loss of a failure domain and the rollback of a minority of their disks.
   */
  public static boolean isChangeDiscoverable(
      ClusterTopology topology, List<NodeId> informedVoters, int voterCount) {
    return 2 * countSurvivors(topology, informedVoters) >= voterCount;
  }

  /**
   * Returns whether three quarters of the members are easier to reach than all sites but one, and
   * survive the loss of any site.
   */
  public static boolean canSpareAQuarter(ClusterTopology topology) {
    return topology.getSites().size() >= MIN_QUARTER_SITE_COUNT
        && 4 * countSurvivors(topology, topology.getNodeIds()) >= 3 * topology.getNodeIds().size();
  }

  /** Returns whether {@link #canSpareAQuarter} may hold for this or an earlier set of members. */
  public static boolean mayHaveSparedAQuarter(ClusterTopology topology) {
    return topology.getMembership().members().stream().map(Member::site).distinct().count()
        >= MIN_QUARTER_SITE_COUNT;
  }

  /** Returns how many of {@code nodes} are outside the failure domain that has most of them. */
  private static int countSurvivors(ClusterTopology topology, List<NodeId> nodes) {
    Map<SiteId, Integer> nodeCounts = new TreeMap<>();
    int largestCount = 0;
    for (NodeId node : nodes) {
      largestCount =
          Math.max(largestCount, nodeCounts.merge(topology.getSiteOf(node), 1, Integer::sum));
    }
    return nodes.size()
        - (topology.getSites().size() < MIN_SITE_COUNT ? Math.min(1, largestCount) : largestCount);
  }

  /** Returns why {@code voters} is not a legal placement, or null if it is. */
  public static @Nullable String findViolation(ClusterTopology topology, List<NodeId> voters) {
    if (voters.size() < getMinVoterCount(topology)
        || voters.stream().distinct().count() != voters.size()
        || voters.stream().anyMatch(voter -> topology.findMember(voter) == null)) {
      return "voters %s must be at least %d distinct nodes of the cluster"
          .formatted(voters, getMinVoterCount(topology));
    }
    Map<SiteId, Integer> voterCounts = new TreeMap<>();
    for (NodeId voter : voters) {
      SiteId site = topology.getSiteOf(voter);
      int survivorCount = voters.size() - voterCounts.merge(site, 1, Integer::sum);
      if (topology.getSites().size() >= MIN_SITE_COUNT && survivorCount <= voters.size() / 2) {
        return "voters " + voters + " have no majority without site " + topology.getSiteName(site);
      }
    }
    return null;
  }
}
