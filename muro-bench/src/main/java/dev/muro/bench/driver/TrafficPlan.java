package dev.muro.bench.driver;

import dev.muro.bench.cluster.ClusterFile;
import dev.muro.bench.cluster.LoopCores;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The traffic of one run.
 *
 * @param siteCount the sites of the cluster; those that {@code schedule} lacks have no region
 * @param tellerRate the teller mix's operations per second, over all sites
 * @param peakUpdateRate the updates per second that {@code reference} and {@code employer} add
 * @param guestSites where the hot region is served in {@code shift} (the first) and {@code spikes}
 * @param substituteSite where the hot site's clients go in {@code outage}; its generator then runs
 *     them
 * @param connectionCount the total over all pools, or null to size each pool by its peak rate
 * @param generatorSite the only site whose clients this process runs, or null for all sites
 */
public record TrafficPlan(
    Scenario scenario,
    LoadSchedule schedule,
    int siteCount,
    Duration duration,
    double tellerRate,
    double peakUpdateRate,
    List<Integer> guestSites,
    int substituteSite,
    TransferKeys transferKeys,
    TransferForm transferForm,
    ReadForm readForm,
    int postingDocumentBytes,
    Surge surge,
    Payroll payroll,
    boolean hasClientFaults,
    @Nullable Integer connectionCount,
    @Nullable Integer generatorSite) {

  /** The payments of {@code employer}. {@code overdraftShare} of them exceed any balance. */
  public record Payroll(boolean paysHomeRegion, double overdraftShare) {}

  public boolean hasClientsAt(int site) {
    return generatorSite == null || generatorSite == site;
  }

  /** Returns whether this process runs the clients of {@code site} only while that site is lost. */
  boolean hasStandbyClientsOf(int site) {
    return scenario == Scenario.OUTAGE
        && site == schedule.hotSiteIndex()
        && !hasClientsAt(site)
        && hasClientsAt(substituteSite);
  }

  public List<Integer> listClientSites() {
    return IntStream.range(0, siteCount).filter(this::hasClientsAt).boxed().toList();
  }

  /**
   * Returns those of {@link #listClientSites} that have a region, and so traffic in the warm-up.
   */
  public List<Integer> listHomeSites() {
    return listClientSites().stream().filter(site -> site < schedule.siteCount()).toList();
  }

  /** Orders the other sites so that those least likely to hold a copy of the region come first. */
  public static List<Integer> listDistantSites(ClusterFile cluster, int region) {
    // The head office comes last because its audits attract copies.
    return IntStream.range(0, cluster.sites().size())
        .filter(site -> site != region)
        .boxed()
        .sorted(
            Comparator.comparingInt(site -> site == 0 ? 1 : -cluster.getRttMillis(region, site)))
        .toList();
  }

  /** Returns no cores for a site's generator, which may share them with those of other sites. */
  List<Integer> listLoopCores() {
    return generatorSite == null ? LoopCores.listCores() : List.of();
  }
}
