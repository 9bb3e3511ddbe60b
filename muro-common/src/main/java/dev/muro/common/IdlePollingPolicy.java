package dev.muro.common;

/** Decides once a second whether {@link IdlePolling} is worth its CPU time. Not thread-safe. */
final class IdlePollingPolicy {
  /**
   * Polling lowered the 99th percentile of reads at 6 to 15% of steal, but not at 1 to 3%. See
   * journal/idle-polling.md.
   */
  private static final double MIN_STEAL_SHARE = 0.045;

  /**
   * The steal must last for this many consecutive seconds. The first touch of a node's memory also
   * counts as steal, and polling takes CPU time from queries and compaction.
   */
  static final int MIN_STEAL_SECONDS = 8;

  /** An idle node uses less, and has no requests to delay. */
  private static final double MIN_WORK_CORES = 0.2;

  /** Polling hides the steal that it prevents, so it pauses after this long to measure again. */
  static final int POLLING_SECONDS = 600;

  /** Polling ends after this many consecutive seconds without work, or without a gain. */
  static final int MAX_USELESS_SECONDS = 10;

  /** With this much steal while no CPU halts, the host is short of CPU time or enforces a quota. */
  private static final double MAX_POLLING_STEAL_SHARE = 0.05;

  private int remainingSeconds;
  private int suspendedSeconds;
  private int uselessSeconds;
  private int stealSeconds;

  /**
   * Returns whether to poll in the next second.
   *
   * @param stealShare the share of the last second that the hypervisor took
   * @param workCores the cores that the process used in it, without polling
   */
  boolean recordSecond(double stealShare, double workCores) {
    boolean hasWork = workCores >= MIN_WORK_CORES;
    if (remainingSeconds > 0) {
      remainingSeconds--;
      uselessSeconds = hasWork && stealShare < MAX_POLLING_STEAL_SHARE ? 0 : uselessSeconds + 1;
      if (uselessSeconds == MAX_USELESS_SECONDS) {
        remainingSeconds = 0;
        suspendedSeconds = hasWork ? POLLING_SECONDS : 0;
      }
    } else if (suspendedSeconds > 0) {
      suspendedSeconds--;
    } else {
      stealSeconds = hasWork && stealShare > MIN_STEAL_SHARE ? stealSeconds + 1 : 0;
      if (stealSeconds == MIN_STEAL_SECONDS) {
        remainingSeconds = POLLING_SECONDS;
        uselessSeconds = 0;
        stealSeconds = 0;
      }
    }
    return remainingSeconds > 0;
  }
}
