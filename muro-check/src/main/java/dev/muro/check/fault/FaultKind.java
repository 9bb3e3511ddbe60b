package dev.muro.check.fault;

import java.util.Locale;

/** A fault, with its end. None loses or rolls back the disks of more than one site. */
public enum FaultKind {
  /** One node, or one whole site, is killed and starts again some seconds later. */
  KILL(1),
  /** One node, or one whole site, is frozen past its leases. */
  PAUSE(1),
  /** One node, or one whole site, is killed and starts again at once. */
  RESTART(1),
  /** One node, or one whole site, returns with empty data directories. */
  WIPE(3),
  /** One node, or one whole site, returns with older copies of its data directories. */
  ROLLBACK(3),
  /** One site is cut off. */
  PARTITION(3),
  /** Two sites are cut off together, so some groups have their majority on each side. */
  PARTITION_PAIR(4),
  /** One site is cut off and restarts while it is. */
  PARTITION_RESTART(3),
  /** All nodes are killed at once and start again. */
  KILL_ALL(1),
  /** C is down, A and B commit, A stops, B returns with an old disk, C returns, and then A. */
  OLD_MAJORITY(3),
  /** One site has been down for 30 s when another restarts, half of the time with old disks. */
  OUTAGE_RESTART(3),
  /** One node, or one whole site, needs 600 ms for each sync of its log. */
  SLOW_DISK(1),
  /** One node, or one whole site, runs for a tenth of each half second. */
  SLOW_NODE(3),
  /** A node joins, takes replicas and is decommissioned. */
  JOIN_DRAIN(3),
  /** A node joins, takes replicas, is killed and is removed. */
  JOIN_REMOVE(3);

  private final int minSiteCount;

  FaultKind(int minSiteCount) {
    this.minSiteCount = minSiteCount;
  }

  /** Returns the smallest cluster whose promises cover this fault. */
  public int getMinSiteCount() {
    return minSiteCount;
  }

  /** Returns the name in {@code --faults}. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
