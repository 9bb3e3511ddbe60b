package dev.muro.allocator.search;

import dev.muro.common.SiteId;
import java.util.Map;

/**
 * All that the score of a placement depends on.
 *
 * @param copyGains by site: the score per second that analytic queries lose without a copy there
 * @param maxCommitSeconds the operator's limit for a commit at the leader; infinite without one
 */
record GroupDemand(
    Traffic traffic, long sizeBytes, Map<SiteId, Double> copyGains, double maxCommitSeconds) {
  /** Creates a demand without a limit. */
  GroupDemand(Traffic traffic, long sizeBytes, Map<SiteId, Double> copyGains) {
    this(traffic, sizeBytes, copyGains, Double.POSITIVE_INFINITY);
  }

  /** Returns this demand without its size and its queries. */
  GroupDemand selectTraffic() {
    return new GroupDemand(traffic, 0, Map.of(), maxCommitSeconds);
  }

  /** Returns the demand of rows whose size is unknown. */
  static GroupDemand ofTraffic(Traffic traffic) {
    return new GroupDemand(traffic, 0, Map.of());
  }
}
