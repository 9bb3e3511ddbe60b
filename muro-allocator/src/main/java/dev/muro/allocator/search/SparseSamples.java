package dev.muro.allocator.search;

import dev.muro.common.GroupId;
import dev.muro.common.SpanSets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Accumulates the samples of groups that get too few within one window, such as the many groups of
 * a large region.
 */
final class SparseSamples {

  /** By group, oldest first: the observations of each sample, with its weight as their rate. */
  private Map<GroupId, Deque<List<Observation>>> samplesByGroup = new HashMap<>();

  private double lastRoundSeconds = Double.NEGATIVE_INFINITY;

  /** Returns {@code groups}, each with its earlier samples if only those make it significant. */
  List<GroupWorkload> addEarlierSamples(List<GroupWorkload> groups, RoundContext.Times times) {
    Map<GroupId, Deque<List<Observation>>> retained = new HashMap<>();
    List<GroupWorkload> result = new ArrayList<>();
    for (GroupWorkload group : groups) {
      Deque<List<Observation>> samples = new ArrayDeque<>();
      if (group.traffic().sampleCount() < Traffic.SUFFICIENT_SAMPLE_COUNT) {
        samples = samplesByGroup.getOrDefault(group.state().id(), samples);
        updateSamples(samples, group, times);
        retained.put(group.state().id(), samples);
      }
      result.add(
          !group.traffic().isSignificant()
                  && samples.size() >= Traffic.MIN_SAMPLE_COUNT
                  && isCurrent(samples, times)
              ? toWorkload(group.state(), samples, times)
              : group);
    }
    samplesByGroup = retained;
    lastRoundSeconds = times.nowSeconds();
    return result;
  }

  private void updateSamples(
      Deque<List<Observation>> samples, GroupWorkload group, RoundContext.Times times) {
    samples.addAll(
        group.observations().stream()
            .filter(observation -> observation.receivedAtSeconds() > lastRoundSeconds)
            .map(observation -> observation.multiplyRate(times.windowSeconds()))
            .collect(
                Collectors.groupingBy(
                    Observation::sampleIndex, LinkedHashMap::new, Collectors.toList()))
            .values());
    // A split has given these keys to another group.
    samples.removeIf(
        sample ->
            sample.stream()
                .anyMatch(
                    observation ->
                        SpanSets.findContaining(group.state().spans(), observation.access().key())
                            == null));
    while (samples.size() > Traffic.SUFFICIENT_SAMPLE_COUNT
        || (!samples.isEmpty()
            && getAgeSeconds(samples.getFirst(), times) > TimeScales.RECURRENCE_SECONDS)) {
      samples.removeFirst();
    }
  }

  /** Returns whether the traffic continues: a quarter of its time would hold five samples. */
  private static boolean isCurrent(Deque<List<Observation>> samples, RoundContext.Times times) {
    return getAgeSeconds(samples.getLast(), times) < getAgeSeconds(samples.getFirst(), times) / 4;
  }

  private static GroupWorkload toWorkload(
      GroupState group, Deque<List<Observation>> samples, RoundContext.Times times) {
    double seconds = Math.max(times.windowSeconds(), getAgeSeconds(samples.getFirst(), times));
    List<Observation> observations = new ArrayList<>();
    for (List<Observation> sample : samples) {
      int sampleIndex = observations.size();
      sample.forEach(
          observation ->
              observations.add(
                  new Observation(
                      sampleIndex,
                      observation.origin(),
                      observation.receivedAtSeconds(),
                      observation.ratePerSecond() / seconds,
                      observation.access())));
    }
    return GroupWorkload.of(group, observations);
  }

  private static double getAgeSeconds(List<Observation> sample, RoundContext.Times times) {
    return times.nowSeconds() - sample.getFirst().receivedAtSeconds();
  }
}
