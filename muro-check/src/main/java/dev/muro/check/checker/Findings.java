package dev.muro.check.checker;

import com.google.errorprone.annotations.FormatMethod;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Counts anomalies and keeps the first examples of each. Not thread-safe. */
public final class Findings {
  private static final int MAX_EXAMPLES = 20;

  private final Map<Anomaly, Integer> counts = new EnumMap<>(Anomaly.class);
  private final Map<Anomaly, List<String>> examples = new EnumMap<>(Anomaly.class);

  /** Records one occurrence, described by a format string and its arguments. */
  @FormatMethod
  public void add(Anomaly anomaly, String format, @Nullable Object... arguments) {
    if (counts.merge(anomaly, 1, Integer::sum) <= MAX_EXAMPLES) {
      examples.computeIfAbsent(anomaly, _ -> new ArrayList<>()).add(format.formatted(arguments));
    }
  }

  public Set<Anomaly> getAnomalies() {
    return counts.keySet();
  }

  public int getCount(Anomaly anomaly) {
    return counts.getOrDefault(anomaly, 0);
  }

  public List<String> getExamples(Anomaly anomaly) {
    return examples.getOrDefault(anomaly, List.of());
  }
}
