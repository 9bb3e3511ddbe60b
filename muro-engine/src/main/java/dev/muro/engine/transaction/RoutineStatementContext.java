package dev.muro.engine.transaction;

import dev.muro.pgwire.engine.Cancellation;
import dev.muro.pgwire.engine.StatementContext;
import dev.muro.types.EvaluationContext;
import java.time.Instant;

/** The context of a statement of a routine, which has its own role, settings and parameters. */
record RoutineStatementContext(StatementContext caller, EvaluationContext evaluation)
    implements StatementContext {
  @Override
  public EvaluationContext getEvaluationContext() {
    return evaluation;
  }

  @Override
  public Cancellation getCancellation() {
    return caller.getCancellation();
  }

  @Override
  public void reportNotice(String sqlStateCode, String message) {
    caller.reportNotice(sqlStateCode, message);
  }

  @Override
  public void reportStaleRead(Instant readTimestamp, String ageDetail) {
    caller.reportStaleRead(readTimestamp, ageDetail);
  }
}
