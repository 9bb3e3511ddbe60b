package dev.muro.types;

/**
 * An attachment of the {@link EvaluationContext}. Without it, the caller of a query reads the whole
 * result before anything else runs in the session.
 */
public enum FetchMode {
  /** A portal with a row limit, or a routine, may stop or pause after any row. */
  ON_DEMAND,
  /** As above, and other statements can run between the rows. */
  CURSOR,
  /** As above, and other statements can also run before the first row. */
  DECLARED_CURSOR;

  /** Returns whether other statements can run while the query of {@code context} is open. */
  public static boolean isCursor(EvaluationContext context) {
    FetchMode mode = context.findAttachment(FetchMode.class);
    return mode == CURSOR || mode == DECLARED_CURSOR;
  }
}
