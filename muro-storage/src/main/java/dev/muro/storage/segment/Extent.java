package dev.muro.storage.segment;

import dev.muro.common.Span;

/**
 * A range of store keys whose entries are those of {@code segment}, overridden by RocksDB's. A
 * range deletion cuts an extent, so the file may also have entries outside it.
 *
 * @param sizeBytes the estimated part of the segment that lies in {@code range}
 * @param coversFile whether all keys of the file lie in {@code range}
 */
record Extent(Span range, LiveSegment segment, long sizeBytes, boolean coversFile) {
  Extent(Span range, LiveSegment segment) {
    this(
        range,
        segment,
        segment.getFile().estimateSizeBytes(range),
        range.contains(segment.getFile().getKeyRange()));
  }

  /** Returns whether the file has exactly the entries of the range. */
  boolean isExact() {
    return coversFile && segment.getOverlayWriteCount() == 0;
  }

  boolean isRun() {
    return segment.isRun();
  }

  boolean isInline() {
    return segment.getFile().isInline();
  }
}
