package dev.muro.raft;

/** Whether a node's log disk and process are fast enough for a leader. */
public enum NodeHealth {
  HEALTHY,
  /** Its last log write was slow, or its process has just stalled. */
  SUSPECT,
  /** Its log writes were slow for seconds, and have not been fast for long since. */
  SLOW_DISK,
  /** The same for a node loop that mostly did not run. */
  STARVED;

  public boolean isDegraded() {
    return this == SLOW_DISK || this == STARVED;
  }
}
