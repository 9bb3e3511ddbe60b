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
  DELETE;

  static final List<LockMode> ALL = List.of(values());

  boolean conflictsWith(LockMode other) {
    return switch (this) {
      case PRESENCE -> other == DELETE;
      case SHARED, DELTA -> other != this && other != PRESENCE;
      case WRITE -> other != PRESENCE;
      case DELETE -> true;
    };
  }
}
