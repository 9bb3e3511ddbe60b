package dev.muro.allocator.workload;

import dev.muro.common.SiteId;
import java.util.List;
import java.util.function.Predicate;

/**
 * The sampled operations of all sites during the last {@code durationSeconds}.
 *
 * @param bulkBatches the recent bulk writes, which {@code batches} does not contain
 */
public record Workload(List<Batch> batches, double durationSeconds, List<Batch> bulkBatches) {
  /** Creates a workload without bulk writes. */
  public Workload(List<Batch> batches, double durationSeconds) {
    this(batches, durationSeconds, List.of());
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
}
