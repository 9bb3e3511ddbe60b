package dev.muro.allocator.design;

import dev.muro.allocator.search.TimeScales;
import dev.muro.common.SiteId;
import dev.muro.planner.workload.StatementCount;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The rates of each site's statements, as exponentially weighted means. */
public final class StatementWindow {

  private static final int MAX_ENTRY_COUNT = 2_000;

  /** A statement is forgotten once less than this remains of its executions. */
  private static final double MIN_EXECUTION_COUNT = 0.1;

  private record Key(SiteId origin, long fingerprint) {}

  private record Entry(StatementCount latest, double executionCount, double rowCount) {}

  private final Map<Key, Entry> entries = new LinkedHashMap<>();
  private double observedSeconds;
  private double lastSeconds;

  /** Adds the executions of one report. */
  public void addCounts(SiteId origin, List<StatementCount> counts) {
    for (StatementCount count : counts) {
      Key key = new Key(origin, count.fingerprint());
      if (entries.size() < MAX_ENTRY_COUNT || entries.containsKey(key)) {
        entries.merge(
            key,
            new Entry(count, (double) count.executionCount(), (double) count.rowCount()),
            (old, added) ->
                new Entry(
                    count,
                    old.executionCount() + added.executionCount(),
                    old.rowCount() + added.rowCount()));
      }
    }
  }

  /** Ages the counts to {@code nowSeconds}, and returns the rates. */
  public List<StatementRate> computeRates(double nowSeconds) {
    double elapsedSeconds = entries.isEmpty() || lastSeconds == 0 ? 0 : nowSeconds - lastSeconds;
    lastSeconds = nowSeconds;
    observedSeconds = entries.isEmpty() ? 0 : observedSeconds + elapsedSeconds;
    double seconds = Math.max(1, observedSeconds);
    List<StatementRate> rates = new ArrayList<>();
    entries.forEach(
        (key, entry) ->
            rates.add(
                new StatementRate(
                    key.origin(),
                    entry.latest().statement(),
                    entry.latest().isAnalytic(),
                    entry.executionCount() / seconds,
                    entry.rowCount() / seconds)));
    double factor = Math.exp(-elapsedSeconds / TimeScales.PAUSE_SECONDS);
    observedSeconds *= factor;
    entries.replaceAll(
        (_, entry) ->
            new Entry(entry.latest(), factor * entry.executionCount(), factor * entry.rowCount()));
    entries.values().removeIf(entry -> entry.executionCount() < MIN_EXECUTION_COUNT);
    return rates;
  }
}
