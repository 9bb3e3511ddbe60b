package dev.muro.common.resource;

import java.time.Duration;
import java.util.List;

/**
 * The work that passes the {@link AdmissionQueue}. Consensus, and the later requests of an admitted
 * transaction, never wait there.
 */
public enum AdmissionClass {
  /** Another gateway's prepare, for which other groups have already worked and hold locks. */
  REMOTE_PREPARE(3, Duration.ofMillis(400)),
  /** The first request of a transaction from another site. */
  REMOTE_TRANSACTION(1, Duration.ofMillis(400)),
  /** The same from another node of this site, whose overload must not delay the other sites. */
  NEIGHBOR_TRANSACTION(1, Duration.ofMillis(400)),
  /** A new transaction of a session on this node. */
  LOCAL_TRANSACTION(1, Duration.ofSeconds(1)),
  /** The same with a high priority. It gets the share of {@link #LOCAL_TRANSACTION} first. */
  HIGH_PRIORITY_TRANSACTION(0, Duration.ofSeconds(1)),
  /** The same with a low priority. It gets what the other two leave of that share. */
  LOW_PRIORITY_TRANSACTION(0, Duration.ofSeconds(1));

  /** The classes of this node's sessions, by descending priority. */
  static final List<AdmissionClass> LOCAL_CLASSES =
      List.of(HIGH_PRIORITY_TRANSACTION, LOCAL_TRANSACTION, LOW_PRIORITY_TRANSACTION);

  private final int weight;
  private final long timeoutNanos;

  AdmissionClass(int weight, Duration timeout) {
    this.weight = weight;
    this.timeoutNanos = timeout.toNanos();
  }

  public static AdmissionClass forSession(SessionPriority priority) {
    return LOCAL_CLASSES.get(priority.ordinal());
  }

  boolean isLocal() {
    return LOCAL_CLASSES.contains(this);
  }

  /** Returns this class's share of the admissions while all classes wait. */
  int getWeight() {
    return weight;
  }

  /** Returns the longest wait. A gateway takes a leader that is silent for 1 s for dead. */
  long getTimeoutNanos() {
    return timeoutNanos;
  }
}
