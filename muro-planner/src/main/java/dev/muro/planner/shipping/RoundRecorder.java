package dev.muro.planner.shipping;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.txn.api.KeyValue;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import dev.muro.txn.api.RoundReader;
import dev.muro.txn.api.WorkloadSample;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Collects the keys that the rounds of one statement have read. */
final class RoundRecorder {
  /** Later requests are not recorded. The allocator ignores operations of half this size. */
  private static final int MAX_REQUEST_COUNT = 128;

  private final List<WorkloadSample.ReadRound> rounds = new ArrayList<>();
  private int requestCount;

  List<WorkloadSample.ReadRound> getRounds() {
    return rounds;
  }

  /** Returns a reader that records the rounds of {@code source}. */
  RoundReader observeReader(RoundReader source) {
    return new RoundReader() {
      @Override
      public @Nullable List<ReadResult> readRound(List<ReadRequest> requests) {
        List<ReadResult> results = source.readRound(requests);
        if (results != null) {
          recordRound(requests, results);
        }
        return results;
      }

      @Override
      public boolean servesTails() {
        return source.servesTails();
      }
    };
  }

  void recordRound(List<ReadRequest> requests, List<ReadResult> results) {
    int recordedCount = Math.min(requests.size(), MAX_REQUEST_COUNT - requestCount);
    requestCount += recordedCount;
    List<Bytes> keys = new ArrayList<>();
    List<Span> spans = new ArrayList<>();
    long byteCount = 0;
    for (int index = 0; index < recordedCount; index++) {
      switch (requests.get(index)) {
        case ReadRequest.Get get -> keys.add(get.key());
        case ReadRequest.Scan scan -> spans.addAll(scan.listSpans());
      }
      for (KeyValue row : results.get(index).rows()) {
        byteCount += row.key().length() + row.value().length();
      }
    }
    if (recordedCount > 0) {
      rounds.add(new WorkloadSample.ReadRound(keys, spans, byteCount));
    }
  }
}
