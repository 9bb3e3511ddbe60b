package dev.muro.txn.gateway;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import dev.muro.txn.protocol.Write;
import dev.muro.txn.state.SortedWrites;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The transaction's writes in {@code span}, sorted by key.
 *
 * @param span the start of a scan's span in scan order; all of it unless it has too many writes
 */
record ScanOverlay(Span span, List<Write> writes) {
  private static final int MIN_OVERLAY_COUNT = 128;

  /** The spilled writes that one scan reads at most. */
  private static final int MAX_OVERLAY_COUNT = 4096;

  private static final int MAX_OVERLAY_BYTES = 1 << 20;

  /** Merges the buffered {@code writes} with the older, {@code spilled} ones. */
  static ScanOverlay find(
      ReadRequest.Scan scan, NavigableMap<Bytes, Write> writes, @Nullable SpilledWrites spilled) {
    Span span = cutAfterEnoughRows(scan, writes);
    if (spilled == null) {
      return new ScanOverlay(span, List.copyOf(writes.subMap(span.start(), span.end()).values()));
    }
    ReadRequest.Scan limited =
        new ReadRequest.Scan(
            span,
            scan.reverse(),
            Math.clamp(scan.maxRows(), MIN_OVERLAY_COUNT, MAX_OVERLAY_COUNT),
            MAX_OVERLAY_BYTES);
    List<Write> older = spilled.listWrites(limited);
    if (older.size() == limited.maxRows()
        || SortedWrites.computeSizeBytes(older) >= limited.maxBytes()) {
      span = cutAfter(span, older.getLast().key(), scan.reverse());
    }
    NavigableMap<Bytes, Write> merged = new TreeMap<>(writes.subMap(span.start(), span.end()));
    older.forEach(write -> merged.putIfAbsent(write.key(), write));
    return new ScanOverlay(span, List.copyOf(merged.values()));
  }

  /** Returns the start of the span of {@code scan}, in which {@code writes} alone can fill it. */
  private static Span cutAfterEnoughRows(ReadRequest.Scan scan, NavigableMap<Bytes, Write> writes) {
    Span span = scan.span();
    NavigableMap<Bytes, Write> range = writes.subMap(span.start(), true, span.end(), false);
    int remainingCount = Math.max(scan.maxRows(), MIN_OVERLAY_COUNT);
    for (Write write : (scan.reverse() ? range.descendingMap() : range).values()) {
      if (write.value() != null && --remainingCount == 0) {
        return cutAfter(span, write.key(), scan.reverse());
      }
    }
    return span;
  }

  private static Span cutAfter(Span span, Bytes lastKey, boolean reverse) {
    return reverse ? new Span(lastKey, span.end()) : new Span(span.start(), lastKey.successor());
  }

  /**
   * Applies the {@code overrides} of each of {@code requests} to what the leaders have returned.
   */
  static List<ReadResult> mergeResults(
      List<ReadRequest> requests,
      List<List<Write>> overrides,
      List<ReadRequest> remoteRequests,
      List<ReadResult> remoteResults) {

    int remoteIndex = 0;
    List<ReadResult> results = new ArrayList<>(requests.size());
    for (int i = 0; i < requests.size(); i++) {
      List<Write> own = overrides.get(i);
      results.add(
          switch (requests.get(i)) {
            case ReadRequest.Get get ->
                own.isEmpty()
                    ? remoteResults.get(remoteIndex++)
                    : ReadResult.ofValue(get.key(), own.getFirst().value());
            case ReadRequest.Scan scan -> {
              ReadRequest.Scan sent = (ReadRequest.Scan) remoteRequests.get(remoteIndex);
              yield extendResumeSpan(
                  scan,
                  sent.span(),
                  SortedWrites.overlayScan(sent, remoteResults.get(remoteIndex++), own));
            }
          });
    }
    return results;
  }

  /**
   * Adds the rest of the span of {@code scan} to {@code result}, which covers only {@code
   * readSpan}.
   */
  private static ReadResult extendResumeSpan(
      ReadRequest.Scan scan, Span readSpan, ReadResult result) {
    if (readSpan.equals(scan.span())) {
      return result;
    }
    Span unread = result.resumeSpan();
    return new ReadResult(
        result.rows(),
        scan.reverse()
            ? new Span(scan.span().start(), unread == null ? readSpan.start() : unread.end())
            : new Span(unread == null ? readSpan.end() : unread.start(), scan.span().end()));
  }
}
