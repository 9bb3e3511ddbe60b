package dev.muro.allocator.search;

import dev.muro.allocator.policy.AllocatorPolicy;
import dev.muro.allocator.workload.KeyAccess;
import dev.muro.allocator.workload.OperationSample;
import dev.muro.allocator.workload.SampleWindow;
import dev.muro.allocator.workload.Workload;
import dev.muro.common.GroupId;
import dev.muro.common.SiteId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** A group with the sampled accesses to its spans, oldest first. */
record GroupWorkload(GroupState state, List<Observation> observations, Traffic traffic) {

  static GroupWorkload of(GroupState state, List<Observation> observations) {
    return new GroupWorkload(state, observations, Traffic.of(observations));
  }

  /** Returns every group of {@code cluster} with its accesses in {@code workload}. */
  static List<GroupWorkload> attributeWorkload(ClusterState cluster, Workload workload) {
    return attributeWorkload(cluster, new GroupIndex(cluster.groups()), workload);
  }

  /** The same with the {@code index} of its groups. */
  static List<GroupWorkload> attributeWorkload(
      ClusterState cluster, GroupIndex index, Workload workload) {
    return attributeWorkload(cluster, index, workload, computePeakFactors(cluster, workload));
  }

  /** The same at the sampled rates, whatever peaks are announced. */
  static List<GroupWorkload> attributeMeasuredWorkload(ClusterState cluster, Workload workload) {
    return attributeWorkload(cluster, new GroupIndex(cluster.groups()), workload, Map.of());
  }

  private static List<GroupWorkload> attributeWorkload(
      ClusterState cluster, GroupIndex index, Workload workload, Map<SiteId, Double> peakFactors) {
    Map<GroupId, List<Observation>> observationsByGroup = new HashMap<>();
    int sampleIndex = 0;
    for (Workload.Batch batch : workload.batches()) {
      if (!cluster.isAvailable(batch.origin())) {
        // Those clients are gone, or report from another site now.
        continue;
      }
      double factor = peakFactors.getOrDefault(batch.origin(), 1.0) / workload.durationSeconds();
      for (OperationSample sample : batch.samples()) {
        for (KeyAccess access : sample.accesses()) {
          GroupState owner = index.findOwner(access.key());
          if (owner != null) {
            observationsByGroup
                .computeIfAbsent(owner.id(), _ -> new ArrayList<>())
                .add(
                    new Observation(
                        sampleIndex,
                        batch.origin(),
                        batch.receivedAtSeconds(),
                        sample.weight() * factor,
                        access));
          }
        }
        sampleIndex++;
      }
    }
    return cluster.groups().stream()
        .map(group -> of(group, observationsByGroup.getOrDefault(group.id(), List.of())))
        .toList();
  }

  /** Returns the rate of the operations that {@link #attributeWorkload} attributes. */
  static double computeOperationsPerSecond(ClusterState cluster, Workload workload) {
    Map<SiteId, Double> peakFactors = computePeakFactors(cluster, workload);
    return cluster.topology().getSites().stream()
        .filter(cluster::isAvailable)
        .mapToDouble(
            site ->
                peakFactors.getOrDefault(site, 1.0)
                    * workload.computeOperationsPerSecond(site::equals))
        .sum();
  }

  /** Returns the factors that raise each site's present traffic to its announced peak. */
  private static Map<SiteId, Double> computePeakFactors(ClusterState cluster, Workload workload) {
    Map<SiteId, Double> factors = new HashMap<>();
    for (AllocatorPolicy.Peak peak : cluster.policy().listImminentPeaks(cluster.wallNanos())) {
      double presentRate = workload.computeOperationsPerSecond(peak.site()::equals);
      factors.merge(
          peak.site(),
          Math.max(1, peak.operationsPerSecond() / Math.max(1, presentRate)),
          Math::max);
    }
    return factors;
  }

