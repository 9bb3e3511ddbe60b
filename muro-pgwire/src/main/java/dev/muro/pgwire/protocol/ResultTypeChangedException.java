package dev.muro.pgwire.protocol;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;

/** A schema change gave a prepared statement other types than its client was told. */
public final class ResultTypeChangedException extends MuroException {
  /** pgjdbc, asyncpg and r2dbc prepare the statement again if the error names this routine. */
  static final String ROUTINE = "RevalidateCachedQuery";

  /** Creates the error for {@code subject}, which is "result" or "parameter". */
  public ResultTypeChangedException(String subject) {
    super(SqlState.FEATURE_NOT_SUPPORTED, "cached plan must not change " + subject + " type");
  }
}
