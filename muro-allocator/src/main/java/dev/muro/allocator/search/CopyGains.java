package dev.muro.allocator.search;

import dev.muro.common.SiteId;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * What the analytic queries gain from copies in their own sites, as the planner predicts it.
 *
 * @param scoresPerByte by site and key space: the score per second for each byte that is stored
 *     there
 */
public record CopyGains(Map<SiteId, Map<Integer, Double>> scoresPerByte) {
  public static final CopyGains NONE = new CopyGains(Map.of());

  /** A tenth of the price of storing a byte. */
  private static final double MIN_SCORE_PER_BYTE = 1e-9;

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

  /** Returns the weighted mean with {@code newer}. Gains that have almost faded out are dropped. */
  public CopyGains blendWith(CopyGains newer, double newerWeight) {
    Map<SiteId, Map<Integer, Double>> blended = new TreeMap<>();
    addScaled(blended, 1 - newerWeight);
    newer.addScaled(blended, newerWeight);
    blended
        .values()
        .forEach(scores -> scores.values().removeIf(score -> score < MIN_SCORE_PER_BYTE));
    blended.values().removeIf(Map::isEmpty);
    return new CopyGains(blended);
  }

  private void addScaled(Map<SiteId, Map<Integer, Double>> sums, double factor) {
    scoresPerByte.forEach(
        (site, scores) ->
            scores.forEach(
                (id, score) ->
                    sums.computeIfAbsent(site, _ -> new TreeMap<>())
                        .merge(id, factor * score, Double::sum)));
  }

  boolean isRead(IntPredicate keySpaces) {
    return scoresPerByte.values().stream()
        .anyMatch(scores -> scores.keySet().stream().anyMatch(keySpaces::test));
  }
}