  /**
   * Returns the group with the first samples of each site at no more than the median weight. A site
   * at its peak has the same sample budget as any other, so a few of its samples, which may be
   * chance, would outweigh all the others.
   */
  GroupWorkload discountHeavySamples() {
    if (traffic.demands().size() < 2) {
      return this;
    }
    Map<Integer, Observation> samples = new HashMap<>();
    observations.forEach(
        observation -> samples.putIfAbsent(observation.sampleIndex(), observation));
    double medianRate =
        samples.values().stream()
            .mapToDouble(Observation::ratePerSecond)
            .sorted()
            .toArray()[(samples.size() - 1) / 2];
    Map<SiteId, Double> factors = new HashMap<>();
    samples.values().stream()
        .collect(
            Collectors.groupingBy(
                Observation::origin, Collectors.summarizingDouble(Observation::ratePerSecond)))
        .forEach(
            (origin, rates) -> {
              if (rates.getAverage() > 2 * medianRate) {
                factors.put(
                    origin,
                    1
                        - Math.min(rates.getCount(), Traffic.MIN_PART_SAMPLE_COUNT)
                            * (rates.getAverage() - medianRate)
                            / rates.getSum());
              }
            });
    return factors.isEmpty()
        ? this
        : of(
            state,
            observations.stream()
                .map(
                    observation ->
                        observation.multiplyRate(factors.getOrDefault(observation.origin(), 1.0)))
                .toList());
  }

  /** Returns whether the home site has too few samples to show its rate. */
  boolean isDominatedByFewSamples() {
    return traffic.findHomeSite().filter(this::hasFewSamplesFrom).isPresent();
  }

  /** Returns whether {@code site} is the busiest, by too few samples to show its rate. */
  boolean isBusiestByFewSamples(SiteId site) {
    double rate = traffic.getRequestsPerSecondFrom(site);
    return traffic.demands().stream().allMatch(demand -> demand.getRequestsPerSecond() <= rate)
        && hasFewSamplesFrom(site);
  }

  /** Returns the request rate of {@code site}, less two standard errors of its sampling. */
  double estimateMinRequestsPerSecondFrom(SiteId site) {
    return traffic.getRequestsPerSecondFrom(site)
        * Math.max(0, 1 - 2 / Math.sqrt((double) countSamplesFrom(site)));
  }

  private boolean hasFewSamplesFrom(SiteId site) {
    return countSamplesFrom(site) < Traffic.MIN_PART_SAMPLE_COUNT;
  }

  private long countSamplesFrom(SiteId site) {
    return observations.stream()
        .filter(observation -> observation.origin().equals(site))
        .mapToInt(Observation::sampleIndex)
        .distinct()
        .count();
  }

  /** Returns whether one of the newest reports has an access from {@code origin}. */
  boolean hasRecentAccess(SiteId origin, double nowSeconds) {
    return observations.reversed().stream()
        .takeWhile(
            observation -> nowSeconds - observation.receivedAtSeconds() < TimeScales.RECENT_SECONDS)
        .anyMatch(observation -> observation.origin().equals(origin));
  }

  /**
   * Returns the group with only the accesses in each site's newest report, if they are significant.
   * Where sites compete, the next spike is expected, so one report is evidence enough.
   */
  Optional<GroupWorkload> selectNewest(
      Map<SiteId, Double> newestReportSeconds, RoundContext.Times times) {
    double factor = times.windowSeconds() / SampleWindow.REPORT_INTERVAL_SECONDS;
    GroupWorkload newest =
        of(
            state,
            observations.stream()
                .filter(
                    observation ->
                        times.nowSeconds() - observation.receivedAtSeconds()
                                < TimeScales.RECENT_SECONDS
                            && observation.receivedAtSeconds()
                                >= newestReportSeconds.getOrDefault(observation.origin(), 0.0))
                .map(observation -> observation.multiplyRate(factor))
                .toList());
    return Optional.of(newest).filter(_ -> newest.traffic().isSignificant());
  }

  /** Returns the group with only its newest accesses: as few as are significant. */
  GroupWorkload selectRecent(double nowSeconds, double windowSeconds) {
    double seconds = TimeScales.RECENT_SECONDS;
    Set<Integer> samples = new HashSet<>();
    int start = observations.size();
    for (; start > 0; start--) {
      Observation observation = observations.get(start - 1);
      double ageSeconds = nowSeconds - observation.receivedAtSeconds();
      if (ageSeconds >= seconds) {
        if (samples.size() >= Traffic.MIN_SAMPLE_COUNT) {
          break;
        }
        seconds = Math.floor(ageSeconds) + 1;
      }
      samples.add(observation.sampleIndex());
    }
    double factor = Math.max(1, windowSeconds / seconds);
    return of(
        state,
        observations.subList(start, observations.size()).stream()
            .map(observation -> observation.multiplyRate(factor))
            .toList());
  }
}
