package dev.muro.cost;

/**
 * The cores of one node that queries or further requests may use.
 *
 * @param utilization fraction of the node's core time that other work uses, from 0 to 1
 * @param takeoverUtilization the same if the node's site took over the peak whose standby it is
 */
public record Processors(double coreCount, double utilization, double takeoverUtilization) {
  public static final Processors ONE_IDLE_CORE = new Processors(1, 0);

  /** Bounds the queueing inflation at five times; queries keep that share of a busy node. */
  private static final double MAX_UTILIZATION = 0.8;

  /** Rejects a non-positive {@code coreCount} and a utilization outside 0 to 1. */
  public Processors {
    if (!(coreCount > 0 && utilization >= 0 && utilization <= 1)) {
      throw new IllegalArgumentException(
          "invalid processors: coreCount=%s, utilization=%s".formatted(coreCount, utilization));
    }
  }

  /** Creates the processors of a site that is no standby of a peak. */
  public Processors(double coreCount, double utilization) {
    this(coreCount, utilization, 0);
  }

  /** Returns the core-seconds per second that a query gets, with processor-sharing queueing. */
  public double getServiceRate() {
    return coreCount * (1 - Math.min(utilization, MAX_UTILIZATION));
  }
}
