package dev.muro.common;

/** The pools for blocking work, separate so that one kind cannot delay another. */
public enum WorkClass {
  /** Writes and fsyncs of the log. One thread: tasks run in the order of submission. */
  LOG,
  /** Reads and scans for which a client waits. */
  READ,
  /**
   * Flushes, snapshots and placement decisions. They relieve a busy node, so they get a fair share
   * of it.
   */
  REBALANCE,

  /** Other work for which no client waits. */
  BACKGROUND
}
