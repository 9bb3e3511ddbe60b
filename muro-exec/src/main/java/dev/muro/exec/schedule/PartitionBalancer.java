package dev.muro.exec.schedule;

import static java.util.Objects.requireNonNull;

import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.exec.exchange.Inbox;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Decides which nodes help with a hash partition whose owner falls behind, because the partition is
 * heavy or the owner is slow. A helper takes unread pages of one side. Not thread-safe.
 */
public final class PartitionBalancer {
  /** A helper needs three trips and a copy of the other side before it does anything. */
  private static final double MIN_LAG_SECONDS = 0.2;

  /** An owner must also have this many times the median backlog. */
  private static final double MIN_BACKLOG_RATIO = 2;

  /** An owner is slow if the median owner reads this many times as fast. */
  private static final double SLOW_OWNER_RATIO = 4;

  /** A lag must show in this many successive rounds, so that one pause starts no helper. */
  private static final int MIN_LAGGING_COUNT = 3;

  /** A slow owner often recovers, so its lag must last longer before the query restarts. */
  private static final int MIN_RESTART_LAGGING_COUNT = 7;

  /** Helpers gain little for a slow owner, so a restart comes first. */
  private static final int MIN_SLOW_HELPER_LAGGING_COUNT = 10;

  /** Each helper receives all rows of the undivided side. */
  private static final int MAX_HELPERS_PER_PARTITION = 8;

  /**
   * Helpers get their pages through the owner, so they shorten a slow owner's time by only this
   * factor.
   */
  private static final double HELPER_SPEEDUP = 1.5;

  /** A slow owner passes fewer rows on to helpers faster than a new attempt starts. */
  private static final double MIN_RESTART_ROW_COUNT = 100_000;

  /** A stalled owner finishes a smaller share of its rows about as soon as a new attempt. */
  private static final double MIN_STALLED_SHARE = 0.15;

  /** The first chunks of a scan say too little about its output. */
  private static final double MIN_SENT_SHARE = 0.05;

  /** A node that starts to read the {@code dividedSide} of the partition of {@code owner}. */
  public record Split(NodeId owner, NodeId helper, JoinSide dividedSide) {}

  private static final class Partition {
    final RateEstimator rate = new RateEstimator();
    final Set<NodeId> helpers = new HashSet<>();
    long buildRowCount;
    long receivedRowCount;
    boolean isAwaitingBuildRows;
    boolean isProbing;

    /** The last rate before the first probe row. Building is slower per row than probing. */
    double buildRate = Double.NaN;

    int laggingCount;
    long unreadRowCount;
    long unreadBuildRowCount;
    boolean isFinished;
    @Nullable JoinSide dividedSide;

    long countReadRows() {
      return receivedRowCount - unreadRowCount;
    }

    /**
     * Returns the final row count, if each received probe row stands for {@code unsentRatio} more.
     */
    double estimateRowCount(double unsentRatio) {
      return receivedRowCount + (receivedRowCount - buildRowCount) * unsentRatio;
    }

    double estimateRate() {
      return rate.estimateRate(1, Double.POSITIVE_INFINITY);
    }

    double estimateBacklogSeconds() {
      double rowsPerSecond = estimateRate();
      return isFinished || isAwaitingBuildRows || Double.isNaN(rowsPerSecond)
          ? 0
          : unreadRowCount / rowsPerSecond;
    }
  }

  private final SplittableJoin join;
  private final SchedulingContext context;
  private final Map<NodeId, Partition> partitions = new TreeMap<>();
  private final Set<NodeId> activeHelpers = new HashSet<>();
  private final StallDetector stalls;

  public PartitionBalancer(
      SplittableJoin join, List<NodeId> owners, int queryNodeCount, SchedulingContext context) {
    this.join = join;
    this.context = context;
    stalls = new StallDetector(owners, queryNodeCount);
    owners.forEach(owner -> partitions.put(owner, new Partition()));
  }

  /** Records the inputs of {@code node} after {@code workNanos} of work on its partition. */
  public void recordProgress(
      NodeId node, Inbox.Backlog probe, Inbox.Backlog build, long workNanos) {
    Partition partition = partitions.get(node);
    if (partition != null) {
      partition.buildRowCount = build.receivedRowCount();
      partition.unreadBuildRowCount = build.unreadRowCount();
      partition.unreadRowCount = probe.unreadRowCount() + build.unreadRowCount();
      partition.receivedRowCount = probe.receivedRowCount() + build.receivedRowCount();
      partition.isAwaitingBuildRows =
          build.unreadRowCount() == 0 && probe.unreadRowCount() == probe.receivedRowCount();
      partition.rate.recordProgress(workNanos, (double) partition.countReadRows());
      partition.isProbing = probe.unreadRowCount() < probe.receivedRowCount();
      if (!partition.isProbing) {
        partition.buildRate = partition.estimateRate();
      }
    }
  }

  /** See {@link StallDetector#recordAvailability}. */
  public void recordAvailability(NodeId node, long nanos) {
    stalls.recordAvailability(node, nanos);
  }

  /** Records that {@code node} has finished its own partition, or else its part of another. */
  public void finishTask(NodeId node, boolean isOwnPartition) {
    Partition partition = partitions.get(node);
    if (!isOwnPartition) {
      activeHelpers.remove(node);
    } else if (partition != null) {
      partition.isFinished = true;
    }
  }

