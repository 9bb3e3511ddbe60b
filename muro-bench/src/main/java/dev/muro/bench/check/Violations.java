package dev.muro.bench.check;

import com.google.errorprone.annotations.FormatMethod;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** The wrong answers of a run: how many broke each promise, and the first few. Thread-safe. */
public final class Violations {
  private static final int MAX_EXAMPLES_PER_PROMISE = 10;

  /** The promises that a run checks. */
  public enum Promise {
    /** An acknowledged update is never lost. */
    P1,
    /** Transactions are serializable and reads are fresh. */
    P2,
    /** Totals are exact: no row is lost, duplicated or counted twice. */
    P3
  }

  private final Map<Promise, Long> counts = new EnumMap<>(Promise.class);
  private final List<String> examples = new ArrayList<>();

  @FormatMethod
  public synchronized void add(Promise promise, String format, Object... arguments) {
    if (counts.merge(promise, 1L, Long::sum) <= MAX_EXAMPLES_PER_PROMISE) {
      examples.add(promise + ": " + format.formatted(arguments));
    }
  }

  /** Adds what another process found. */
  public synchronized void addAll(Map<Promise, Long> otherCounts, List<String> otherExamples) {
    otherCounts.forEach((promise, count) -> counts.merge(promise, count, Long::sum));
    examples.addAll(otherExamples);
  }

  public synchronized long getCount(Promise promise) {
    return counts.getOrDefault(promise, 0L);
  }

  public synchronized long getTotalCount() {
    return counts.values().stream().mapToLong(Long::longValue).sum();
  }

  public synchronized List<String> getExamples() {
    return List.copyOf(examples);
  }
}
