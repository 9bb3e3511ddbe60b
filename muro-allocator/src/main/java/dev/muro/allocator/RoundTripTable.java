package dev.muro.allocator;

import dev.muro.common.SiteId;
import dev.muro.common.StandbyRule;
import dev.muro.cost.Link;
import dev.muro.cost.NetworkModel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The round trips that each site has measured to every other.
 *
 * @param micros rows and columns in the order of {@code ClusterTopology.getAllSites}; 0 if
 *     unmeasured
 */
record RoundTripTable(List<List<Integer>> micros) {
  /** A higher measurement replaces an entry only if it differs by this fraction. */
  private static final double MIN_RELATIVE_INCREASE = 0.05;

  /** Queueing only adds to a round trip, so a lower measurement is the more exact one. */
  private static final double MIN_RELATIVE_DECREASE = 0.01;

  /** How much farther than a site's standby every other site counts at least. */
  private static final int STANDBY_LEAD_MICROS = 100;

  static RoundTripTable createUnmeasured(int siteCount) {
    return new RoundTripTable(Collections.nCopies(siteCount, Collections.nCopies(siteCount, 0)));
  }

  /** Returns this table with unmeasured entries for the sites up to {@code siteCount}. */
  RoundTripTable resize(int siteCount) {
    return new RoundTripTable(
        IntStream.range(0, siteCount)
            .mapToObj(
                from ->
                    IntStream.range(0, siteCount)
                        .mapToObj(
                            to -> Math.max(from, to) < micros.size() ? micros.get(from).get(to) : 0)
                        .toList())
            .toList());
  }

  /**
   * Returns this table with the significant changes in {@code measuredMicros} applied.
   *
   * @param isSaturated by site index; such a site's queues add to its round trips
   */
  RoundTripTable updateRow(int siteIndex, List<Integer> measuredMicros, IntPredicate isSaturated) {
    List<Integer> row = new ArrayList<>(micros.get(siteIndex));
    for (int i = 0; i < measuredMicros.size(); i++) {
      int measured = measuredMicros.get(i);
      double minChange = measured < row.get(i) ? MIN_RELATIVE_DECREASE : MIN_RELATIVE_INCREASE;
      boolean isQueueing =
          row.get(i) > 0
              && measured > row.get(i)
              && (isSaturated.test(siteIndex) || isSaturated.test(i));
      if (measured > 0 && !isQueueing && Math.abs(measured - row.get(i)) > minChange * row.get(i)) {
        row.set(i, measured);
      }
    }
    List<List<Integer>> rows = new ArrayList<>(micros);
    rows.set(siteIndex, row);
    return new RoundTripTable(rows);
  }

  /** Returns {@code configured} with the measured round trips between {@code sites}. */
  NetworkModel applyTo(NetworkModel configured, List<SiteId> sites) {
    NetworkModel.Builder builder =
        NetworkModel.builder(sites)
            .setSiteInboundBytesPerSecond(configured.getSiteInboundBytesPerSecond());
    for (int from = 0; from < sites.size(); from++) {
      List<Integer> row = rankStandbyFirst(from);
      for (int to = 0; to < sites.size(); to++) {
        Link link = configured.getLink(sites.get(from), sites.get(to));
        int measured = row.get(to);
        if (measured > 0 && from != to) {
          link = new Link(measured / 1e6, link.bytesPerSecond(), link.utilization());
        }
        builder.setDirectedLink(sites.get(from), sites.get(to), link);
      }
    }
    return builder.build();
  }

  /** Returns the row of {@code siteIndex}, in which its {@link StandbyRule standby} is nearest. */
  private List<Integer> rankStandbyFirst(int siteIndex) {
    List<Integer> row = new ArrayList<>(micros.get(siteIndex));
    Map<Integer, Long> nanosByIndex = new TreeMap<>();
    for (int index = 0; index < row.size(); index++) {
      if (index != siteIndex && row.get(index) > 0) {
        nanosByIndex.put(index, row.get(index) * 1_000L);
      }
    }
    Integer standby = StandbyRule.chooseStandby(nanosByIndex);
    if (standby != null) {
      nanosByIndex.remove(standby);
      nanosByIndex
          .keySet()
          .forEach(
              index ->
                  row.set(index, Math.max(row.get(index), row.get(standby) + STANDBY_LEAD_MICROS)));
    }
    return row;
  }
}
