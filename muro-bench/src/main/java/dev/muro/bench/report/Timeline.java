package dev.muro.bench.report;

import dev.muro.bench.driver.Completion;
import dev.muro.bench.driver.OperationClass;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/** Each second's latencies by class, in coarse histograms. Not thread-safe. */
final class Timeline {
  private static final class Bucket {
    private final Map<OperationClass, Histogram> excessMicros = new EnumMap<>(OperationClass.class);
    private long answerCount;
  }

  private final Map<Long, Bucket> buckets = new TreeMap<>();

  void add(long second, Completion completion) {
    Bucket bucket = buckets.computeIfAbsent(second, _ -> new Bucket());
    bucket
        .excessMicros
        .computeIfAbsent(completion.operationClass(), _ -> new Histogram(1))
        .recordValue(completion.getExcessNanos() / 1_000);
    bucket.answerCount += completion.missed() ? 0 : 1;
  }

  List<BenchReport.Second> summarize() {
    List<BenchReport.Second> seconds = new ArrayList<>();
    buckets.forEach(
        (second, bucket) -> {
          Map<String, Double> p99Millis = new LinkedHashMap<>();
          bucket.excessMicros.forEach(
              (operationClass, micros) ->
                  p99Millis.put(
                      operationClass.name().toLowerCase(Locale.ROOT),
                      micros.getValueAtPercentile(99) / 1e3));
          Histogram updates = bucket.excessMicros.get(OperationClass.REFERENCE_UPDATE);
          seconds.add(
              new BenchReport.Second(
                  second,
                  bucket.answerCount,
                  updates == null ? 0 : updates.getTotalCount(),
                  p99Millis));
        });
    return seconds;
  }
}
