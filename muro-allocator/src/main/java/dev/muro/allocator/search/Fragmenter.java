package dev.muro.allocator.search;

import dev.muro.catalog.Family;
import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import dev.muro.common.SiteId;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.cost.Placement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Finds the parts of a group that would gain from a placement of their own. */
final class Fragmenter {

  /** With this many samples, a value of the first key column is priced by itself. */
  private static final int MIN_BUCKET_SAMPLE_COUNT = 100;

  /** Some {@code spans} of a group, the placement they should have, and what that gains. */
  record Part(String description, List<Span> spans, Placement target, double gain) {}

  /** The segments that would form one group: those of one site, or one family's shared ones. */
  private record Candidate(String description, List<Span> spans, List<Observation> observations) {}

  /**
   * The keys from suffix {@code start} up to the next range. Equal descriptions form a candidate.
   */
  private record Range(String description, Bytes start, List<Observation> observations) {}

  private final ClusterState cluster;
  private final PlacementSearch search;
  private final Families families;

  private final OriginCensus census;

  Fragmenter(ClusterState cluster, PlacementSearch search, OriginCensus census) {
    this.census = census;
    this.cluster = cluster;
    this.families = cluster.families();
    this.search = search;
  }

  /**
   * Returns the parts to split off {@code group}, most gainful first; they never cover it whole.
   *
   * @param bestForWhole the best placement of the undivided group
   */
  List<Part> findParts(GroupState group, List<Observation> observations, Placement bestForWhole) {
    Placement current = group.assignment().toPlacement(cluster.topology());
    List<Candidate> candidates = findCandidates(group, current, observations);
    List<Span> sampledSpans =
        candidates.stream().flatMap(candidate -> candidate.spans().stream()).toList();
    // Keys without traffic are not worth copying, so a group that has any stays where it is.
    boolean fullySampled = SpanSets.subtract(group.spans(), sampledSpans).isEmpty();
    Placement baseline = fullySampled ? bestForWhole : current;
    List<Part> parts = new ArrayList<>();
    if (fullySampled && candidates.size() == 1) {
      return parts;
    }
    for (Candidate candidate : candidates) {
      Traffic traffic = Traffic.of(candidate.observations());
      if (traffic.isSignificant()) {
        GroupDemand demand = GroupDemand.ofTraffic(traffic);
        Placement target = search.findBest(baseline, demand);
        double baselineScore = search.computeScore(baseline, demand);
        double gain = baselineScore - search.computeScore(target, demand);
        if (gain
            >= Math.max(PlacementSearch.MIN_GAIN, search.getMargins().split() * baselineScore)) {
          List<Span> spans = SpanSets.normalize(candidate.spans());
          parts.add(new Part(candidate.description(), spans, target, gain));
        }
      }
    }
    parts.sort(Comparator.comparingDouble(Part::gain).reversed());
    if (fullySampled && parts.size() == candidates.size()) {
      parts.removeLast();
    }
    return parts;
  }

  private List<Candidate> findCandidates(
      GroupState group, Placement current, List<Observation> observations) {
    Map<Family, List<Observation>> observationsByFamily = families.groupByFamily(observations);
    Map<String, Candidate> candidates = new LinkedHashMap<>();
    observationsByFamily.forEach(
        (family, familyObservations) -> {
          List<Segmenter.Segment> segments =
              isReferenceData(group, current, family, familyObservations)
                  ? List.of(new Segmenter.Segment(Bytes.EMPTY, null, familyObservations))
                  : findSegments(family, familyObservations);
          List<Range> ranges = new ArrayList<>();
          segments.forEach(segment -> ranges.addAll(refineSegment(family, segment, current)));
          for (int i = 0; i < ranges.size(); i++) {
            Range range = ranges.get(i);
            Bytes end = i + 1 < ranges.size() ? ranges.get(i + 1).start() : null;
            Candidate candidate =
                candidates.computeIfAbsent(
                    range.description(),
                    description ->
                        new Candidate(description, new ArrayList<>(), new ArrayList<>()));
            candidate
                .spans()
                .addAll(
                    SpanSets.intersect(
                        Families.toSpans(family, range.start(), end), group.spans()));
            candidate.observations().addAll(range.observations());
          }
        });
    return candidates.values().stream().filter(candidate -> !candidate.spans().isEmpty()).toList();
  }

