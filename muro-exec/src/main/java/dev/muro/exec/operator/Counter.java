package dev.muro.exec.operator;

/** What {@link PlanCounters} counts for each plan node, over all tasks. */
public enum Counter {
  /** Output rows. */
  ROWS,
  /** Time in the operator and its inputs, including waits. */
  NANOS,
  /** Bytes that an exchange or a key filter sent to other sites. */
  WIDE_AREA_BYTES,
  /** The size of a merged key filter; 0 if it passes all rows. */
  FILTER_BYTES,
  /** Heavy keys of a join, counted once for each producer that found them. */
  HEAVY_KEY_SPLITS,
  /** Input rows of a join that their producers did not send to the heavy keys' owners. */
  HEAVY_KEY_ROWS,
  /** Input rows of a join that a partition's owner passed on to helpers. */
  HELPER_ROWS
}
