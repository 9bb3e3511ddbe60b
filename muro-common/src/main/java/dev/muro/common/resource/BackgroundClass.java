package dev.muro.common.resource;

/** The kinds of work that draw on the {@link BackgroundBudget}. */
public enum BackgroundClass {
  /** The tasks of analytic queries, for which a client waits. */
  QUERIES(0.35),

  /** The batches of a rewrite for which a client waits. */
  SCHEMA_CHANGES(0.35),

  /** Fills the caches, which makes transactions cheaper. */
  CACHE_LOADS(0.2),
  JOBS(0.05),
  HINTS(0.05),

  /** Lets a table's sample be read within the timeout of its collection. */
  STATISTICS(0.1),
  COLUMN_BLOCKS(0.02),
  /** Seals closed slices, which makes their reads cheaper. */
  SEGMENTS(0.05),
  /** The same for the rows of a load, which would otherwise be compacted several times. */
  LOADED_SEGMENTS(0.5),

  /** Removes old versions and deleted data. */
  COMPACTION(0.05);

  private final double minCores;

  BackgroundClass(double minCores) {
    this.minCores = minCores;
  }

  /** Returns the cores that this class may use however long transactions queue. */
  double getMinCores() {
    return minCores;
  }
}
