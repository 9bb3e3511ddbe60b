package dev.muro.txn.server.mirror;

import dev.muro.common.GroupId;
import dev.muro.replica.GroupRoute;
import dev.muro.txn.protocol.Timeouts;
import dev.muro.txn.routing.NodeServices;
import dev.muro.txn.server.read.SiteReads;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Detects that the site has lost its copy of a group whose peak this node has served from a mirror.
 * The node could only forward those requests, at several times their cost, so it fails its
 * readiness check until the copy is back and warm. Confined to the node loop. See
 * journal/warm-nodes.md.
 */
final class LostSources {
  /** A node with fewer reads of a mirror can forward them. */
  private static final long MIN_ROUNDS_PER_TICK =
      1500 * Timeouts.TICK_NANOS / (1000 * Timeouts.MILLISECOND);

  /** Covers the detection of a failure, and the time from a return to the leader's first report. */
  private static final long GRACE_NANOS = 10_000 * Timeouts.MILLISECOND;

  /** Covers the time between two reports. */
  private static final long REPORT_NANOS = 3_000 * Timeouts.MILLISECOND;

  /** Outlasts the repair of the copy. */
  private static final long MAX_LOST_NANOS = 300_000 * Timeouts.MILLISECOND;

  private static final class Peak {
    long endNanos;
    long deadlineNanos;
    boolean isSourceLost;
  }

  private final NodeServices node;
  private final Map<GroupId, Peak> peaks = new LinkedHashMap<>();

  LostSources(NodeServices node) {
    this.node = node;
  }

  /** Records the rounds that the mirror of {@code groupId} has admitted in the last tick. */
  void recordRounds(GroupId groupId, long roundCount) {
    if (roundCount >= MIN_ROUNDS_PER_TICK) {
      Peak peak = peaks.computeIfAbsent(groupId, _ -> new Peak());
      peak.endNanos = node.getMonotonicNanos() + GRACE_NANOS;
      peak.deadlineNanos = node.getMonotonicNanos() + MAX_LOST_NANOS;
    }
  }

  /** Records that the site has a copy of {@code groupId} again, which is not yet ready to lead. */
  void recordColdSource(GroupId groupId) {
    Peak peak = peaks.get(groupId);
    if (peak != null) {
      peak.endNanos = Math.max(peak.endNanos, node.getMonotonicNanos() + REPORT_NANOS);
    }
  }

  void runTick(boolean isLoading) {
    peaks.entrySet().removeIf(entry -> !updatePeak(entry.getKey(), entry.getValue(), isLoading));
    node.getControls()
        .warmUp()
        .setCopyLost(peaks.values().stream().anyMatch(peak -> peak.isSourceLost));
  }

  /** Returns whether {@code peak} still matters. */
  private boolean updatePeak(GroupId groupId, Peak peak, boolean isLoading) {
    long nowNanos = node.getMonotonicNanos();
    GroupRoute route = node.getLayout().findGroup(groupId);
    if (route == null || nowNanos >= Math.min(peak.endNanos, peak.deadlineNanos)) {
      return false;
    }
    if (route.descriptor().voters().stream()
        .anyMatch(voter -> node.isInSameSite(voter) && !node.isReachable(voter))) {
      peak.isSourceLost = true;
      peak.endNanos = nowNanos + GRACE_NANOS;
    } else if (SiteReads.findHolderInSite(node, route) != null) {
      peak.isSourceLost = false;
    } else if (peak.isSourceLost && isLoading) {
      recordColdSource(groupId);
    }
    return true;
  }
}
