package dev.muro.allocator.search;

import dev.muro.common.SiteId;
import java.util.HashMap;
import java.util.Map;

/**
 * For each site, the factor by which the measured utilization of its nodes exceeds the modelled
 * one.
 *
 * <p>The model lacks the gateway's work, the speed of the processor and the requests that are
 * refused or queued. One factor for all nodes of a site keeps the comparisons between them free of
 * measurement noise.
 */
final class LoadCalibration {
  /** Queries, compactions and compilation also use a node, but are no reason to move much. */
  private static final double MAX_FACTOR = 4;

  /** A saturated node may complete, and so sample, only a small part of its demand. */
  private static final double MAX_SATURATED_FACTOR = 100;

  /** Much longer than the quiet time before a merge, so that bursts do not split and merge. */
  private static final double MEMORY_SECONDS = 1800;

  private final Map<SiteId, Double> rememberedFactors = new HashMap<>();

  /**
   * Returns the factor of {@code site}, whose busiest node has the given loads in multiples of its
   * CPU cap.
   */
  double updateFactor(
      SiteId site, double measuredLoad, double modelledLoad, double elapsedSeconds) {
    // Below the cap, the measurement consists largely of fixed costs.
    double ratio = measuredLoad > 1 ? measuredLoad / modelledLoad : 1;
    double decayed =
        rememberedFactors.getOrDefault(site, 1.0) * Math.exp(-elapsedSeconds / MEMORY_SECONDS);
    double factor = Math.clamp(Math.max(ratio, decayed), 1, MAX_FACTOR);
    rememberedFactors.put(site, factor);
    return measuredLoad > NodeLoads.URGENT_LOAD
        ? Math.clamp(ratio, factor, MAX_SATURATED_FACTOR)
        : factor;
  }
}
