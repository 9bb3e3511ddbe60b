package dev.muro.cost;

/** Prices one row's accesses under a choice of column groups and slices. Each of them is a part. */
public record RowCosts(UnitCosts units) {
  /** The key, version and framing of a row's entry in one part. */
  public static final double ENTRY_BYTES = 40;

  private static final int COPY_COUNT = 3;

  /** The leader and a mirror or standby hold the rows that short statements read. */
  private static final int CACHED_COPY_COUNT = 2;

  /** 4 GB of memory are priced like one core, and so like 250 GB of disk. */
  private static final double STORED_BYTES_PER_MEMORY_BYTE = 62.5;

  /**
   * Prices one second in the caches for a row with {@code bytes} of values in {@code partCount}
   * parts.
   */
  public Cost estimateResidence(int partCount, double bytes) {
    return new Cost(
        0,
        0,
        0,
        0,
        CACHED_COPY_COUNT * STORED_BYTES_PER_MEMORY_BYTE * (partCount * ENTRY_BYTES + bytes),
        0);
  }

  /** Prices reading {@code bytes} of values from {@code partCount} parts. */
  public Cost estimateRead(int partCount, double bytes) {
    return new Cost(
        partCount * units.seekSeconds() + bytes * units.byteSeconds(), bytes, 0, 0, 0, 0);
  }

  /** Prices writing {@code bytes} of values to {@code partCount} parts, on three copies. */
  public Cost estimateWrite(int partCount, double bytes) {
    double entryBytes = partCount * ENTRY_BYTES + bytes;
    return new Cost(
        COPY_COUNT * (partCount * units.seekSeconds() + entryBytes * units.byteSeconds()),
        COPY_COUNT * 2 * entryBytes,
        (COPY_COUNT - 1) * entryBytes,
        0,
        0,
        0);
  }
}
