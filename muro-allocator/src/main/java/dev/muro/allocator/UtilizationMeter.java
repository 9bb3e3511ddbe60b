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
  private double requestUtilization;

  /**
   * Returns {@code measured} with the average utilization. {@code loopDelayNanos} raises it, and so
   * does a {@code demandFactor} of offered to admitted requests.
   */
  NodeResources smoothResources(NodeResources measured, long loopDelayNanos, double demandFactor) {
    double queueing = loopDelayNanos / SATURATED_DELAY_NANOS;
    utilization = addSample(utilization, Math.max(measured.utilization() * demandFactor, queueing));
    requestUtilization =
        addSample(
            requestUtilization, Math.max(measured.requestUtilization() * demandFactor, queueing));
    return measured.withUtilization(utilization, requestUtilization);
  }

  private static double addSample(double average, double sample) {
    return average + (Math.min(1, sample) - average) / SMOOTHING_REPORTS;
  }
}
