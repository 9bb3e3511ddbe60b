package dev.muro.check.checker;

/** A way to break a promise. */
public enum Anomaly {
  LOST_UPDATE("P1"),
  REFUSED_UPDATE_APPLIED("P2"),
  /** A transaction was applied over 1 s after its client had given it up. */
  ABANDONED_UPDATE_APPLIED("P2"),
  /** A debit or a key was refused although no state during the call justifies that. */
  UNJUSTIFIED_DECLINE("P2"),
  PARTIAL_TRANSACTION("P2"),
  /** A read returned something that is no committed version, or missed its own writes. */
  INVALID_READ("P2"),
  SERIALIZATION_CYCLE("P2"),
  PREDICATE_WRITE_SKEW("P2"),
  UNIQUE_KEY_VIOLATION("P2"),
  OUTDATED_READ("P2"),
  /** A row or an element appears twice, or no client wrote it. */
  UNEXPECTED_DATA("P3"),
  WRONG_TOTAL("P3"),
  WRONG_ROW_COUNT("P3"),
  INDEX_MISMATCH("P3"),
  CUT_OFF_SITE_ANSWERED("P4"),
  UNREQUESTED_STALE_READ("P4"),
  WRONG_STALE_TIMESTAMP("P4"),
  STALENESS_EXCEEDED("P4"),
  UNEXPECTED_SQLSTATE("SQLSTATEs"),
  LATE_REFUSAL("SQLSTATEs"),
  /** A call got 57P03, 40003 or 53xxx without a fault. The load itself reaches no limit. */
  UNJUSTIFIED_REFUSAL("SQLSTATEs"),
  /** A statement outlasted its cancel request or its timeout. */
  LATE_INTERRUPTION("SQLSTATEs"),
  /** A node closed a connection or did not answer, and no kill explains that. */
  CONNECTION_LOST("Availability"),
  NODE_EXITED("Availability"),
  /** A restart during another site's outage left clients unserved for over 10 s. */
  SLOW_RECOVERY("Availability"),
  /** After the faults, the cluster did not serve all clients again, or the final read failed. */
  NO_RECOVERY("Availability");

  private final String promise;

  Anomaly(String promise) {
    this.promise = promise;
  }

  /** Returns the name of the promise in docs/reference/guarantees.md. */
  public String getPromise() {
    return promise;
  }
}
