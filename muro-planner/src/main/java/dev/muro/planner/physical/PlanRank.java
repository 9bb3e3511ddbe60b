package dev.muro.planner.physical;

import dev.muro.cost.Cost;
import dev.muro.cost.Objective;

/**
 * What decides between two plans of one statement that different searches have found.
 *
 * @param scannedBytes the stored size of the tables that are scanned in column blocks
 */
public record PlanRank(boolean isShort, Cost cost, double scannedBytes) {
  /** The most core time of seeks that replace a far larger scan: about 20,000 of them. */
  private static final double MAX_SEEK_CPU_SECONDS = 0.2;

  private static final double MAX_SEEK_WIDE_AREA_BYTES = 4 << 20;
  private static final double MIN_SCAN_FACTOR = 10;

  /** Returns the rank of a statement that runs both plans. */
  public PlanRank plus(PlanRank other) {
    return new PlanRank(
        isShort && other.isShort, cost.then(other.cost), scannedBytes + other.scannedBytes);
  }

  public boolean isBetterThan(PlanRank other) {
    if (isShort || other.isShort) {
      return isShort && (!other.isShort || cost.cpuSeconds() < other.cost.cpuSeconds());
    }
    return avoidsScanOf(other)
        || (!other.avoidsScanOf(this)
            && Objective.ANALYTIC.computeScore(cost) < Objective.ANALYTIC.computeScore(other.cost));
  }

  /**
   * Returns whether this plan seeks a small part of what {@code other} scans. The scan may be
   * priced lower, but it must first build its blocks, and waits for a task on every node.
   */
  boolean avoidsScanOf(PlanRank other) {
    return scannedBytes == 0
        && cost.cpuSeconds() <= MAX_SEEK_CPU_SECONDS
        && cost.wideAreaBytes() <= Math.max(MAX_SEEK_WIDE_AREA_BYTES, other.cost.wideAreaBytes())
        && cost.diskBytes() * MIN_SCAN_FACTOR < other.scannedBytes;
  }
}
