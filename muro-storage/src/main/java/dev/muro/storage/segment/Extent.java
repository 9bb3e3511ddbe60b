package dev.muro.storage.segment;

import dev.muro.common.Span;

/**
 * A range of store keys whose entries are those of {@code segment}, overridden by RocksDB's. A
 * range deletion cuts an extent, so the file may also have entries outside it.
 *
 * @param sizeBytes the estimated part of the segment that lies in {@code range}
 */
record Extent(Span range, LiveSegment segment, long sizeBytes) {
  Extent(Span range, LiveSegment segment) {
    this(range, segment, segment.getFile().estimateSizeBytes(range));
  }

  /** Returns whether the file has exactly the entries of the range. */
  boolean isExact() {
    return segment.getOverlayWriteCount() == 0 && range.contains(segment.getFile().getKeyRange());
  }

  boolean isInline() {
    return segment.getFile().isInline();
  }
}
