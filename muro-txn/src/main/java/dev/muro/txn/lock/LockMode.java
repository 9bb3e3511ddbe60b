package dev.muro.txn.lock;

import java.util.List;

/** What a lock protects. */
public enum LockMode {
  /** The key exists, with any value. */
  PRESENCE,
  /** The value, or the absence of one. */
  SHARED,
  /** A change that commutes with other deltas. */
  DELTA,
  /** Any change but a deletion. */
  WRITE,
  DELETE,
  /** Like {@code WRITE}, on top of the values of {@code PASSED_ON} locks. */
  CHAINED,
  /** The {@code CHAINED} lock of a holder that has prepared its new value. */
  PASSED_ON,
  /**
   * Like {@code SHARED}, but its request passes the locks of holders that have not begun to commit.
   * Their commits request those locks again, and then wait for it.
   */
  FILTERED;

  static final List<LockMode> ALL = List.of(values());

  boolean isShared() {
    return this == SHARED || this == FILTERED;
  }

  boolean conflictsWith(LockMode other) {
    return switch (this) {
      case PRESENCE -> other == DELETE;
      case SHARED, FILTERED -> other != SHARED && other != FILTERED && other != PRESENCE;
      case DELTA -> other != this && other != PRESENCE;
      case WRITE -> other != PRESENCE;
      case DELETE -> true;
      case CHAINED -> other != PRESENCE && other != PASSED_ON;
      case PASSED_ON -> other != PRESENCE && other != PASSED_ON && other != CHAINED;
    };
  }
}
