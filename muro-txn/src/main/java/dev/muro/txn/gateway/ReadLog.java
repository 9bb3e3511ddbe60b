package dev.muro.txn.gateway;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.txn.api.KeyValue;
import dev.muro.txn.api.KvReader;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The reads of a snapshot, whose results must be the same at any timestamp to which it moves. */
final class ReadLog {
  /** With the next limit, bounds the guards of a block and the work of a comparison. */
  private static final int MAX_READ_COUNT = 256;

  private static final long MAX_RESULT_BYTES = 1 << 20;

  /** The keys of a tail can hold more than its result. Beyond this they count as changed. */
  private static final long MAX_COMPARED_BYTES = 64 << 20;

  private static final int PAGE_ROW_COUNT = 1024;
  private static final int PAGE_BYTES = 1 << 20;

  private final List<ReadRequest> requests = new ArrayList<>(4);
  private final List<ReadResult> results = new ArrayList<>(4);
  private long resultBytes;

  boolean hasRoomFor(List<ReadRequest> round) {
    return requests.size() + round.size() <= MAX_READ_COUNT && resultBytes <= MAX_RESULT_BYTES;
  }

  void addRound(List<ReadRequest> round, List<ReadResult> roundResults) {
    for (int index = 0; index < round.size(); index++) {
      ReadResult result = roundResults.get(index);
      requests.add(round.get(index));
      results.add(result);
      for (KeyValue row : result.rows()) {
        resultBytes += row.key().length() + row.value().length();
      }
    }
  }

  /** Returns all keys on which the results depend. */
  List<Span> listSpans() {
    return SpanSets.normalize(
        ReadSet.listReadRanges(requests, results).stream()
            .map(read -> read.range().toSpan())
            .toList());
  }

  void clear() {
    requests.clear();
    results.clear();
  }

  /** Returns whether {@code first} and {@code second} have the same rows in {@code spans}. */
  static CompletableFuture<Boolean> haveSameRows(
      List<Span> spans, KvReader first, KvReader second) {
    List<ReadRequest> reads =
        spans.stream()
            .<ReadRequest>map(
                span ->
                    span.equals(Span.ofKey(span.start()))
                        ? new ReadRequest.Get(span.start())
                        : new ReadRequest.Scan(span, false, PAGE_ROW_COUNT, PAGE_BYTES))
            .toList();
    return collectRows(first, reads, new HashMap<>(), 0)
        .thenCombine(
            collectRows(second, reads, new HashMap<>(), 0),
            (firstRows, secondRows) -> firstRows.isPresent() && firstRows.equals(secondRows));
  }

  /** Returns {@code rows} with those of {@code reads}, or empty if they are too many. */
  private static CompletableFuture<Optional<Map<Bytes, Bytes>>> collectRows(
      KvReader reader, List<ReadRequest> reads, Map<Bytes, Bytes> rows, long earlierBytes) {
    if (reads.isEmpty() || earlierBytes > MAX_COMPARED_BYTES) {
      return CompletableFuture.completedFuture(
          reads.isEmpty() ? Optional.of(rows) : Optional.empty());
    }
    return reader
        .read(reads)
        .thenCompose(
            results -> {
              List<ReadRequest> remaining = new ArrayList<>(0);
              long byteCount = earlierBytes;
              for (int index = 0; index < reads.size(); index++) {
                for (KeyValue row : results.get(index).rows()) {
                  rows.put(row.key(), row.value());
                  byteCount += row.key().length() + row.value().length();
                }
                Span resumeSpan = results.get(index).resumeSpan();
                if (resumeSpan != null) {
                  remaining.add(((ReadRequest.Scan) reads.get(index)).withSpan(resumeSpan));
                }
              }
              return collectRows(reader, remaining, rows, byteCount);
            });
  }
}
