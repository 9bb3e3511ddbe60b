package dev.muro.allocator.search;

/**
 * What a node has to offer, as it last reported.
 *
 * @param utilization the measured share of its cores in use, or 1 if work queues on its node loop
 * @param isDegraded whether the node refuses to lead, for a slow disk or a lack of CPU time
 */
public record NodeResources(
    int coreCount, long freeDiskBytes, double utilization, boolean isDegraded) {
  /** Assumed for a node that has not reported, and in simulations. */
  public static final NodeResources DEFAULT = new NodeResources(2, 1L << 50, 0);

  /** Utilization counts as a peak at a site with this multiple of the sites' mean request rate. */
  public static final double PEAK_RATE_FACTOR = 1.3;

  /** Creates the resources of a healthy node. */
  public NodeResources(int coreCount, long freeDiskBytes, double utilization) {
    this(coreCount, freeDiskBytes, utilization, false);
  }

  /** Returns these resources with {@code isDegraded} set to {@code value}. */
  public NodeResources withDegradation(boolean value) {
    return new NodeResources(coreCount, freeDiskBytes, utilization, value);
  }

  /** Returns whether the node has too little idle time for background work. */
  public boolean isSaturated() {
    return utilization > 0.75;
  }

  /**
   * Returns whether a copy or a rewrite that no client waits for may use the node. It must be half
   * idle if its site {@code isAtPeak}, whose requests may rise further.
   */
  public boolean acceptsOptionalWork(boolean isAtPeak) {
    return isAtPeak ? utilization <= 0.5 : !isSaturated();
  }
}
