package dev.muro.engine.transaction;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.engine.statement.CompiledStatement;
import dev.muro.pgwire.engine.AuditLog;
import dev.muro.sql.SqlErrors;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.types.CurrentRole;
import dev.muro.types.EvaluationContext;
import dev.muro.types.SessionValues;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reports one attempt's schema changes, administrative calls and refused statements, and then its
 * outcome.
 */
final class TransactionAudit {
  private final AuditLog log;
  private Map<String, String> settings = Map.of();
  private @Nullable CompiledStatement statement;
  private boolean needsOutcome;
  private @Nullable MuroException lastError;

  TransactionAudit(AuditLog log) {
    this.log = log;
  }

  void recordStatement(CompiledStatement started, EvaluationContext context) {
    statement = started;
    settings = context.getSettings();
    if (started.getAction() instanceof BoundStatement.SchemaChange
        || started.getAction() instanceof BoundStatement.Call) {
      needsOutcome = true;
      log.recordEvent("statement", describeSession());
    }
  }

  /** Reports the last statement, one of whose routines changes the schema. */
  void recordNestedSchemaChange() {
    needsOutcome = true;
    log.recordEvent("statement", describeSession());
  }

  /** Returns the settings of the last statement. */
  Map<String, String> getSettings() {
    return settings;
  }

  /** Returns the role of the last statement. */
  int getRoleId() {
    return CurrentRole.parseId(settings, SessionValues.ROLE_ID);
  }

  /** Reports {@code error}, unless the last call had it too. */
  void recordError(MuroException error) {
    if ((needsOutcome || error.getSqlState() == SqlState.INSUFFICIENT_PRIVILEGE)
        && !error.equals(lastError)) {
      lastError = error;
      // A syntax error of EXECUTE quotes the text around it, which can be a password.
      log.recordFailure(
          "failure",
          describeSession(),
          error.getSqlState() == SqlState.SYNTAX_ERROR
              ? SqlErrors.createSyntaxError("syntax error")
              : error);
    }
  }

  void recordOutcome(String event) {
    statement = null;
    if (needsOutcome) {
      needsOutcome = false;
      log.recordEvent(event, describeSession());
    }
  }

  private Map<String, String> describeSession() {
    return AuditLog.describeStatement(
        settings, statement == null ? "" : statement.getTextWithoutSecrets());
  }
}
