package dev.muro.bench.report;

import dev.muro.bench.cluster.ClusterFile;
import dev.muro.bench.report.BenchReport.Latencies;
import dev.muro.bench.report.BenchReport.NodeUsage;
import dev.muro.bench.report.BenchReport.Steal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The figures by which a run is judged, derived from the rest of its report.
 *
 * @param missedPercent of all teller operations, salaries included
 * @param p99AboveBaselineMs by class, over all sites and the whole measurement
 * @param hotSiteSteal the mean over the hot site's nodes, and the worst interval of any; null if
 *     unknown
 */
public record RunSummary(
    double missedPercent,
    Map<String, Double> p99AboveBaselineMs,
    Map<String, AuditSlowdown> audits,
    String hotSite,
    @Nullable Steal hotSiteSteal) {

  /** An audit's times as multiples of its idle time. They are null without both kinds of answer. */
  public record AuditSlowdown(
      long answerCount,
      @Nullable Double idleSeconds,
      @Nullable Double medianFactor,
      @Nullable Double maxFactor) {}

  public static RunSummary summarize(
      List<Latencies> classes,
      List<AuditTimes> audits,
      List<NodeUsage> nodes,
      ClusterFile.Site hotSite) {
    Map<String, Double> p99Millis = new LinkedHashMap<>();
    classes.forEach(group -> p99Millis.put(group.name(), group.lessBaseline().p99Ms()));
    Map<String, AuditSlowdown> slowdowns = new LinkedHashMap<>();
    audits.forEach(audit -> slowdowns.put(audit.name(), computeSlowdown(audit)));
    long missCount = classes.stream().mapToLong(Latencies::missCount).sum();
    long operationCount = classes.stream().mapToLong(Latencies::count).sum();
    return new RunSummary(
        100.0 * missCount / Math.max(1, operationCount),
        p99Millis,
        slowdowns,
        hotSite.name(),
        computeSteal(nodes, hotSite));
  }

  private static AuditSlowdown computeSlowdown(AuditTimes audit) {
    Double idleSeconds = audit.idleSeconds();
    return idleSeconds == null || audit.answerCount() == 0
        ? new AuditSlowdown(audit.answerCount(), idleSeconds, null, null)
        : new AuditSlowdown(
            audit.answerCount(),
            idleSeconds,
            audit.medianSeconds() / idleSeconds,
            audit.maxSeconds() / idleSeconds);
  }

  private static @Nullable Steal computeSteal(List<NodeUsage> nodes, ClusterFile.Site site) {
    List<String> nodeNames = site.nodes().stream().map(ClusterFile.Node::name).toList();
    List<Steal> steals =
        nodes.stream()
            .filter(node -> nodeNames.contains(node.name()))
            .map(NodeUsage::steal)
            .filter(Objects::nonNull)
            .toList();
    return steals.isEmpty()
        ? null
        : new Steal(
            steals.stream().mapToDouble(Steal::meanPercent).average().orElseThrow(),
            steals.stream().mapToDouble(Steal::peakPercent).max().orElseThrow());
  }
}
