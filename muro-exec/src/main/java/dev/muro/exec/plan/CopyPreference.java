package dev.muro.exec.plan;

/** Which copy of each group a stage reads. */
public enum CopyPreference {
  /** The one that the cost model prefers, given the stage's work and output. */
  CHEAPEST,
  LEADER,
  /** The one with the shortest round trip to the gateway. */
  NEAREST
}
