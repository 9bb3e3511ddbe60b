package dev.muro.allocator.search;

/**
 * What the search assumes about how traffic varies in time. Each confirmation and each memory is
 * one of these, because it must outlast that kind of variation.
 */
public final class TimeScales {
  /** Between two rounds, so the shortest time in which something is seen twice. */
  static final double ROUND_SECONDS = 2;

  /** Three reports of each site, so that a late one does not look like a change. */
  static final double RECENT_SECONDS = 3;

  /** The shortest sample window. Rates, sizes and utilizations reflect a change after this time. */
  public static final double WINDOW_SECONDS = 10;

  /**
   * All leaders have reported after a split or a failover, and the clients' backlog has drained.
   */
  static final double TRANSIENT_SECONDS = WINDOW_SECONDS + RECENT_SECONDS + ROUND_SECONDS;

  /** A spike or a slowdown. */
  static final double SPIKE_SECONDS = 20;

  /** A gain that lasts this long is no spike, which the window would have forgotten. */
  public static final double LASTING_SECONDS = SPIKE_SECONDS + WINDOW_SECONDS;

  /** What requests have proven is given up only after this time. A lasting shift pays for it. */
  static final double PROVEN_SECONDS = LASTING_SECONDS + WINDOW_SECONDS;

  /** A group without a move or a possible gain for this long has shown its final load. */
  public static final double SETTLED_SECONDS = 120;

  /** Clients that pause, or whose site has failed, are expected back within this time. */
  public static final double PAUSE_SECONDS = 300;

  /** Spikes and peaks are expected to recur within this time. */
  static final double RECURRENCE_SECONDS = 900;

  /** Undoing a decision after this time is no oscillation. */
  public static final double MEMORY_SECONDS = 2 * RECURRENCE_SECONDS;

  private TimeScales() {}
}
