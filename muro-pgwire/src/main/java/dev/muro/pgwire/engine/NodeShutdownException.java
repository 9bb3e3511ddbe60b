package dev.muro.pgwire.engine;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;

/** Cancels a statement because its node stops. A job that the statement has started continues. */
public final class NodeShutdownException extends MuroException {
  public NodeShutdownException() {
    super(SqlState.ADMIN_SHUTDOWN, "terminating connection due to node shutdown");
  }
}
