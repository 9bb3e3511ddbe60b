package dev.muro.allocator.search;

import dev.muro.allocator.workload.KeyAccess;
import dev.muro.common.SiteId;
import dev.muro.cost.Demand;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** The demand on some keys if they are in one group, from {@code sampleCount} samples. */
record Traffic(List<Demand> demands, int sampleCount) {
  /** With fewer samples, the busiest origin of some keys is too uncertain to act on. */
  private static final int MIN_SAMPLE_COUNT = 20;

  private record Request(int sampleIndex, int round) {}

  /** Sums {@code observations}, counting each round of each sample as one request. */
  static Traffic of(List<Observation> observations) {
    Map<SiteId, Rates> ratesByOrigin = new TreeMap<>();
    Set<Request> requests = new HashSet<>();
    Set<Integer> samples = new HashSet<>();
    for (Observation observation : observations) {
      samples.add(observation.sampleIndex());
      boolean newRequest =
          requests.add(new Request(observation.sampleIndex(), observation.access().round()));
      ratesByOrigin
          .computeIfAbsent(observation.origin(), _ -> new Rates())
          .add(observation, newRequest);
    }
    List<Demand> demands =
        ratesByOrigin.entrySet().stream()
            .map(entry -> entry.getValue().toDemand(entry.getKey()))
            .toList();
    return new Traffic(demands, samples.size());
  }

  boolean isSignificant() {
    return sampleCount >= MIN_SAMPLE_COUNT;
  }

  double getRequestsPerSecond() {
    return demands.stream().mapToDouble(Demand::getRequestsPerSecond).sum();
  }

  double getCommitsPerSecond() {
    return demands.stream().mapToDouble(Demand::commitsPerSecond).sum();
  }

  /** Returns the fraction of the requests that come from {@code site}. */
  double getShareOf(SiteId site) {
    return demands.stream()
            .filter(demand -> demand.origin().equals(site))
            .mapToDouble(Demand::getRequestsPerSecond)
            .sum()
        / getRequestsPerSecond();
  }

  /** Returns the origin of most of the requests, if there is one. */
  Optional<SiteId> findHomeSite() {
    double half = getRequestsPerSecond() / 2;
    return demands.stream()
        .filter(demand -> demand.getRequestsPerSecond() > half)
        .map(Demand::origin)
        .findFirst();
  }

  /** Returns the sites that a read lease could serve. */
  List<SiteId> getSnapshotReaderSites() {
    return demands.stream()
        .filter(demand -> demand.snapshotReadsPerSecond() > 0)
        .map(Demand::origin)
        .toList();
  }

  /** The per-second sums of one origin. */
  private static final class Rates {
    private double snapshotReads;
    private double lockingReads;
    private double commits;
    private double readBytes;
    private double writeBytes;

    void add(Observation observation, boolean newRequest) {
      KeyAccess access = observation.access();
      double requests = newRequest ? observation.ratePerSecond() : 0;
      double bytes = observation.ratePerSecond() * access.byteCount();
      switch (access.kind()) {
        case SNAPSHOT_READ -> snapshotReads += requests;
        case LOCKING_READ -> lockingReads += requests;
        case WRITE -> commits += requests;
      }
      if (access.kind() == KeyAccess.Kind.WRITE) {
        writeBytes += bytes;
      } else {
        readBytes += bytes;
      }
    }

    Demand toDemand(SiteId origin) {
      return new Demand(origin, snapshotReads, lockingReads, commits, readBytes, writeBytes);
    }
  }
}
