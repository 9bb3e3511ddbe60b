package dev.muro.allocator.search;

import dev.muro.allocator.workload.OperationSample;
import dev.muro.allocator.workload.Workload;
import dev.muro.common.SiteId;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The measured durations of the operations that use some keys.
 *
 * @param errorMillis the standard error of the mean
 */
record LatencySummary(double meanMillis, double errorMillis, Map<SiteId, Double> originShares) {
  /** Two periods had the same clients if at most this share of the operations changed its site. */
  private static final double MAX_CHANGED_SHARE = 0.15;

  /** Returns empty if too few samples of {@code spans} have arrived since {@code startSeconds}. */
  static Optional<LatencySummary> measure(
      Workload workload, List<Span> spans, double startSeconds) {
    List<OperationSample> samples = new ArrayList<>();
    Map<SiteId, Double> weights = new TreeMap<>();
    for (Workload.Batch batch : workload.batches()) {
      for (OperationSample sample : batch.samples()) {
        if (batch.receivedAtSeconds() >= startSeconds
            && sample.latencyMicros() > 0
            && sample.accesses().stream()
                .anyMatch(access -> SpanSets.findContaining(spans, access.key()) != null)) {
          samples.add(sample);
          weights.merge(batch.origin(), sample.weight(), Double::sum);
        }
      }
    }
    if (samples.size() < Traffic.MIN_SAMPLE_COUNT) {
      return Optional.empty();
    }
    double totalWeight = samples.stream().mapToDouble(OperationSample::weight).sum();
    double meanMicros =
        samples.stream().mapToDouble(sample -> sample.weight() * sample.latencyMicros()).sum()
            / totalWeight;
    double squareSum =
        samples.stream()
            .mapToDouble(
                sample -> Math.pow(sample.weight() * (sample.latencyMicros() - meanMicros), 2))
            .sum();
    weights.replaceAll((_, weight) -> weight / totalWeight);
    return Optional.of(
        new LatencySummary(meanMicros / 1e3, Math.sqrt(squareSum) / totalWeight / 1e3, weights));
  }

  /** Returns whether the same clients wait {@code factor} times as long as in {@code earlier}. */
  boolean exceeds(LatencySummary earlier, double factor) {
    double commonShare =
        originShares.entrySet().stream()
            .mapToDouble(
                entry ->
                    Math.min(
                        entry.getValue(), earlier.originShares.getOrDefault(entry.getKey(), 0.0)))
            .sum();
    return commonShare >= 1 - MAX_CHANGED_SHARE
        && meanMillis - 3 * errorMillis > factor * (earlier.meanMillis + earlier.errorMillis);
  }
}
