package dev.muro.types;

/**
 * An attachment of the {@link EvaluationContext}. Without it, the caller of a query reads the whole
 * result before anything else runs in the session.
 */
public enum FetchMode {
  /** A portal with a row limit, or a routine, may stop or pause after any row. */
  ON_DEMAND
}
