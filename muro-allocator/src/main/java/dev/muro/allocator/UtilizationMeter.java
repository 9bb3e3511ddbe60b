package dev.muro.allocator;

import dev.muro.allocator.search.NodeResources;

/**
 * Averages a node's CPU use and the queueing on its loop over a few reports. Confined to the loop.
 */
final class UtilizationMeter {
  /** A loop whose timers are this late is saturated, however idle the node's other cores are. */
  private static final double SATURATED_DELAY_NANOS = 10e6;

  /** One pause, or one busy second, then raises the average by a quarter at most. */
  private static final double SMOOTHING_REPORTS = 4;

  private double utilization;

  /**
   * Returns {@code measured} with the average utilization. {@code loopDelayNanos} raises it, and so
   * does a {@code demandFactor} of offered to admitted requests.
   */
  NodeResources smoothResources(NodeResources measured, long loopDelayNanos, double demandFactor) {
    double sample =
        Math.min(
            1,
            Math.max(
                measured.utilization() * demandFactor, loopDelayNanos / SATURATED_DELAY_NANOS));

    utilization += (sample - utilization) / SMOOTHING_REPORTS;
    return new NodeResources(
        measured.coreCount(), measured.freeDiskBytes(), utilization, measured.isDegraded());
  }
}
