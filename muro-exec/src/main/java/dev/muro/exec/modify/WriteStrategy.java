package dev.muro.exec.modify;

import dev.muro.table.write.DeferredChecks;

/**
 * Where a statement's rows are computed and checked. {@link #choose} is the only place that decides
 * it.
 */
public enum WriteStrategy {
  /** The row's leader executes the update during the commit. It costs no trip. */
  UPDATE_AT_COMMIT(DeferredChecks.NONE),

  /** The row's leader admits the delta now, in one trip and without an exclusive lock. */
  RESERVED_DELTA(DeferredChecks.NONE),

  /** The gateway computes new rows, and the commit checks their unique and foreign keys. */
  CHECKS_AT_COMMIT(DeferredChecks.ALL),

  /** The same for unique keys only, whose failure can be reported without a replay. */
  UNIQUE_CHECKS_AT_COMMIT(DeferredChecks.UNIQUE_KEYS),

  /** The gateway locks, computes and checks the rows before the statement ends. */
  LOCKING(DeferredChecks.NONE);

  /** What a statement does to its table, as known at plan time. */
  public enum Shape {
    /** An update of one row by its primary key that commutes with others. */
    POINT_DELTA,
    /** Any other update of one row that its leader can execute. */
    POINT_UPDATE,
    /** It changes no stored row. */
    INSERTION,
    GENERAL
  }

  /** What the session can do if the commit finds that the statement should have failed. */
  public enum LateFailure {
    /** It replays the statement with immediate checks, since the client has seen no result. */
    REPLAY,
    /** It reports the error as that of the statement, which is its transaction's only one. */
    REPORT,
    /** Nothing, since the client gets the statement's result first. */
    FORBIDDEN;

    /** Returns the value for a statement other than COPY. */
    public static LateFailure of(boolean isReplayable) {
      return isReplayable ? REPLAY : FORBIDDEN;
    }
  }

  /** For rows that the gateway writes, which includes an update that its leader cannot take. */
  private final DeferredChecks deferredChecks;

  WriteStrategy(DeferredChecks deferredChecks) {
    this.deferredChecks = deferredChecks;
  }

  /** Returns the strategy with the fewest trips whose results equal those of {@link #LOCKING}. */
  static WriteStrategy choose(Shape shape, LateFailure lateFailure) {
    return switch (shape) {
      case POINT_DELTA -> lateFailure == LateFailure.REPLAY ? UPDATE_AT_COMMIT : RESERVED_DELTA;
      case POINT_UPDATE -> lateFailure == LateFailure.REPLAY ? UPDATE_AT_COMMIT : LOCKING;
      case INSERTION ->
          switch (lateFailure) {
            case REPLAY -> CHECKS_AT_COMMIT;
            case REPORT -> UNIQUE_CHECKS_AT_COMMIT;
            case FORBIDDEN -> LOCKING;
          };
      case GENERAL -> LOCKING;
    };
  }

  DeferredChecks getDeferredChecks() {
    return deferredChecks;
  }
}
