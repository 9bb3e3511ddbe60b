package dev.muro.planner;

import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.txn.api.FilteredSpan;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Collects a superset of the keys that were read, in bounded memory. Thread-safe. */
final class ReadSpanRecorder {
  /** Beyond this size, a key space that is read again gets one span that covers its reads. */
  private static final long MAX_SIZE_BYTES = 1 << 20;

  private static final int SPAN_OVERHEAD_BYTES = 8;
  private static final int MAX_FILTER_COUNT = 64;

  /** The reads of one key space. After an overflow, only {@link #coveringSpan} is kept. */
  private static final class KeySpaceReads {
    Set<Span> spans = new HashSet<>();
    Span coveringSpan;
    long sizeBytes;
    boolean hasOverflowed;

    KeySpaceReads(Span first) {
      coveringSpan = first;
    }
  }

  private final Map<Integer, KeySpaceReads> readsByKeySpace = new TreeMap<>();
  private long sizeBytes;

  /** By key space and filter, one span that covers the scans with that filter. */
  private final Map<Map.Entry<Integer, Bytes>, Span> filteredSpans = new LinkedHashMap<>();

  /** Adds the rows of {@code span} that pass {@code filter}, or all if that is null. */
  synchronized void addScan(Span span, @Nullable Bytes filter) {
    if (filter == null || span.isEmpty() || filteredSpans.size() >= MAX_FILTER_COUNT) {
      addSpan(span);
    } else {
      filteredSpans.merge(
          Map.entry(StorageKeys.getKeySpaceId(span.start()), filter),
          span,
          ReadSpanRecorder::coverSpans);
    }
  }

  synchronized List<FilteredSpan> listFilteredSpans() {
    return filteredSpans.entrySet().stream()
        .map(entry -> new FilteredSpan(entry.getValue(), entry.getKey().getValue()))
        .toList();
  }

  private static Span coverSpans(Span first, Span second) {
    return new Span(Bytes.min(first.start(), second.start()), Bytes.max(first.end(), second.end()));
  }

  /** Adds {@code span}, which lies within one key space. */
  synchronized void addSpan(Span span) {
    if (span.isEmpty()) {
      return;
    }
    KeySpaceReads reads =
        readsByKeySpace.computeIfAbsent(
            StorageKeys.getKeySpaceId(span.start()), _ -> new KeySpaceReads(span));
    reads.coveringSpan = coverSpans(reads.coveringSpan, span);
    if (!reads.hasOverflowed && reads.spans.add(span)) {
      int spanBytes = SPAN_OVERHEAD_BYTES + span.start().length() + span.end().length();
      reads.sizeBytes += spanBytes;
      sizeBytes += spanBytes;
      if (sizeBytes > MAX_SIZE_BYTES) {
        sizeBytes -= reads.sizeBytes;
        reads.spans = Set.of();
        reads.hasOverflowed = true;
      }
    }
  }

  /** Returns ascending, disjoint spans that contain all added ones. */
  synchronized List<Span> listSpans() {
    return readsByKeySpace.values().stream()
        .flatMap(
            reads ->
                reads.hasOverflowed
                    ? Stream.of(reads.coveringSpan)
                    : SpanSets.normalize(List.copyOf(reads.spans)).stream())
        .toList();
  }

  /** Returns a view of {@code snapshot} that adds each read before it returns the result. */
  KvSnapshot wrapSnapshot(KvSnapshot snapshot) {
    return new KvSnapshot() {
      @Override
      public CompletableFuture<List<ReadResult>> read(List<ReadRequest> requests) {
        return snapshot
            .read(requests)
            .thenApply(
                results -> {
                  for (int index = 0; index < requests.size(); index++) {
                    ReadRequest request = requests.get(index);
                    addScan(
                        request.getReadSpan(results.get(index)),
                        request instanceof ReadRequest.Scan scan ? scan.filter() : null);
                  }
                  return results;
                });
      }

      @Override
      public long getTimestamp() {
        return snapshot.getTimestamp();
      }

      @Override
      public boolean isStale() {
        return snapshot.isStale();
      }

      @Override
      public void close() {
        snapshot.close();
      }
    };
  }
}