  /** Returns the helpers to start now. */
  public List<Split> planSplits() {
    Map<NodeId, Double> backlogs = new TreeMap<>();
    partitions.forEach((node, partition) -> backlogs.put(node, partition.estimateBacklogSeconds()));
    List<Double> sorted = backlogs.values().stream().sorted().toList();
    double medianSeconds = sorted.get((sorted.size() - 1) / 2);
    double thresholdSeconds = MIN_LAG_SECONDS + MIN_BACKLOG_RATIO * medianSeconds;
    List<Split> splits = new ArrayList<>();
    partitions.forEach(
        (owner, partition) -> {
          double seconds = requireNonNull(backlogs.get(owner));
          boolean isLagging = seconds > thresholdSeconds && isSlowOrHeavy(partition);
          partition.laggingCount = isLagging ? partition.laggingCount + 1 : 0;
          int minLaggingCount =
              isLagging && isHeavy(partition) ? MIN_LAGGING_COUNT : MIN_SLOW_HELPER_LAGGING_COUNT;
          JoinSide side = partition.laggingCount >= minLaggingCount ? chooseSide(partition) : null;
          if (side == null) {
            return;
          }
          long helperCount =
              Math.min(MAX_HELPERS_PER_PARTITION, Math.round(2 * seconds / thresholdSeconds));
          SiteId site = context.topology().getSiteOf(owner);
          context.removeBusyNodes(List.copyOf(backlogs.keySet())).stream()
              .filter(node -> requireNonNull(backlogs.get(node)) <= thresholdSeconds)
              .filter(node -> !activeHelpers.contains(node) && !partition.helpers.contains(node))
              .sorted(
                  Comparator.comparing(
                          (NodeId node) -> !context.topology().getSiteOf(node).equals(site))
                      .thenComparing(node -> requireNonNull(backlogs.get(node))))
              .limit(Math.max(0, helperCount - partition.helpers.size()))
              .toList()
              .forEach(
                  helper -> {
                    partition.dividedSide = side;
                    partition.helpers.add(helper);
                    activeHelpers.add(helper);
                    splits.add(new Split(owner, helper, side));
                  });
        });
    return splits;
  }

  /**
   * Returns an owner that is so slow that a new attempt without it would end sooner, or null.
   *
   * @param sentProbeShare the share of the probe side that its producers have read
   */
  public @Nullable NodeId findOwnerToAvoid(double sentProbeShare, double elapsedSeconds) {
    double unsentRatio = 1 / Math.clamp(sentProbeShare, MIN_SENT_SHARE, 1) - 1;
    for (NodeId owner : stalls.findStalledNodes((long) (elapsedSeconds * 1e9))) {
      // Its own counts are old, and its senders may be blocked.
      Partition partition = requireNonNull(partitions.get(owner));
      double rowCount =
          computeMedianOfOthers(partition, other -> other.estimateRowCount(unsentRatio));
      if (!partition.isFinished
          && rowCount - partition.countReadRows()
              >= Math.max(MIN_RESTART_ROW_COUNT, MIN_STALLED_SHARE * rowCount)) {
        return owner;
      }
    }
    for (Map.Entry<NodeId, Partition> entry : partitions.entrySet()) {
      Partition partition = entry.getValue();
      // A heavy partition would be as heavy on any other node.
      if (partition.laggingCount < stalls.getWindowFactor() * MIN_RESTART_LAGGING_COUNT
          || isHeavy(partition)) {
        continue;
      }
      double remainingRowCount =
          partition.estimateRowCount(unsentRatio) - partition.countReadRows();
      double attemptSeconds = elapsedSeconds + remainingRowCount / computeMedianRate(partition);
      if (remainingRowCount >= MIN_RESTART_ROW_COUNT
          && remainingRowCount / partition.estimateRate() > HELPER_SPEEDUP * attemptSeconds) {
        return entry.getKey();
      }
    }
    return null;
  }

  /** A backlog alone may come from another stage's use of the core, and then passes by itself. */
  private boolean isSlowOrHeavy(Partition partition) {
    double medianRate = computeMedianRate(partition);
    return Double.isNaN(medianRate)
        || partition.estimateRate() < medianRate / SLOW_OWNER_RATIO
        || isHeavy(partition);
  }

  private boolean isHeavy(Partition partition) {
    return partition.receivedRowCount
        > MIN_BACKLOG_RATIO
            * computeMedianOfOthers(partition, other -> (double) other.receivedRowCount);
  }

  /** Returns the rate of the other owners in the phase that {@code partition} is in, or NaN. */
  private double computeMedianRate(Partition partition) {
    return computeMedianOfOthers(
        partition, other -> partition.isProbing ? other.estimateRate() : other.buildRate);
  }

  private double computeMedianOfOthers(Partition partition, Function<Partition, Double> field) {
    return RateEstimator.findMedian(
        partitions.values().stream().filter(other -> !other.equals(partition)).map(field).toList());
  }

  /** Divides the build side if it is the heavy one, and otherwise the probe side. */
  private @Nullable JoinSide chooseSide(Partition partition) {
    if (partition.dividedSide != null) {
      return partition.dividedSide;
    }
    double medianBuildRowCount =
        RateEstimator.findMedian(
            partitions.values().stream().map(other -> (double) other.buildRowCount).toList());
    boolean isBuildHeavy =
        partition.buildRowCount > MIN_BACKLOG_RATIO * medianBuildRowCount
            && partition.unreadBuildRowCount > partition.unreadRowCount / 2;
    if (join.canDivide(JoinSide.BUILD) && (isBuildHeavy || !join.canDivide(JoinSide.PROBE))) {
      return partition.unreadBuildRowCount > 0 ? JoinSide.BUILD : null;
    }
    return join.canDivide(JoinSide.PROBE) ? JoinSide.PROBE : null;
  }
}
