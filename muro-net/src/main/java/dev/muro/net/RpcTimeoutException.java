package dev.muro.net;

import dev.muro.common.MuroException;
import dev.muro.common.NodeId;
import dev.muro.common.SqlState;

/** No response arrived in time. The request may have been executed, or may still be. */
public final class RpcTimeoutException extends MuroException {
  private final boolean wasExtended;

  public RpcTimeoutException(
      NodeId destination, Service service, long timeoutNanos, boolean wasExtended) {
    super(
        SqlState.CANNOT_CONNECT_NOW,
        "node "
            + destination
            + " did not answer a "
            + service
            + " request within "
            + timeoutNanos / 1_000_000
            + " ms");
    this.wasExtended = wasExtended;
  }

  /**
   * Returns whether the destination sent large, late responses to other calls meanwhile. Its full
   * send queue may then have dropped this one.
   */
  public boolean wasExtended() {
    return wasExtended;
  }
}
