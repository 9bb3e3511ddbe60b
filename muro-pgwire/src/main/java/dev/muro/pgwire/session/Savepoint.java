package dev.muro.pgwire.session;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.pgwire.engine.EngineSavepoint;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A savepoint of a session. It is not a record, whose methods would recurse through the earlier
 * ones.
 */
final class Savepoint {
  private static final int MAX_DEPTH = 10_000;

  final String name;

  /** The state before this savepoint, which has the previous one. */
  final SessionState state;

  /** Null if the engine's transaction had not begun. */
  final @Nullable EngineSavepoint engineSavepoint;

  final List<Portal> portals;
  private final int depth;

  Savepoint(
      String name,
      SessionState state,
      @Nullable EngineSavepoint engineSavepoint,
      List<Portal> portals) {
    this.name = name;
    this.state = state;
    this.engineSavepoint = engineSavepoint;
    this.portals = portals;
    this.depth = state.savepoint() == null ? 1 : state.savepoint().depth + 1;
    if (depth > MAX_DEPTH) {
      throw new MuroException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a transaction may have at most " + MAX_DEPTH + " unreleased savepoints");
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
