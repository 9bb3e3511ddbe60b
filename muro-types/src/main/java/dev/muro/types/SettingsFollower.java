package dev.muro.types;

import org.jspecify.annotations.Nullable;

/** Follows the settings of a session during one execution, whose literals keep their values. */
public final class SettingsFollower {
  private final @Nullable SessionAccess session;
  private final @Nullable SessionHistory history;
  private EvaluationContext evaluation;
  private @Nullable Object settingsToken;

  public SettingsFollower(EvaluationContext evaluation) {
    this.evaluation = evaluation;
    this.session = evaluation.findAttachment(SessionAccess.class);
    this.history = evaluation.findAttachment(SessionHistory.class);
  }

  /** Returns the context with the present settings: the same instance until they change. */
  @SuppressWarnings("ReferenceEquality") // Equality would compare all settings for each row.
  public EvaluationContext getEvaluation() {
    if (session != null && history != null && history.getSettingsToken() != settingsToken) {
      settingsToken = history.getSettingsToken();
      EvaluationContext current = session.refreshSettings(evaluation);
      if (!current.getSettings().equals(evaluation.getSettings())) {
        evaluation =
            current.withLiteralContext(LiteralContext.of(evaluation.getContextOfLiterals()));
      }
    }
    return evaluation;
  }
}
