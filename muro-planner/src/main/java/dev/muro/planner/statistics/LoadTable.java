package dev.muro.planner.statistics;

import dev.muro.common.SiteId;
import dev.muro.cost.CostModel;
import dev.muro.cost.Link;
import dev.muro.cost.NetworkModel;
import dev.muro.cost.Processors;
import dev.muro.planner.physical.PlanningEnvironment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The load of all sites, rounded so that noise does not change it.
 *
 * @param sites one row per site, in the order of {@code ClusterTopology.getAllSites}
 */
record LoadTable(long version, List<Row> sites) {
  static final LoadTable EMPTY = new LoadTable(0, List.of());

  /** Utilization is rounded down to multiples of this many percent. */
  private static final int UTILIZATION_STEP_PERCENT = 20;

  private static final int BUSY_PERCENT = 40;

  /** One site's processors and its links to each site. A capacity of 0 is unknown. */
  record Row(
      int queryCoreCount,
      int cpuPercent,
      List<Integer> megabitsPerSecond,
      List<Integer> linkPercents) {

    Row raiseToPeak() {
      int peakPercent = (int) Math.round(100 * PlanningEnvironment.PEAK_UTILIZATION);
      return new Row(
          queryCoreCount, Math.max(cpuPercent, peakPercent), megabitsPerSecond, linkPercents);
    }
  }

  /** Summarizes {@code reportsBySite}; a site without a report keeps its row in this table. */
  List<Row> computeRows(List<List<LoadReport>> reportsBySite) {
    List<Row> rows = new ArrayList<>();
    List<Integer> zeros = Collections.nCopies(reportsBySite.size(), 0);
    for (List<LoadReport> reports : reportsBySite) {
      Row previous =
          sites.size() != reportsBySite.size()
              ? new Row(1, 0, zeros, zeros)
              : sites.get(rows.size());
      rows.add(reports.isEmpty() ? previous : computeRow(reports, previous));
    }
    return rows;
  }

  boolean hasBusySite() {
    return sites.stream().anyMatch(site -> site.cpuPercent() >= BUSY_PERCENT);
  }

  /** Returns {@code model} with the measured capacities and utilizations. */
  CostModel applyTo(CostModel model) {
    NetworkModel network = model.network();
    List<SiteId> siteIds = network.getSites();
    if (sites.size() != siteIds.size()) {
      return model;
    }
    NetworkModel.Builder builder =
        NetworkModel.builder(siteIds)
            .setSiteInboundBytesPerSecond(network.getSiteInboundBytesPerSecond());
    for (int from = 0; from < siteIds.size(); from++) {
      Row row = sites.get(from);
      builder.setProcessors(
          siteIds.get(from), new Processors(row.queryCoreCount(), row.cpuPercent() / 100.0));
      for (int to = 0; to < siteIds.size(); to++) {
        Link link = network.getLink(siteIds.get(from), siteIds.get(to));
        int megabits = row.megabitsPerSecond().get(to);
        builder.setDirectedLink(
            siteIds.get(from),
            siteIds.get(to),
            new Link(
                link.roundTripSeconds(),
                megabits == 0 ? link.bytesPerSecond() : megabits * 1e6 / 8,
                row.linkPercents().get(to) / 100.0));
      }
    }
    return new CostModel(builder.build(), model.units());
  }

  private static Row computeRow(List<LoadReport> reports, Row previous) {
    List<Integer> megabits = new ArrayList<>(previous.megabitsPerSecond());
    List<Integer> linkPercents = new ArrayList<>();
    for (int site = 0; site < megabits.size(); site++) {
      double sentBytesPerSecond = 0;
      for (LoadReport report : reports) {
        sentBytesPerSecond +=
            site < report.sentBytesPerSecond().size() ? report.sentBytesPerSecond().get(site) : 0;
        if (site < report.capacityBytesPerSecond().size()
            && report.capacityBytesPerSecond().get(site) > 0) {
          megabits.set(
              site, (int) Math.max(1, report.capacityBytesPerSecond().get(site) * 8 / 1_000_000));
        }
      }
      linkPercents.add(
          megabits.get(site) == 0
              ? 0
              : roundUtilization(sentBytesPerSecond * 8 / 1e6 / megabits.get(site)));
    }
    return new Row(
        reports.stream().mapToInt(LoadReport::queryCoreCount).min().orElseThrow(),
        roundUtilization(
            reports.stream().mapToDouble(LoadReport::cpuUtilization).average().orElseThrow()),
        megabits,
        linkPercents);
  }

  private static int roundUtilization(double utilization) {
    int percent = (int) (Math.clamp(utilization, 0, 1) * 100);
    return percent - percent % UTILIZATION_STEP_PERCENT;
  }
}
