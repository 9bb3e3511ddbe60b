package dev.muro.engine.slice;

/**
 * The sizes from which a {@link SliceMaintainer} changes a table.
 *
 * @param minClosedBytes below this, a rewrite costs more than the directory entries and indexes
 *     that it saves
 * @param minHistoryBytes a smaller table is cached, scanned and deleted quickly without slices
 */
public record SliceLimits(long minClosedBytes, long minHistoryBytes) {
  public static final SliceLimits DEFAULT = new SliceLimits(8 << 20, 256 << 20);
}