  private List<Segmenter.Segment> findSegments(Family family, List<Observation> observations) {
    List<Segmenter.Segment> ranges = Segmenter.findSegments(observations);
    // The many spans of a cut by value must be better by more than the sampling error.
    double requiredCount = countLocal(ranges) + 2 * Math.sqrt(observations.size());
    return requiredCount > observations.size()
        ? ranges
        : census
            .findSegments(family, observations)
            .filter(values -> countLocal(values) >= requiredCount)
            .orElse(ranges);
  }

  private static long countLocal(List<Segmenter.Segment> segments) {
    return segments.stream()
        .mapToLong(
            segment ->
                segment.observations().stream()
                    .filter(observation -> observation.origin().equals(segment.site()))
                    .count())
        .sum();
  }

  /**
   * Cuts out the values of the first key column that would be placed otherwise than {@code
   * segment}. They differ in their writes, or in an origin that does not dominate them.
   */
  private List<Range> refineSegment(Family family, Segmenter.Segment segment, Placement current) {
    String description = describeSegment(family, segment.site());
    Map<Bytes, List<Observation>> buckets = new TreeMap<>();
    for (Observation observation : segment.observations()) {
      buckets
          .computeIfAbsent(
              StorageKeys.truncateSuffix(observation.getSuffix(), 1), _ -> new ArrayList<>())
          .add(observation);
    }
    if (buckets.size() == 1
        || buckets.values().stream().allMatch(bucket -> bucket.size() < MIN_BUCKET_SAMPLE_COUNT)) {
      return List.of(new Range(description, segment.start(), segment.observations()));
    }
    Placement common =
        search.findBest(current, GroupDemand.ofTraffic(Traffic.of(segment.observations())));
    List<Range> ranges = new ArrayList<>();
    buckets.forEach(
        (prefix, observations) -> {
          Traffic traffic =
              observations.size() < MIN_BUCKET_SAMPLE_COUNT
                  ? Traffic.NONE
                  : Traffic.of(observations);
          Placement own =
              traffic.sampleCount() < MIN_BUCKET_SAMPLE_COUNT
                  ? common
                  : search.findBest(common, GroupDemand.ofTraffic(traffic));
          String ownDescription =
              own.readLeaseSites().isEmpty()
                  ? describeSegment(family, own.leader())
                  : "read-mostly rows of " + family.name();
          boolean differs = !MoveHistory.Shape.of(own).equals(MoveHistory.Shape.of(common));
          ranges.add(
              new Range(
                  differs ? ownDescription : description,
                  ranges.isEmpty() ? segment.start() : prefix,
                  observations));
        });
    return ranges;
  }

  /**
   * Returns whether the family should stay whole, with read leases. A family's size is known only
   * once it has its own group, so until then it is assumed to be small.
   */
  private boolean isReferenceData(
      GroupState group, Placement current, Family family, List<Observation> observations) {
    List<Span> otherSpans =
        SpanSets.subtract(group.spans(), Families.toSpans(family, Bytes.EMPTY, null));
    // A cut by origin gains most of what copies would, for a fraction of the bytes.
    if (!CopyLimits.isCopiedWithinRound(group) && otherSpans.isEmpty()) {
      return false;
    }
    // Written rows are first cut by origin, since leases leave their commits remote.
    Traffic traffic = Traffic.of(observations);
    return search.prefersReadLeases(
        current, new Traffic(traffic.demands(), traffic.hotRowDemands(), traffic.sampleCount()));
  }

  private String describeSegment(Family family, @Nullable SiteId site) {
    return site == null
        ? "shared rows of " + family.name()
        : "rows used from " + cluster.topology().getSiteName(site);
  }
}
