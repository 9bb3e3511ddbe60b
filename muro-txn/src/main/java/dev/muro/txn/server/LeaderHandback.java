package dev.muro.txn.server;

import dev.muro.common.NodeId;
import dev.muro.txn.protocol.Timeouts;
import dev.muro.txn.routing.NodeServices;
import dev.muro.txn.server.read.StandbyReports;
import org.jspecify.annotations.Nullable;

/**
 * Returns the leadership to a predecessor that was lost at a peak, as soon as the clients are back
 * at its site. The allocator would need about 5 s, in which that site cannot forward a peak's
 * requests. It happens once per loss, so the allocator decides everything else. Confined to the
 * node loop. See journal/warm-nodes.md.
 */
final class LeaderHandback {
  /** At a lower rate, the clients lose only a round trip while the allocator decides. */
  private static final long MIN_COMMITS_PER_TICK =
      600 * Timeouts.TICK_NANOS / (1000 * Timeouts.MILLISECOND);

  /** Above a half, since the commits of this node's own sessions are not counted. */
  private static final double MIN_COMMIT_SHARE = 0.67;

  private final GroupContext group;
  private final StandbyReports reports;

  private @Nullable NodeId predecessor;
  private int commitCount;
  private int predecessorSiteCommitCount;
  private long previousTickIndex;

  LeaderHandback(GroupContext group) {
    this.group = group;
    reports = group.directReads().getCacheLoads().getStandbyReports();
  }

  /** Counts a commit request of {@code gateway}. */
  void countCommit(NodeId gateway) {
    NodeServices node = group.node();
    if (predecessor != null) {
      commitCount++;
      predecessorSiteCommitCount +=
          node.getSiteOf(gateway).equals(node.getSiteOf(predecessor)) ? 1 : 0;
    }
  }

  void runTick() {
    predecessor =
        group.replica().isLeader()
            ? reports.findLostPredecessor(group.replica().getDescriptor())
            : null;
    if (predecessor != null
        && predecessorSiteCommitCount >= MIN_COMMITS_PER_TICK
        && predecessorSiteCommitCount >= MIN_COMMIT_SHARE * commitCount
        && group.replica().tryTransferLeadership(predecessor, previousTickIndex)) {
      reports.forgetPredecessor(group.getGroupId());
    }
    commitCount = 0;
    predecessorSiteCommitCount = 0;
    previousTickIndex = group.replica().getAppliedIndex();
  }
}
