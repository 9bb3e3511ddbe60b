package dev.muro.types;

/**
 * What a client's session has done that decides when an expression gets its value. An attachment of
 * the {@link EvaluationContext}, used only on the session's thread.
 */
public interface SessionHistory {
  /** Returns an object whose identity changes whenever the settings do. */
  Object getSettingsToken();

  /** Returns whether the statement is in a transaction block, or in a query with others. */
  boolean isInTransactionBlock();

  RoutineLiterals getRoutineLiterals();
}
