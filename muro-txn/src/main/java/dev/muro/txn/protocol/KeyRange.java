package dev.muro.txn.protocol;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.txn.api.ReadRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The single key {@code start} if {@code end} is null, otherwise the span [start, end). */
public record KeyRange(Bytes start, @Nullable Bytes end) {
  public static KeyRange ofKey(Bytes key) {
    return new KeyRange(key, null);
  }

  public static KeyRange ofSpan(Span span) {
    return new KeyRange(span.start(), span.end());
  }

  /** Returns the keys that {@code request} can touch. */
  public static KeyRange ofRead(ReadRequest request) {
    return switch (request) {
      case ReadRequest.Get get -> ofKey(get.key());
      case ReadRequest.Scan scan -> ofSpan(scan.span());
    };
  }

  public static List<KeyRange> ofReads(List<ReadRequest> requests) {
    List<KeyRange> ranges = new ArrayList<>(requests.size());
    requests.forEach(request -> ranges.add(ofRead(request)));
    return ranges;
  }

  public static List<KeyRange> ofSpans(List<Span> spans) {
    return spans.stream().map(KeyRange::ofSpan).toList();
  }

  public Span toSpan() {
    return new Span(start, end == null ? start.successor() : end);
  }

  public boolean containsKey(Bytes key) {
    return end == null ? start.equals(key) : start.compareTo(key) <= 0 && key.compareTo(end) < 0;
  }

  /** Returns whether both ranges share a key. Neither may be empty. */
  public boolean overlaps(KeyRange other) {
    return containsKey(other.start) || other.containsKey(start);
  }

  /** Returns the length, below 64, of a prefix of {@link #start} that all keys have. */
  public int computePrefixLength() {
    int length = start.length();
    if (end != null) {
      byte[] first = start.unwrap();
      byte[] last = end.unwrap();
      int mismatch = Arrays.mismatch(first, last);
      length = mismatch < 0 ? length : mismatch;
      if (length < first.length
          && length == last.length - 1
          && last[length] == (byte) (first[length] + 1)) {
        length++;
      }
    }
    return Math.min(length, Long.SIZE - 1);
  }
}
