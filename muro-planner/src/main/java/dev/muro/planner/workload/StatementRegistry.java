package dev.muro.planner.workload;

import dev.muro.common.Bytes;
import dev.muro.cost.Cost;
import dev.muro.exec.QueryMeasurement;
import dev.muro.planner.PlanExplainer;
import dev.muro.planner.StatementPlan;
import dev.muro.sql.parser.StatementText;
import dev.muro.types.EvaluationContext;
import dev.muro.types.SqlType;
import java.lang.ref.WeakReference;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The statistics of the statements that one gateway has executed, by fingerprint. Thread-safe. */
public final class StatementRegistry {
  static final int MAX_ENTRY_COUNT = 1000;

  /** Evicting many entries at once makes the sort rare. */
  private static final int EVICTED_ENTRY_COUNT = MAX_ENTRY_COUNT / 10;

  private static final int MAX_RECORDED_BYTES = 16 * 1024;

  private final Map<String, Entry> entriesByText = new ConcurrentHashMap<>();

  /**
   * The counters of one fingerprint. A statement keeps its entry, so executions look nothing up.
   */
  public static final class Entry {
    private final String normalizedText;

    private final LongAdder executionCount = new LongAdder();
    private final LongAdder rowCount = new LongAdder();
    private final LongAdder elapsedNanos = new LongAdder();
    private final LongAdder measuredCount = new LongAdder();
    private final LongAdder wideAreaBytes = new LongAdder();
    private volatile Cost predicted = Cost.ZERO;
    private volatile @Nullable RecordedStatement analyticQuery;
    private volatile @Nullable RecordedStatement firstStatement;
    private volatile boolean isEvicted;

    /** Empty until the latest plan has had a distributed execution. */
    private volatile Supplier<List<String>> measuredPlan = List::of;

    /** Weak, since only the statement cache accounts for the memory of plans. */
    private volatile WeakReference<@Nullable StatementPlan> latestPlan = new WeakReference<>(null);

    private Entry(String normalizedText) {
      this.normalizedText = normalizedText;
    }

    /** Returns whether the statement must {@link #register} again. */
    public boolean isEvicted() {
      return isEvicted;
    }

    /** Keeps the prediction of a new {@code plan}, and an analytic query's text and parameters. */
    public void recordPlan(StatementText text, List<SqlType> parameterTypes, StatementPlan plan) {
      predicted = plan.getPhysicalPlan().getCost();
      latestPlan = new WeakReference<>(plan);
      measuredPlan = List::of;
      EvaluationContext evaluation = plan.getPlannedEvaluation();
      Bytes encoded =
          plan.isAnalyticQuery() && evaluation != null
              ? RecordedStatement.encodeContext(evaluation)
              : null;
      analyticQuery =
          encoded != null && text.sql().length() + encoded.length() <= MAX_RECORDED_BYTES
              ? new RecordedStatement(text.sql(), parameterTypes, encoded)
              : null;
    }

    /** Keeps the text and parameters of the first execution, for the allocator. */
    public void recordFirstExecution(
        StatementText text, List<SqlType> parameterTypes, EvaluationContext evaluation) {
      if (firstStatement == null && text.sql().length() <= MAX_RECORDED_BYTES) {
        Bytes encoded = RecordedStatement.encodeContext(evaluation);
        firstStatement =
            encoded.length() <= MAX_RECORDED_BYTES
                ? new RecordedStatement(text.sql(), parameterTypes, encoded)
                : null;
      }
    }

    /** Counts one execution; {@code measurement} is null unless it was distributed. */
    public void recordExecution(
        long nanos, long rows, @Nullable CompletableFuture<QueryMeasurement> measurement) {
      executionCount.increment();
      elapsedNanos.add(nanos);
      rowCount.add(rows);
      if (measurement != null) {
        var _ =
            measurement.thenAccept(
                measured -> {
                  measuredPlan = measured.planFormatter();
                  wideAreaBytes.add(measured.wideAreaBytes());
                  measuredCount.increment();
                });
      }
    }

    private List<String> describePlan() {
      List<String> measured = measuredPlan.get();
      StatementPlan plan = latestPlan.get();
      return !measured.isEmpty() || plan == null ? measured : PlanExplainer.formatEstimates(plan);
    }

    private StatementSummary summarize() {
      return new StatementSummary(
          computeFingerprint(normalizedText),
          normalizedText,
          executionCount.sum(),
          rowCount.sum(),
          elapsedNanos.sum(),
          measuredCount.sum(),
          wideAreaBytes.sum(),
          predicted,
          analyticQuery);
    }
  }

  /** Returns the entry of {@code text}; a new one inherits the plan of {@code evicted}. */
  public Entry register(StatementText text, @Nullable Entry evicted) {
    Entry entry = entriesByText.get(text.normalized());
    return entry != null ? entry : addEntry(text.normalized(), evicted);
  }

  /** Returns the {@code maxCount} executed fingerprints with the most elapsed time, most first. */
  public List<StatementSummary> listSummaries(int maxCount) {
    return sortByElapsedTime().reversed().stream()
        .filter(entry -> entry.executionCount.sum() > 0)
        .limit(maxCount)
        .map(Entry::summarize)
        .toList();
  }

  /**
   * Returns the operators of the latest plan of {@code fingerprint}, with the measurements of its
   * latest distributed execution, or nothing if it is no longer cached.
   */
  public List<String> explainLatestPlan(long fingerprint) {
    return entriesByText.values().stream()
        .filter(entry -> computeFingerprint(entry.normalizedText) == fingerprint)
        .findFirst()
        .map(Entry::describePlan)
        .orElse(List.of());
  }

  /** Returns the totals of the {@code maxCount} statements with the most elapsed time. */
  public List<StatementCount> listCounts(int maxCount) {
    List<StatementCount> counts = new ArrayList<>();
    for (Entry entry : sortByElapsedTime().reversed()) {
      RecordedStatement query = entry.analyticQuery;
      RecordedStatement statement = query == null ? entry.firstStatement : query;
      if (statement != null && counts.size() < maxCount) {
        counts.add(
            new StatementCount(
                computeFingerprint(entry.normalizedText),
                statement,
                query != null,
                entry.executionCount.sum(),
                entry.rowCount.sum()));
      }
    }
    return counts;
  }

  private synchronized Entry addEntry(String normalizedText, @Nullable Entry evicted) {
    if (entriesByText.size() >= MAX_ENTRY_COUNT) {
      for (Entry entry : sortByElapsedTime().subList(0, EVICTED_ENTRY_COUNT)) {
        entry.isEvicted = true;
        entriesByText.remove(entry.normalizedText);
      }
    }
    Entry entry = new Entry(normalizedText);
    if (evicted != null) {
      entry.predicted = evicted.predicted;
      entry.latestPlan = evicted.latestPlan;
      entry.analyticQuery = evicted.analyticQuery;
      entry.firstStatement = evicted.firstStatement;
    }
    return entriesByText.computeIfAbsent(normalizedText, _ -> entry);
  }

  private List<Entry> sortByElapsedTime() {
    // The counters change during the sort, so it compares copies.
    return entriesByText.values().stream()
        .map(entry -> Map.entry(entry, entry.elapsedNanos.sum()))
        .sorted(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey)
        .toList();
  }

  private static long computeFingerprint(String normalizedText) {
    return UUID.nameUUIDFromBytes(normalizedText.getBytes(StandardCharsets.UTF_8))
        .getLeastSignificantBits();
  }
}
