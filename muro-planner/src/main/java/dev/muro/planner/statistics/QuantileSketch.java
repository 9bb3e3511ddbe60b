package dev.muro.planner.statistics;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Mergeable quantiles, as centroids of bounded weight. DataSketches' KLL sketch and t-digest both
 * use unseeded randomness, which would make a simulation irreproducible.
 */
final class QuantileSketch {
  private static final int MAX_WEIGHT_DIVISOR = 256;

  /** The sketch is compressed at this many times {@link #weightDivisor} centroids. */
  private static final int BUFFER_FACTOR = 16;

  record Centroid(double mean, long weight) {}

  /** The form in which a sketch crosses the network. */
  record Encoded(List<Centroid> centroids, double minimum, double maximum) {}

  /** A centroid has at most the total weight divided by this, which bounds the rank error. */
  private final int weightDivisor;

  private List<Centroid> centroids = new ArrayList<>();
  private double minimum = Double.POSITIVE_INFINITY;
  private double maximum = Double.NEGATIVE_INFINITY;

  /** Creates a sketch whose size is halved {@code sizeShift} times. */
  QuantileSketch(int sizeShift) {
    weightDivisor = MAX_WEIGHT_DIVISOR >> sizeShift;
  }

  void addValue(double value) {
    merge(new Encoded(List.of(new Centroid(value, 1)), value, value));
  }

  void merge(Encoded other) {
    centroids.addAll(other.centroids());
    minimum = Math.min(minimum, other.minimum());
    maximum = Math.max(maximum, other.maximum());
    if (centroids.size() > BUFFER_FACTOR * weightDivisor) {
      compressCentroids();
    }
  }

  Encoded encode() {
    compressCentroids();
    return new Encoded(List.copyOf(centroids), minimum, maximum);
  }

  /** Returns the bounds of {@code bucketCount} buckets of equal weight, or none without values. */
  List<Double> computeBounds(int bucketCount) {
    if (centroids.isEmpty()) {
      return List.of();
    }
    long totalWeight = compressCentroids();
    List<Double> bounds = new ArrayList<>(List.of(minimum));
    long weight = 0;
    for (Centroid centroid : centroids) {
      weight += centroid.weight();
      while (bounds.size() < bucketCount && weight * bucketCount > bounds.size() * totalWeight) {
        bounds.add(Math.clamp(centroid.mean(), bounds.getLast(), maximum));
      }
    }
    bounds.add(maximum);
    return bounds;
  }

  /** Sorts the centroids, joins light neighbors, and returns the total weight. */
  private long compressCentroids() {
    long totalWeight = centroids.stream().mapToLong(Centroid::weight).sum();
    centroids.sort(Comparator.comparingDouble(Centroid::mean));
    List<Centroid> joined = new ArrayList<>();
    for (Centroid next : centroids) {
      long weight = joined.isEmpty() ? Long.MAX_VALUE : joined.getLast().weight() + next.weight();
      if (weight <= totalWeight / weightDivisor) {
        double mean = joined.removeLast().mean();
        double share = (double) next.weight() / weight;
        joined.add(new Centroid(mean + (next.mean() * share - mean * share), weight));
      } else {
        joined.add(next);
      }
    }
    centroids = joined;
    return totalWeight;
  }
}
