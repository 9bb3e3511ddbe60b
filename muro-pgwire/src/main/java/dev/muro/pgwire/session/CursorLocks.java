package dev.muro.pgwire.session;

import dev.muro.pgwire.engine.EngineSavepoint;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the locks of cursors that outlast a savepoint. A cursor locks its rows a page ahead, so an
 * interruption of another statement must not release what it has locked since that savepoint.
 */
final class CursorLocks {
  /** Follows the last statement beside which such a cursor was open. It serves only for locks. */
  private @Nullable EngineSavepoint boundary;

  /** Orders {@link #boundary} among the savepoints, as {@link Savepoint#portalNumber} does. */
  private long boundaryNumber;

  /** Follows anything that may have advanced a cursor. */
  void retainLocks(TransactionController transactions) {
    Savepoint savepoint = transactions.getState().savepoint();
    SessionObjects objects = transactions.getObjects();
    if (savepoint == null
        || !transactions.hasEngineTransaction()
        || objects.listPortals().stream()
            .noneMatch(portal -> portal.getNumber() <= savepoint.portalNumber && portal.isOpen())) {
      return;
    }
    boundary = transactions.getEngineTransaction().createSavepoint();
    boundary.release();
    boundaryNumber = objects.allocatePortalNumber();
  }

  /** Releases the locks since {@code savepoint}, which is {@code innermost} in the engine. */
  void releaseLocks(Savepoint savepoint, EngineSavepoint innermost) {
    (boundary != null && boundaryNumber > savepoint.portalNumber ? boundary : innermost)
        .releaseLocks();
  }

  void endTransaction() {
    boundary = null;
  }
}
