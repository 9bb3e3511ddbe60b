package dev.muro.pgwire.session;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.common.resource.HeapGuard;
import dev.muro.pgwire.engine.EngineSavepoint;
import org.jspecify.annotations.Nullable;

/**
 * A savepoint of a session. It is not a record, whose methods would recurse through the earlier
 * ones.
 */
final class Savepoint {
  /** pgjdbc's autosave leaves one savepoint for each statement of a transaction. */
  private static final int MAX_DEPTH = 10_000_000;

  /** A savepoint with its state, and its counterparts in the engine. */
  private static final long HEAP_BYTES = 1024;

  /** A full heap does not single out a transaction with this many. */
  private static final int MAX_EXEMPT_DEPTH = 256;

  final String name;

  /** The state before this savepoint, which has the previous one. */
  final SessionState state;

  /** Null if the engine's transaction had not begun. */
  final @Nullable EngineSavepoint engineSavepoint;

  /** Portals with a higher number were bound after this savepoint. */
  final long portalNumber;

  /** The transaction-level advisory locks that precede this savepoint. */
  final int advisoryLockCount;

  /** Whether the transaction is read-only at this savepoint and at all earlier ones. */
  final boolean isAlwaysReadOnly;

  private final int depth;

  Savepoint(
      String name,
      SessionState state,
      @Nullable EngineSavepoint engineSavepoint,
      long portalNumber,
      int advisoryLockCount) {
    this.advisoryLockCount = advisoryLockCount;
    this.name = name;
    this.state = state;
    this.engineSavepoint = engineSavepoint;
    this.portalNumber = portalNumber;
    this.isAlwaysReadOnly = state.isAlwaysReadOnly();
    this.depth = state.savepoint() == null ? 1 : state.savepoint().depth + 1;
    if (depth > MAX_DEPTH) {
      throw new MuroException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a transaction may have at most " + MAX_DEPTH + " unreleased savepoints");
    }
    if (depth > MAX_EXEMPT_DEPTH) {
      HeapGuard.PROCESS.checkRoomToRetain(HEAP_BYTES);
    } else {
      HeapGuard.PROCESS.checkRoomFor(HEAP_BYTES);
    }
  }

  /**
   * Returns the newest savepoint of {@code state} that is called {@code name}, or fails with 3B001.
   */
  static Savepoint findByName(SessionState state, String name) {
    for (Savepoint savepoint = state.savepoint();
        savepoint != null;
        savepoint = savepoint.state.savepoint()) {
      if (savepoint.name.equals(name)) {
        return savepoint;
      }
    }
    throw new MuroException(
        SqlState.INVALID_SAVEPOINT_SPECIFICATION, "savepoint \"" + name + "\" does not exist");
  }
}
