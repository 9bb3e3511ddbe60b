package dev.muro.storage.segment;

/** The size at which a segment ends. A later change of one row rewrites this much. */
public record SegmentLimits(int maxRowCount, int maxBytes) {
  /** About 6 MB of narrow rows, which take a third of a second to seal. */
  public static final SegmentLimits DEFAULT = new SegmentLimits(1 << 18, 12 << 20);

  /** Bounds the time to decode a whole segment. */
  private static final int MAX_COMPRESSION_RATIO = 4;

  boolean isReachedBy(SegmentWriter writer) {
    return writer.getRowCount() >= maxRowCount
        || writer.getSizeBytes() >= maxBytes
        || writer.getEntryBytes() >= (long) MAX_COMPRESSION_RATIO * maxBytes;
  }
}
