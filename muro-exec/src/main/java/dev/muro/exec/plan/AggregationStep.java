package dev.muro.exec.plan;

/** The part of an aggregation that one operator performs. */
public enum AggregationStep {
  /** Input rows to results. */
  SINGLE,
  /** Input rows to partial states. A group may be output more than once. */
  PARTIAL,
  /** Partial states, one column per aggregate after the group keys, to results. */
  FINAL,
  /**
   * Outputs a partial state of each call, then the input's columns. The states replace most rows of
   * heavy keys.
   */
  COMBINE_HEAVY_KEYS,
  /** As {@link #SINGLE}, and also merges the states of {@link #COMBINE_HEAVY_KEYS}. */
  SINGLE_WITH_STATES
}
