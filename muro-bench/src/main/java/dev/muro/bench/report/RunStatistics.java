package dev.muro.bench.report;

import dev.muro.bench.cluster.ClusterFile;
import dev.muro.bench.driver.Completion;
import dev.muro.bench.driver.LoadSchedule;
import dev.muro.bench.driver.OperationClass;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The latencies of the measured operations. Salaries count only in their own classes. Thread-safe.
 */
public final class RunStatistics {
  private static final int WINDOW_SECONDS = 10;

  private final ClusterFile cluster;
  private final LoadSchedule schedule;
  private final long startNanos;
  private final LatencyGroup total = new LatencyGroup();
  private final Map<OperationClass, LatencyGroup> byClass = new EnumMap<>(OperationClass.class);
  private final Map<OperationClass, LatencyGroup> byClassAtPeak =
      new EnumMap<>(OperationClass.class);
  private final Map<OperationClass, LatencyGroup> byClassInBurst =
      new EnumMap<>(OperationClass.class);
  private final Map<Integer, LatencyGroup> bySite = new TreeMap<>();
  private final Map<Long, LatencyGroup> byWindow = new TreeMap<>();

  private final Map<OperationClass, LatencyGroup> withAudits = new EnumMap<>(OperationClass.class);
  private final Map<OperationClass, LatencyGroup> withoutAudits =
      new EnumMap<>(OperationClass.class);
  private final Timeline timeline = new Timeline();

  /** Operations intended before {@code startNanos} belong to the warm-up and are ignored. */
  public RunStatistics(ClusterFile cluster, LoadSchedule schedule, long startNanos) {
    this.cluster = cluster;
    this.schedule = schedule;
    this.startNanos = startNanos;
  }

  /** {@code duringAudit} is null unless the run compares the times with and without audits. */
  public synchronized void add(Completion completion, @Nullable Boolean duringAudit) {
    long elapsedNanos = completion.intendedNanos() - startNanos;
    if (elapsedNanos < 0) {
      return;
    }
    addToGroup(byClass, completion.operationClass(), completion);
    timeline.add(TimeUnit.NANOSECONDS.toSeconds(elapsedNanos), completion);
    if (duringAudit != null) {
      addToGroup(duringAudit ? withAudits : withoutAudits, completion.operationClass(), completion);
    }
    boolean isAtHotSite = completion.siteIndex() == schedule.hotSiteIndex();
    if (isAtHotSite && schedule.isAtPeak(elapsedNanos)) {
      addToGroup(byClassAtPeak, completion.operationClass(), completion);
    } else if (isAtHotSite && schedule.isInBurst(elapsedNanos)) {
      addToGroup(byClassInBurst, completion.operationClass(), completion);
    }
    if (!completion.operationClass().isSalary()) {
      total.add(completion);
      addToGroup(bySite, completion.siteIndex(), completion);
      addToGroup(
          byWindow,
          TimeUnit.NANOSECONDS.toSeconds(elapsedNanos) / WINDOW_SECONDS * WINDOW_SECONDS,
          completion);
    }
  }

  private static <K> void addToGroup(Map<K, LatencyGroup> groups, K key, Completion completion) {
    groups.computeIfAbsent(key, _ -> new LatencyGroup()).add(completion);
  }

  public synchronized BenchReport.Tellers summarize() {
    Function<OperationClass, String> className =
        operationClass -> operationClass.name().toLowerCase(Locale.ROOT);
    return new BenchReport.Tellers(
        total.summarize("all_but_salaries"),
        summarizeGroups(byClass, className),
        summarizeGroups(byClassAtPeak, className),
        summarizeGroups(byClassInBurst, className),
        summarizeGroups(bySite, site -> cluster.sites().get(site).name()),
        summarizeGroups(byWindow, second -> second + "-" + (second + WINDOW_SECONDS) + " s"),
        summarizeGroups(withAudits, className),
        summarizeGroups(withoutAudits, className),
        timeline.summarize());
  }

  private static <K> List<BenchReport.Latencies> summarizeGroups(
      Map<K, LatencyGroup> groups, Function<K, String> name) {
    return groups.entrySet().stream()
        .map(entry -> entry.getValue().summarize(name.apply(entry.getKey())))
        .toList();
  }
}
