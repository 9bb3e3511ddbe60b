package dev.muro.allocator.workload;

import dev.muro.common.SiteId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * The sampled operations of all sites during the last {@code durationSeconds}.
 *
 * @param bulkBatches the recent bulk writes, which {@code batches} does not contain
 */
public record Workload(
    List<Batch> batches,
    double durationSeconds,
    List<Batch> bulkBatches,
    Map<SiteId, LoadProfile> profiles) {
  /** Creates a workload without bulk writes. */
  public Workload(List<Batch> batches, double durationSeconds) {
    this(batches, durationSeconds, List.of(), Map.of());
  }

  /** The samples of one report from the gateways of {@code origin}. */
  public record Batch(SiteId origin, double receivedAtSeconds, List<OperationSample> samples) {}

  /** Returns the rate of operations at the {@code origins}. */
  public double computeOperationsPerSecond(Predicate<SiteId> origins) {
    return batches.stream()
            .filter(batch -> origins.test(batch.origin()))
            .flatMap(batch -> batch.samples().stream())
            .mapToDouble(OperationSample::weight)
            .sum()
        / durationSeconds;
  }

  /**
   * Returns the same rates with the points of each of {@code profiles} in place of its site's
   * samples.
   */
  public Workload applyProfiles() {
    List<Batch> result = new ArrayList<>();
    Map<SiteId, Double> operationCounts = new TreeMap<>();
    for (Batch batch : batches) {
      if (profiles.containsKey(batch.origin())) {
        batch
            .samples()
            .forEach(sample -> operationCounts.merge(batch.origin(), sample.weight(), Double::sum));
      } else {
        result.add(batch);
      }
    }
    operationCounts.forEach(
        (site, count) -> {
          LoadProfile profile = Objects.requireNonNull(profiles.get(site));
          result.add(
              new Batch(
                  site,
                  batches.getLast().receivedAtSeconds(),
                  profile.points().stream()
                      .map(point -> point.multiplyWeight(count / profile.operationCount()))
                      .toList()));
        });
    return new Workload(result, durationSeconds);
  }
}
