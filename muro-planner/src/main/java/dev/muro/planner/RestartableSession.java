package dev.muro.planner;

import dev.muro.types.AdvisoryLockAccess;
import dev.muro.types.EvaluationContext;
import dev.muro.types.SearchPath;
import dev.muro.types.SequenceValues;
import dev.muro.types.SessionAccess;
import org.jspecify.annotations.Nullable;

/**
 * Stands for {@code session} in a run of a query that may be discarded, and so must not affect it.
 */
record RestartableSession(SessionAccess session) implements SessionAccess {
  /**
   * Ends the run before its first effect. It has no SQLSTATE, so no routine's handler catches it.
   */
  static final class EffectException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    EffectException() {
      super("a restartable query used its session", null, false, false);
    }
  }

  /** Returns {@code evaluation} with a substitute for its session, if it has one. */
  static EvaluationContext substituteSession(EvaluationContext evaluation) {
    SessionAccess session = evaluation.findAttachment(SessionAccess.class);
    return session == null ? evaluation : evaluation.attach(new RestartableSession(session));
  }

  @Override
  public void sendNotice(String severity, String sqlStateCode, String message) {
    throw new EffectException();
  }

  @Override
  public boolean admitsSeverity(String severity) {
    return session.admitsSeverity(severity);
  }

  @Override
  public String setVariable(String name, @Nullable String value, boolean isLocal) {
    throw new EffectException();
  }

  @Override
  public SequenceValues getSequenceValues() {
    throw new EffectException();
  }

  @Override
  public @Nullable Integer findUserId(int processId) {
    return session.findUserId(processId);
  }

  @Override
  public boolean signalSession(int processId, boolean terminates) {
    throw new EffectException();
  }

  @Override
  public void clearCancellation() {
    session.clearCancellation();
  }

  /** Only the functions that change a sequence ask. */
  @Override
  public boolean isReadOnly() {
    throw new EffectException();
  }

  @Override
  public Runnable saveSettings() {
    return session.saveSettings();
  }

  @Override
  public EvaluationContext refreshSettings(EvaluationContext context) {
    return session.refreshSettings(context);
  }

  @Override
  public SearchPath getSearchPath() {
    return session.getSearchPath();
  }

  @Override
  public AdvisoryLockAccess getAdvisoryLocks() {
    throw new EffectException();
  }
}
