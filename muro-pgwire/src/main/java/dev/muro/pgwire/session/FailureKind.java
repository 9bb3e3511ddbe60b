package dev.muro.pgwire.session;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;

/** What an error depends on, which decides how much of its transaction survives. */
public enum FailureKind {
  /** The statement or the data, so the error is a result of the transaction's reads. */
  DATA,
  /** A cancellation, a timeout or a shortage, which leaves the earlier statements intact. */
  INTERRUPTION,
  /** Another transaction, so a replay may succeed. */
  CONFLICT,
  /** A condition after which the state of the transaction is unknown. */
  FATAL;

  public static FailureKind of(MuroException error) {
    SqlState state = error.getSqlState();
    return switch (state) {
      case SERIALIZATION_FAILURE, DEADLOCK_DETECTED ->
          error instanceof RetainedLockDeadlockException ? INTERRUPTION : CONFLICT;
      case LOCK_NOT_AVAILABLE -> INTERRUPTION;
      case DISK_FULL -> FATAL;
      default ->
          switch (state.getCode().substring(0, 2)) {
            case "53", "57" -> INTERRUPTION;
            case "40", "XX" -> FATAL;
            default -> DATA;
          };
    };
  }

  /**
   * Returns whether an attempt that failed in this way may be replayed, which gives its sequence
   * values back. It is then certainly not applied. A deferred check may be the first to fail.
   */
  public boolean permitsReplay(boolean hasDeferredChecks) {
    return this == CONFLICT || (this == DATA && hasDeferredChecks);
  }
}
