package dev.muro.allocator.search;

import dev.muro.allocator.workload.KeyAccess;
import dev.muro.allocator.workload.OperationSample;
import dev.muro.allocator.workload.Workload;
import dev.muro.catalog.Family;
import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import dev.muro.common.SiteId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Remembers which site uses each value of a family's first key column, such as a tenant. One window
 * has too few samples for thousands of values whose order says nothing about their sites.
 */
final class OriginCensus {
  /**
   * Each value can become a span of every key space of its family, and all nodes hold all spans.
   */
  private static final int MAX_VALUE_COUNT = 8192;

  /** The shares are means over about this many samples. */
  private static final double MEMORY_SAMPLE_COUNT = 300;

  /** Below this share of samples with a known value, a cut would soon need corrections. */
  private static final double MIN_KNOWN_SHARE = 0.97;

  /** A value changes its site after this many more samples from other sites than from its own. */
  private static final int MAX_VOTE_COUNT = 3;

  private record Origin(SiteId site, int voteCount) {
    Origin addVote(SiteId voter) {
      if (voter.equals(site)) {
        return new Origin(site, Math.min(MAX_VOTE_COUNT, voteCount + 1));
      }
      return voteCount > 1 ? new Origin(site, voteCount - 1) : new Origin(voter, 1);
    }
  }

  private static final class FamilyCensus {
    private final Map<Bytes, Origin> originsByValue = new HashMap<>();
    private double knownShare;
    private double predictedShare;

    void addSample(Bytes value, SiteId site) {
      Origin origin = originsByValue.get(value);
      knownShare += ((origin == null ? 0 : 1) - knownShare) / MEMORY_SAMPLE_COUNT;
      predictedShare +=
          ((origin != null && origin.site().equals(site) ? 1 : 0) - predictedShare)
              / MEMORY_SAMPLE_COUNT;
      originsByValue.put(value, origin == null ? new Origin(site, 1) : origin.addVote(site));
    }
  }

  /** By the family's root key space. */
  private final Map<Integer, FamilyCensus> censuses = new HashMap<>();

  private double lastRoundSeconds = Double.NEGATIVE_INFINITY;

  /** Counts the samples of {@code workload} that have arrived since the last call. */
  void addSamples(Families families, Workload workload, double nowSeconds) {
    for (Workload.Batch batch : workload.batches()) {
      for (OperationSample sample :
          batch.receivedAtSeconds() > lastRoundSeconds
              ? batch.samples()
              : List.<OperationSample>of()) {
        families
            .groupByFamily(sample.accesses(), KeyAccess::key)
            .forEach(
                (family, accesses) ->
                    censuses
                        .computeIfAbsent(family.keySpaceIds().getFirst(), _ -> new FamilyCensus())
                        .addSample(getFirstValue(accesses.getFirst()), batch.origin()));
      }
    }
    lastRoundSeconds = nowSeconds;
    censuses
        .entrySet()
        .removeIf(
            entry ->
                !families.containsKeySpace(entry.getKey())
                    || entry.getValue().originsByValue.size() > MAX_VALUE_COUNT);
  }

  /**
   * Returns segments of {@code family} with {@code observations}, or empty unless its values
   * predict their sites.
   */
  Optional<List<Segmenter.Segment>> findSegments(Family family, List<Observation> observations) {
    FamilyCensus census = censuses.get(family.keySpaceIds().getFirst());
    if (census == null
        || census.knownShare < MIN_KNOWN_SHARE
        || census.predictedShare < Traffic.DOMINANT_SHARE) {
      return Optional.empty();
    }
    NavigableMap<Bytes, Segmenter.Segment> segments = new TreeMap<>();
    new TreeMap<>(census.originsByValue)
        .forEach(
            (value, origin) -> {
              if (segments.isEmpty()
                  || !origin.site().equals(segments.lastEntry().getValue().site())) {
                Bytes start = segments.isEmpty() ? Bytes.EMPTY : value;
                segments.put(start, new Segmenter.Segment(start, origin.site(), new ArrayList<>()));
              }
            });
    observations.forEach(
        observation ->
            Objects.requireNonNull(segments.floorEntry(observation.getSuffix()))
                .getValue()
                .observations()
                .add(observation));
    return Optional.of(List.copyOf(segments.values()));
  }

  private static Bytes getFirstValue(KeyAccess access) {
    return StorageKeys.truncateSuffix(StorageKeys.getSuffix(access.key()), 1);
  }
}
