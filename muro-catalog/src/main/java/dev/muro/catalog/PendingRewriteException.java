package dev.muro.catalog;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;

/**
 * A write that only the shadow of a table rejects. Its outcome depends on that of the rewrite, so
 * its transaction must wait for the rewrite and run again.
 */
public final class PendingRewriteException extends MuroException {
  private static final long serialVersionUID = 1;

  private final long rewriteId;

  public PendingRewriteException(long rewriteId, MuroException rejection) {
    super(
        SqlState.SERIALIZATION_FAILURE,
        "the write conflicts with a concurrent schema change: " + rejection.getMessage(),
        rejection);
    this.rewriteId = rewriteId;
  }

  public long getRewriteId() {
    return rewriteId;
  }
}
