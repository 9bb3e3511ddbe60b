package dev.muro.storage.segment;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import java.util.ArrayList;
import java.util.List;

/** Where one key space was written in some period. Not thread-safe. */
final class WriteActivity {
  /** Beyond this, the ranges are replaced by one that covers them. */
  private static final int MAX_RANGE_COUNT = 256;

  /** From the first to the last key of each batch. */
  private final List<Span> ranges = new ArrayList<>();

  private long sizeBytes;
  private long writeCount;

  void addBatch(Span range, long batchBytes, long batchWriteCount) {
    addRanges(List.of(range));
    sizeBytes += batchBytes;
    writeCount += batchWriteCount;
  }

  WriteActivity addActivity(WriteActivity other) {
    addRanges(other.ranges);
    sizeBytes += other.sizeBytes;
    writeCount += other.writeCount;
    return this;
  }

  private void addRanges(List<Span> added) {
    ranges.addAll(added);
    if (ranges.size() > 2 * MAX_RANGE_COUNT) {
      List<Span> merged = SpanSets.normalize(ranges);
      ranges.clear();
      ranges.addAll(
          merged.size() <= MAX_RANGE_COUNT
              ? merged
              : List.of(new Span(merged.getFirst().start(), merged.getLast().end())));
    }
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns whether most of the bytes are those of documents. */
  boolean isWide() {
    return sizeBytes > writeCount * Documents.MIN_BYTES;
  }

  /** Returns the first key of {@code range} that may have been written, or its end. */
  Bytes findFirstWrite(Span range) {
    List<Span> written = SpanSets.intersect(List.of(range), ranges);
    return written.isEmpty() ? range.end() : written.getFirst().start();
  }
}
