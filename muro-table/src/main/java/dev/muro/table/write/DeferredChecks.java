package dev.muro.table.write;

/** The checks that a {@link TableWriter} leaves to the commit, where they cost no extra trip. */
public enum DeferredChecks {
  NONE,

  /** A failed condition then always means a duplicate key. */
  UNIQUE_KEYS,

  /**
   * Also foreign keys, through predicted storage keys. A failed condition may then be a wrong
   * prediction, so the caller must replay the transaction with {@link #NONE}.
   */
  ALL
}
