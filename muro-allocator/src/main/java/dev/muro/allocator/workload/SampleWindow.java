package dev.muro.allocator.workload;

import dev.muro.common.SiteId;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The global allocator's sliding window of samples. It is short under heavy traffic, so that a
 * spike leaves it quickly, and grows under light traffic, so that it holds enough evidence.
 */
public final class SampleWindow {
  /** How often gateways and site agents report. */
  public static final int REPORT_INTERVAL_SECONDS = 1;

  private static final double MIN_SECONDS = 10;
  private static final double MAX_SECONDS = 60;
  private static final int SUFFICIENT_SAMPLE_COUNT = 2_000;
  private static final int MAX_SAMPLE_COUNT = 50_000;
  private static final int CLUSTER_SAMPLES_PER_REPORT = 600;

  /** The smallest budget of a site, and of a node. */
  public static final int MIN_SITE_SAMPLES_PER_REPORT = 25;

  private static final int MAX_BULK_SAMPLES_PER_REPORT = 4;

  private final Deque<Workload.Batch> batches = new ArrayDeque<>();
  private final Deque<Workload.Batch> bulkBatches = new ArrayDeque<>();
  private final Map<SiteId, LoadProfile> profiles = new HashMap<>();
  private final Map<SiteId, Double> lastOperationCounts = new HashMap<>();
  private int sampleCount;

  /**
   * Returns how many samples each site reports per interval. All sites get the same budget, so a
   * site at its peak does not displace the evidence about the others.
   */
  public static int computeSiteBudget(int siteCount) {
    return Math.max(MIN_SITE_SAMPLES_PER_REPORT, CLUSTER_SAMPLES_PER_REPORT / siteCount);
  }

  /** Adds one report's {@code samples}, and returns whether its site's rate has clearly changed. */
  public boolean add(SiteId origin, List<OperationSample> samples, double nowSeconds) {
    List<OperationSample> requests =
        samples.stream().filter(sample -> !sample.isBulkWrite()).toList();
    double operationCount = requests.stream().mapToDouble(OperationSample::weight).sum();
    double previousCount =
        Objects.requireNonNullElse(lastOperationCounts.put(origin, operationCount), 0.0);
    // An empty batch marks the end of a site's requests.
    if (!requests.isEmpty() || previousCount > 0) {
      batches.addLast(new Workload.Batch(origin, nowSeconds, requests));
      sampleCount += requests.size();
    }
    if (requests.size() < samples.size()) {
      bulkBatches.addLast(
          new Workload.Batch(
              origin,
              nowSeconds,
              samples.stream()
                  .filter(OperationSample::isBulkWrite)
                  .limit(MAX_BULK_SAMPLES_PER_REPORT)
                  .toList()));
    }
    evictBatches(nowSeconds);
    // Three standard deviations of the difference of two Poisson counts.
    return Math.abs(operationCount - previousCount) > 3 * Math.sqrt(operationCount + previousCount);
  }

  /** Replaces the profile of {@code origin}. */
  public void setProfile(SiteId origin, LoadProfile profile) {
    profiles.compute(origin, (_, _) -> profile.points().isEmpty() ? null : profile);
  }

  public boolean isEmpty() {
    return batches.isEmpty() && bulkBatches.isEmpty();
  }

  /** Returns an immutable view of the window. */
  public Workload getWorkload(double nowSeconds) {
    evictBatches(nowSeconds);
    double oldestAgeSeconds =
        batches.isEmpty() ? 0 : nowSeconds - batches.getFirst().receivedAtSeconds();
    return new Workload(
        List.copyOf(batches),
        oldestAgeSeconds + REPORT_INTERVAL_SECONDS,
        List.copyOf(bulkBatches),
        Map.copyOf(profiles));
  }

  private void evictBatches(double nowSeconds) {
    bulkBatches.removeIf(batch -> nowSeconds - batch.receivedAtSeconds() >= MIN_SECONDS);
    while (!batches.isEmpty()) {
      double maxAgeSeconds = sampleCount > SUFFICIENT_SAMPLE_COUNT ? MIN_SECONDS : MAX_SECONDS;
      if (nowSeconds - batches.getFirst().receivedAtSeconds() < maxAgeSeconds
          && sampleCount <= MAX_SAMPLE_COUNT) {
        return;
      }
      sampleCount -= batches.removeFirst().samples().size();
    }
  }
}
