package dev.muro.sql.binder.query;

/** Whether the correlated subqueries of one statement may become joins, and what came of that. */
public final class SubqueryJoins {
  private boolean areAllowed = true;
  private boolean mayFail;

  /** Makes each correlated subquery run once per outer row. */
  public void disallow() {
    areAllowed = false;
  }

  boolean areAllowed() {
    return areAllowed;
  }

  void recordPossibleFailure() {
    mayFail = true;
  }

  /** Returns whether a join can fail for an outer row whose result nobody needs. */
  public boolean mayFail() {
    return mayFail;
  }
}
