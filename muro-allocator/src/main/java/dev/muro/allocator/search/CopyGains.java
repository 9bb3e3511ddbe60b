package dev.muro.allocator.search;

import dev.muro.common.SiteId;
import java.util.Map;
import java.util.TreeMap;

/**
 * What the analytic queries gain from copies in their own sites, as the planner predicts it.
 *
 * @param scoresPerByte by site and key space: the score per second for each byte that is stored
 *     there
 */
public record CopyGains(Map<SiteId, Map<Integer, Double>> scoresPerByte) {
  public static final CopyGains NONE = new CopyGains(Map.of());

  /** Returns the score per second that a copy of {@code bytesByKeySpace} gains at each site. */
  Map<SiteId, Double> computeGains(Map<Integer, Long> bytesByKeySpace) {
    Map<SiteId, Double> gains = new TreeMap<>();
    scoresPerByte.forEach(
        (site, scores) ->
            bytesByKeySpace.forEach(
                (keySpaceId, bytes) -> {
                  if (scores.containsKey(keySpaceId)) {
                    gains.merge(site, bytes * scores.get(keySpaceId), Double::sum);
                  }
                }));
    return gains;
  }

  boolean isRead(int keySpaceId) {
    return scoresPerByte.values().stream().anyMatch(scores -> scores.containsKey(keySpaceId));
  }
}
