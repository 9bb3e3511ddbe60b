package dev.muro.allocator.search;

import dev.muro.allocator.workload.KeyAccess;
import dev.muro.common.Bytes;
import dev.muro.common.SiteId;
import dev.muro.cost.Demand;
import dev.muro.cost.PlacementCosts;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * The demand on some keys if they are in one group, from {@code sampleCount} samples.
 *
 * @param hotRowDemands the locking reads of the most contended row, if one stands out
 * @param conflictFraction the fraction of the snapshot reads that need a key of one commit
 */
record Traffic(
    List<Demand> demands, List<Demand> hotRowDemands, int sampleCount, double conflictFraction) {
  static final Traffic NONE = new Traffic(List.of(), List.of(), 0);

  /** With fewer samples, the busiest origin of some keys is too uncertain to act on. */
  static final int MIN_SAMPLE_COUNT = 20;

  /** Enough for two significant parts, or for the rates of minor origins. */
  static final int SUFFICIENT_SAMPLE_COUNT = 2 * MIN_SAMPLE_COUNT;

  /** Fewer samples of one row or one site may be chance. */
  static final int MIN_PART_SAMPLE_COUNT = 10;

  /** Beside a site with this share, the others cannot decide a leader. */
  static final double DOMINANT_SHARE = 0.75;

  /** Creates traffic with unknown keys, so that every commit revokes all leases. */
  Traffic(List<Demand> demands, List<Demand> hotRowDemands, int sampleCount) {
    this(demands, hotRowDemands, sampleCount, 1);
  }

  /** Sums {@code observations}, counting each round of each sample as one request. */
  static Traffic of(List<Observation> observations) {
    int sampleCount =
        (int) observations.stream().mapToInt(Observation::sampleIndex).distinct().count();
    return new Traffic(
        sumByOrigin(observations),
        sumByOrigin(findHotRow(observations)),
        sampleCount,
        LeaseConflicts.estimateFraction(observations));
  }

  private static List<Demand> sumByOrigin(List<Observation> observations) {
    Map<SiteId, Rates> ratesByOrigin = new TreeMap<>();
    Set<Observation.Request> requests = new HashSet<>();
    for (Observation observation : observations) {
      ratesByOrigin
          .computeIfAbsent(observation.origin(), _ -> new Rates())
          .add(observation, requests.add(observation.getRequest()));
    }
    return ratesByOrigin.entrySet().stream()
        .map(entry -> entry.getValue().toDemand(entry.getKey()))
        .toList();
  }

  /** Returns the reads of the row that is most often locked and then written by one transaction. */
  private static List<Observation> findHotRow(List<Observation> observations) {
    record Write(int sampleIndex, Bytes key) {}
    Set<Write> writes = new HashSet<>();
    for (Observation observation : observations) {
      if (observation.access().kind() == KeyAccess.Kind.WRITE) {
        writes.add(new Write(observation.sampleIndex(), observation.access().key()));
      }
    }
    Map<Bytes, List<Observation>> readsByKey = new LinkedHashMap<>();
    for (Observation observation : observations) {
      Bytes key = observation.access().key();
      if (observation.access().kind() == KeyAccess.Kind.LOCKING_READ
          && writes.remove(new Write(observation.sampleIndex(), key))) {
        readsByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(observation);
      }
    }
    return readsByKey.values().stream()
        .filter(reads -> reads.size() >= MIN_PART_SAMPLE_COUNT)
        .max(Comparator.comparingInt(List::size))
        .orElse(List.of());
  }

  boolean isSignificant() {
    return sampleCount >= MIN_SAMPLE_COUNT;
  }

  /** Returns whether so few commits meet the reads that read leases would be valid at times. */
  boolean isReadMostly() {
    return PlacementCosts.leavesLeasesValid(getCommitsPerSecond() * conflictFraction);
  }

  double getRequestsPerSecond() {
    return demands.stream().mapToDouble(Demand::getRequestsPerSecond).sum();
  }

  double getCommitsPerSecond() {
    return demands.stream().mapToDouble(Demand::commitsPerSecond).sum();
  }

  double getRequestsPerSecondFrom(SiteId site) {
    return demands.stream()
        .filter(demand -> demand.origin().equals(site))
        .mapToDouble(Demand::getRequestsPerSecond)
        .sum();
  }

  /** Returns the origin of most of the requests, if there is one. */
  Optional<SiteId> findHomeSite() {
    double half = getRequestsPerSecond() / 2;
    return demands.stream()
        .filter(demand -> demand.getRequestsPerSecond() > half)
        .map(Demand::origin)
        .findFirst();
  }

  /**
   * Returns whether {@code site} sends so many of the requests that the others' cannot decide a
   * leader.
   */
  boolean isDominatedBy(SiteId site) {
    return getRequestsPerSecondFrom(site) > DOMINANT_SHARE * getRequestsPerSecond();
  }

  /**
   * Returns this traffic without the other sites than a dominant one, if their samples are too few
   * to show rates.
   */
  Traffic removeRareOrigins() {
    SiteId home = findHomeSite().orElse(null);
    return sampleCount <= SUFFICIENT_SAMPLE_COUNT && home != null && isDominatedBy(home)
        ? new Traffic(
            demands.stream().filter(demand -> demand.origin().equals(home)).toList(),
            hotRowDemands,
            sampleCount,
            conflictFraction)
        : this;
  }

  /** Returns the sites that a read lease could serve, the busiest first. */
  List<SiteId> getSnapshotReaderSites() {
    return demands.stream()
        .filter(demand -> demand.snapshotReadsPerSecond() > 0)
        .sorted(Comparator.comparingDouble(Demand::snapshotReadsPerSecond).reversed())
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
        case WRITE, BULK_WRITE -> commits += requests;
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
