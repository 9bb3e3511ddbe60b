package dev.muro.allocator.search;

import dev.muro.common.SiteId;
import java.util.Map;

/**
 * All that the score of a placement depends on.
 *
 * @param copyGains by site: the score per second that analytic queries lose without a copy there
 */
record GroupDemand(Traffic traffic, long sizeBytes, Map<SiteId, Double> copyGains) {
  /** Returns the demand of rows whose size is unknown. */
  static GroupDemand ofTraffic(Traffic traffic) {
    return new GroupDemand(traffic, 0, Map.of());
  }
}
