package dev.muro.allocator.search;

import dev.muro.allocator.workload.KeyAccess;
import dev.muro.common.Bytes;
import dev.muro.cost.PlacementCosts;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** Estimates from samples how many of a group's leased reads one commit takes from the holders. */
final class LeaseConflicts {
  private LeaseConflicts() {}

  /**
   * Returns the fraction of the snapshot reads in {@code observations} that need a key of one
   * commit. It counts the pairs of a read and a write that meet, plus one, so that few samples give
   * a high estimate. A scan is sampled as its start, and meets the keys with that prefix.
   */
  static double estimateFraction(List<Observation> observations) {
    List<Bytes> writtenKeys = new ArrayList<>();
    Set<Integer> commits = new HashSet<>();
    double keysPerSecond = 0;
    for (Observation observation : observations) {
      if (observation.access().kind() == KeyAccess.Kind.WRITE) {
        writtenKeys.add(observation.access().key());
        commits.add(observation.sampleIndex());
        keysPerSecond += observation.ratePerSecond();
      }
    }
    if (commits.isEmpty() || PlacementCosts.revokesWholeLeases(keysPerSecond)) {
      return 1;
    }
    NavigableMap<Bytes, Integer> writeCounts = new TreeMap<>();
    writtenKeys.forEach(key -> writeCounts.merge(key, 1, Integer::sum));
    Set<Observation.Request> reads = new HashSet<>();
    long pairCount = 1;
    for (Observation observation : observations) {
      if (observation.access().kind() == KeyAccess.Kind.SNAPSHOT_READ) {
        reads.add(observation.getRequest());
        Bytes key = observation.access().key();
        pairCount +=
            writeCounts.tailMap(key).entrySet().stream()
                .takeWhile(entry -> entry.getKey().startsWith(key))
                .mapToLong(Map.Entry::getValue)
                .sum();
      }
    }
    return Math.min(1, pairCount / Math.max(1.0, (double) reads.size() * commits.size()));
  }
}
