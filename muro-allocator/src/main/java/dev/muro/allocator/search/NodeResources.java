package dev.muro.allocator.search;

/**
 * What a node has to offer, as it last reported.
 *
 * @param utilization the measured share of its cores in use, or 1 if work queues on its node loop
 */
public record NodeResources(int coreCount, long freeDiskBytes, double utilization) {
  /** Assumed for a node that has not reported, and in simulations. */
  public static final NodeResources DEFAULT = new NodeResources(2, 1L << 50, 0);
}
