package dev.muro.txn.gateway;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.txn.api.KeyValue;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import dev.muro.txn.api.WorkloadObserver;
import dev.muro.txn.api.WorkloadSample;
import dev.muro.txn.protocol.Condition;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.Write;
import dev.muro.txn.state.SortedWrites;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Collects the {@link WorkloadSample} of one transaction or snapshot, if it is sampled. */
final class SampleRecorder {
  private static final int MAX_ROUNDS = 128;
  private static final int MAX_KEYS = 128;

  private final WorkloadObserver observer;
  private final boolean analytic;
  private final double weight;
  private final long startNanos;
  private final List<WorkloadSample.ReadRound> rounds = new ArrayList<>(0);
  private long lastRoundNanos;

  SampleRecorder(WorkloadObserver observer, boolean analytic) {
    this.observer = observer;
    this.analytic = analytic;
    weight = observer.drawSampleWeight(analytic);
    startNanos = isSampled() ? observer.getMonotonicNanos() : 0;
  }

  boolean isSampled() {
    return weight > 0;
  }

  void recordRound(List<ReadRequest> requests, List<ReadResult> results) {
    if (!isSampled() || rounds.size() >= MAX_ROUNDS || requests.isEmpty()) {
      return;
    }
    List<Bytes> keys = new ArrayList<>();
    List<Span> spans = new ArrayList<>();
    for (ReadRequest request : thinEvenly(requests)) {
      switch (request) {
        case ReadRequest.Get get -> keys.add(get.key());
        // A tail over many slices is one read in one group, and must not look like bulk work.
        case ReadRequest.Scan scan when scan.tail() != null && scan.tail().sources().size() > 1 ->
            spans.add(scan.span());
        case ReadRequest.Scan scan -> spans.addAll(scan.listSpans());
      }
    }
    long byteCount = 0;
    for (ReadResult result : results) {
      for (KeyValue row : result.rows()) {
        byteCount += row.key().length() + row.value().length();
      }
    }
    rounds.add(new WorkloadSample.ReadRound(keys, spans, byteCount));
    lastRoundNanos = observer.getMonotonicNanos();
  }

  /** Records the presence checks of unwritten keys as reads, since a read lease can serve them. */
  void recordReferences(List<Write> writes, List<Condition> conditions) {
    if (isSampled() && writes.size() + conditions.size() <= MAX_KEYS) {
      recordRound(
          conditions.stream()
              .filter(Condition::present)
              .map(Condition::key)
              .filter(key -> SortedWrites.selectRange(writes, KeyRange.ofKey(key)).isEmpty())
              .<ReadRequest>map(ReadRequest.Get::new)
              .toList(),
          List.of());
    }
  }

  /** Drops the rounds of a statement that is run again. */
  void discardRounds() {
    rounds.clear();
  }

  /** Reports a large transaction also before its commit, since a load may queue for a long time. */
  void reportIfLarge(List<Write> writes) {
    if (writes.size() > MAX_KEYS) {
      reportSample(writes, false);
    }
  }

  void reportSample(List<Write> writes, boolean readOnly) {
    if (!isSampled() || (rounds.isEmpty() && writes.isEmpty())) {
      return;
    }
    List<Bytes> keys = thinEvenly(writes).stream().map(Write::key).toList();
    long byteCount = SortedWrites.computeSizeBytes(writes);
    long durationNanos =
        (writes.isEmpty() ? lastRoundNanos : observer.getMonotonicNanos()) - startNanos;
    observer.recordSample(
        new WorkloadSample(
            weight, List.copyOf(rounds), keys, byteCount, readOnly, analytic, durationNanos));
  }

  private static <T> List<T> thinEvenly(List<T> elements) {
    return elements.size() <= MAX_KEYS
        ? elements
        : IntStream.range(0, MAX_KEYS)
            .mapToObj(i -> elements.get((int) ((long) i * elements.size() / MAX_KEYS)))
            .toList();
  }
}
