package dev.muro.catalog;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;

/** 55006: a schema change needs a table that an online rewrite is using. */
public final class RewriteInProgressException extends MuroException {
  private static final long serialVersionUID = 1L;

  private final long rewriteId;

  public RewriteInProgressException(String tableName, long rewriteId) {
    super(SqlState.OBJECT_IN_USE, "table \"" + tableName + "\" is in use by rewrite " + rewriteId);
    this.rewriteId = rewriteId;
  }

  public long getRewriteId() {
    return rewriteId;
  }
}
