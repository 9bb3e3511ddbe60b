package dev.muro.common.resource;

/** The durations of which a node publishes a histogram. */
public enum Timing {
  /** A query, from the start of its execution to its last row. */
  READ_STATEMENT,
  /** A statement that writes or locks, without its commit. */
  WRITE_STATEMENT,
  /** The commit of a read-write transaction, at its gateway. */
  COMMIT,
  /** A request's wait for locks that were not free, at the leader. */
  LOCK_WAIT,
  /** One write and fsync of the Raft log. */
  LOG_SYNC,
  /** The wait of a request that was not admitted at once. */
  ADMISSION_WAIT,
  /** The lateness of a periodic timer on the node loop. */
  NODE_LOOP_DELAY,
  /** The time from a session's wake-up until it runs, for a sample of them. */
  SESSION_LOOP_DELAY
}
