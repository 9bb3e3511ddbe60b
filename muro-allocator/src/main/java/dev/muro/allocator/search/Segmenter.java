package dev.muro.allocator.search;

import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import dev.muro.common.SiteId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a family's key range into segments that are each used mostly by one site, or by no site in
 * particular.
 *
 * <p>Observations are grouped into buckets by the first column of their key suffix, and {@link
 * OriginLabeler} labels the ordered buckets. Only a bucket without a dominant site is cut at the
 * next column, so cuts fall at the shortest prefix that explains the traffic. Samples count
 * equally, whatever their weight, so the cuts do not depend on which site is busiest.
 */
final class Segmenter {

  /**
   * Repeated accesses to one key count as one sample, plus this many times the bucket's share of
   * the range's accesses. So one hot row gets its own segment only if it dominates the range.
   */
  private static final double EVIDENCE_PER_SHARE = 100;

  /**
   * The keys from suffix {@code start} up to the next segment's start.
   *
   * @param site the dominant origin, or null if there is none
   */
  record Segment(Bytes start, @Nullable SiteId site, List<Observation> observations) {}

  private record Point(Bytes suffix, Observation observation) {}

  private record Bucket(Bytes prefix, List<Point> points) {
    long countSamples() {
      return points.stream()
          .mapToInt(point -> point.observation().sampleIndex())
          .distinct()
          .count();
    }
  }

  private final List<SiteId> origins;
  private final List<Segment> segments = new ArrayList<>();

  private Segmenter(List<SiteId> origins) {
    this.origins = origins;
  }

  /** Returns ordered segments that cover all suffixes. {@code observations} must not be empty. */
  static List<Segment> findSegments(List<Observation> observations) {
    List<Point> points =
        observations.stream()
            .map(observation -> new Point(observation.getSuffix(), observation))
            .sorted(Comparator.comparing(Point::suffix))
            .toList();
    Segmenter segmenter =
        new Segmenter(observations.stream().map(Observation::origin).distinct().toList());
    segmenter.segmentRange(points, Bytes.EMPTY, 1);
    return segmenter.segments;
  }

  /** Appends the segments of a range that begins at {@code start}, cut at {@code depth} columns. */
  private void segmentRange(List<Point> points, Bytes start, int depth) {
    List<Bucket> buckets = groupByPrefix(points, depth);
    int[] labels =
        OriginLabeler.findLabels(
            buckets.stream()
                .map(bucket -> computeEvidence(bucket.points(), points.size()))
                .toList());
    for (int i = 0; i < buckets.size(); i++) {
      Bucket bucket = buckets.get(i);
      Bytes bucketStart = i == 0 ? start : bucket.prefix();
      if (labels[i] != OriginLabeler.SHARED) {
        appendSegment(bucketStart, origins.get(labels[i]), bucket.points());
      } else if (depth < KeyCuts.MAX_DEPTH
          && bucket.countSamples() >= Traffic.SUFFICIENT_SAMPLE_COUNT) {
        segmentRange(bucket.points(), bucketStart, depth + 1);
      } else {
        appendSegment(bucketStart, null, bucket.points());
      }
    }
  }

  private void appendSegment(Bytes start, @Nullable SiteId site, List<Point> points) {
    if (segments.isEmpty() || !Objects.equals(segments.getLast().site(), site)) {
      segments.add(new Segment(start, site, new ArrayList<>()));
    }
    points.forEach(point -> segments.getLast().observations().add(point.observation()));
  }

  private List<Bucket> groupByPrefix(List<Point> points, int depth) {
    List<Bucket> buckets = new ArrayList<>();
    int first = 0;
    while (first < points.size()) {
      Bytes prefix = StorageKeys.truncateSuffix(points.get(first).suffix(), depth);
      int end = first + 1;
      while (end < points.size()
          && StorageKeys.truncateSuffix(points.get(end).suffix(), depth).equals(prefix)) {
        end++;
      }
      buckets.add(new Bucket(prefix, points.subList(first, end)));
      first = end;
    }
    return buckets;
  }

  /** Returns the number of samples from each origin among a bucket's {@code points}. */
  private double[] computeEvidence(List<Point> points, int rangePointCount) {
    double[] evidence = new double[origins.size()];
    Set<Integer> samples = new HashSet<>();
    int distinctKeyCount = 0;
    for (int i = 0; i < points.size(); i++) {
      Observation observation = points.get(i).observation();
      if (samples.add(observation.sampleIndex())) {
        evidence[origins.indexOf(observation.origin())]++;
      }
      if (i == 0 || !points.get(i).suffix().equals(points.get(i - 1).suffix())) {
        distinctKeyCount++;
      }
    }
    double maxEvidence = distinctKeyCount + EVIDENCE_PER_SHARE * points.size() / rangePointCount;
    double scale = Math.min(1, maxEvidence / samples.size());
    for (int origin = 0; origin < evidence.length; origin++) {
      evidence[origin] *= scale;
    }
    return evidence;
  }
}
