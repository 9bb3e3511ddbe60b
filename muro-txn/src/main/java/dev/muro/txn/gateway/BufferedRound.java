package dev.muro.txn.gateway;

import dev.muro.common.Span;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import dev.muro.txn.protocol.Write;
import dev.muro.txn.state.SortedWrites;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A round of reads with the transaction's own writes to their keys. Spilled writes are loaded into
 * the heap, so later reads are skipped once those are large.
 */
final class BufferedRound {
  /** A scan is skipped once the earlier reads have found this many bytes of own writes. */
  private static final int MAX_BYTES_BEFORE_SCAN = 16 << 20;

  private record SkippedRead(int requestIndex, Span span) {}

  private final List<ReadRequest> servedRequests;
  private final List<List<Write>> overrides;
  private final List<ReadRequest> remoteRequests;
  private final List<SkippedRead> skippedReads = new ArrayList<>(0);

  BufferedRound(List<ReadRequest> requests, WriteBuffer buffer, @Nullable HiddenWrites hidden) {
    servedRequests = new ArrayList<>(requests.size());
    overrides = new ArrayList<>(requests.size());
    remoteRequests = new ArrayList<>(requests.size());
    long ownBytes = 0;
    for (int index = 0; index < requests.size(); index++) {
      ReadRequest request = requests.get(index);
      Span skippedSpan = findSkippedSpan(request, ownBytes);
      if (skippedSpan == null) {
        addRequest(request, buffer, hidden);
        ownBytes += SortedWrites.computeSizeBytes(overrides.getLast());
      } else {
        skippedReads.add(new SkippedRead(index, skippedSpan));
      }
    }
  }

  /** Returns the reads that the leaders must answer. */
  List<ReadRequest> getRemoteRequests() {
    return remoteRequests;
  }

  /** Makes the leaders also lock the keys that own writes answer. Those results are ignored. */
  void lockOwnKeys() {
    for (int index = 0; index < servedRequests.size(); index++) {
      if (servedRequests.get(index) instanceof ReadRequest.Get get
          && !overrides.get(index).isEmpty()) {
        remoteRequests.add(get.limitPointRead(1));
      }
    }
  }

  /** Returns the results of all requests, given those of {@link #getRemoteRequests}. */
  List<ReadResult> mergeResults(List<ReadResult> remoteResults) {
    List<ReadResult> servedResults =
        ScanOverlay.mergeResults(servedRequests, overrides, remoteRequests, remoteResults);
    if (skippedReads.isEmpty()) {
      return servedResults;
    }
    Iterator<ReadResult> served = servedResults.iterator();
    List<ReadResult> results = new ArrayList<>();
    for (SkippedRead skipped : skippedReads) {
      while (results.size() < skipped.requestIndex()) {
        results.add(served.next());
      }
      results.add(new ReadResult(List.of(), skipped.span()));
    }
    served.forEachRemaining(results::add);
    return results;
  }

  private static @Nullable Span findSkippedSpan(ReadRequest request, long ownBytes) {
    return switch (request) {
      case ReadRequest.Get get ->
          get.maxEarlierBytes() > 0 && ownBytes >= get.maxEarlierBytes()
              ? Span.ofKey(get.key())
              : null;
      case ReadRequest.Scan scan -> ownBytes >= MAX_BYTES_BEFORE_SCAN ? scan.span() : null;
    };
  }

  private void addRequest(ReadRequest request, WriteBuffer buffer, @Nullable HiddenWrites hidden) {
    servedRequests.add(request);
    switch (request) {
      case ReadRequest.Get get -> {
        Write own = buffer.findWrite(get.key());
        own = hidden == null ? own : hidden.selectWrite(get.key(), own);
        overrides.add(own == null ? List.of() : List.of(own));
        if (own == null) {
          remoteRequests.add(get);
        }
      }
      case ReadRequest.Scan scan -> {
        ScanOverlay overlay = buffer.findOverlay(scan);
        overlay = hidden == null ? overlay : hidden.selectWrites(overlay);
        overrides.add(overlay.writes());
        remoteRequests.add(scan.withSpan(overlay.span()));
      }
    }
  }
}
