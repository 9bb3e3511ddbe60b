package dev.muro.catalog;

/** Whether a constraint may wait for the end of its transaction. */
public enum Deferral {
  NOT_DEFERRABLE,
  INITIALLY_IMMEDIATE,
  INITIALLY_DEFERRED;

  public boolean isDeferrable() {
    return this != NOT_DEFERRABLE;
  }

  /** Returns the clause that {@code pg_get_constraintdef} appends. */
  public String formatClause() {
    return switch (this) {
      case NOT_DEFERRABLE -> "";
      case INITIALLY_IMMEDIATE -> " DEFERRABLE";
      case INITIALLY_DEFERRED -> " DEFERRABLE INITIALLY DEFERRED";
    };
  }
}
