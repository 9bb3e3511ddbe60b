package dev.muro.server.http;

import dev.muro.common.resource.DurationHistogram;
import io.prometheus.metrics.model.registry.Collector;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/**
 * One histogram of durations. Each statement records one, and Micrometer's timer would also read
 * the clock and rotate a window for a maximum. Thread-safe.
 */
final class DurationCounts implements Collector {
  private static final double NANOS_PER_SECOND = 1e9;
  private static final long[] BOUNDS_NANOS =
      DurationHistogram.BOUNDS_NANOS.stream().mapToLong(Double::longValue).toArray();

  private final String meterName;
  private final AtomicLong sumNanos = new AtomicLong();
  private final AtomicLongArray counts = new AtomicLongArray(BOUNDS_NANOS.length + 1);

  /** For the percentiles of the console. Prometheus would store a series for each bucket. */
  private final AtomicLongArray fineCounts;

  DurationCounts(String meterName, boolean hasFineCounts) {
    this.meterName = meterName;
    fineCounts = new AtomicLongArray(hasFineCounts ? DurationHistogram.FINE_BUCKET_COUNT : 0);
  }

  /** Ignores negative {@code nanos}. */
  void recordDuration(long nanos) {
    if (nanos < 0) {
      return;
    }
    int index = Arrays.binarySearch(BOUNDS_NANOS, nanos);
    counts.incrementAndGet(index < 0 ? ~index : index);
    sumNanos.addAndGet(nanos);
    if (fineCounts.length() > 0) {
      fineCounts.incrementAndGet(DurationHistogram.findFineIndex(nanos));
    }
  }

  DurationHistogram readHistogram() {
    return new DurationHistogram(listCounts(counts), listCounts(fineCounts));
  }

  private static List<Long> listCounts(AtomicLongArray source) {
    return IntStream.range(0, source.length()).mapToObj(source::get).toList();
  }

  @Override
  public MetricSnapshot collect() {
    List<Double> boundsSeconds =
        DoubleStream.concat(
                Arrays.stream(BOUNDS_NANOS).mapToDouble(nanos -> nanos / NANOS_PER_SECOND),
                DoubleStream.of(Double.POSITIVE_INFINITY))
            .boxed()
            .toList();
    return HistogramSnapshot.builder()
        .name(meterName.replace('.', '_') + "_seconds")
        .help(MetricHelp.getText(meterName))
        .dataPoint(
            HistogramDataPointSnapshot.builder()
                .classicHistogramBuckets(
                    ClassicHistogramBuckets.of(boundsSeconds, listCounts(counts)))
                .sum((double) sumNanos.get() / NANOS_PER_SECOND)
                .build())
        .build();
  }
}
