package dev.muro.sql.binder.query;

/** Whether the subqueries of one statement may become joins, and what came of that. */
public final class SubqueryJoins {
  /** How a statement's subqueries are planned. */
  public enum Form {
    /** Every subquery that can be a join is one. This suits many outer rows. */
    JOINED,
    /**
     * As in PostgreSQL: a correlated subquery runs once per outer row unless it is a plain semijoin
     * or antijoin, and an uncorrelated one runs before the seek whose key it computes.
     */
    NESTED,
    /** Each subquery runs once per outer row. */
    PER_ROW
  }

  private Form form = Form.JOINED;
  private boolean mayFail;
  private boolean hasNestedForm;

  public void setForm(Form newForm) {
    form = newForm;
  }

  boolean areAllowed() {
    return form != Form.PER_ROW;
  }

  /**
   * Returns whether to use {@link Form#NESTED} at a place where it differs from the joined form.
   */
  boolean chooseNestedForm() {
    hasNestedForm = true;
    return form == Form.NESTED;
  }

  /** Returns whether {@link Form#NESTED} would give another plan. */
  public boolean hasNestedForm() {
    return hasNestedForm;
  }

  void recordPossibleFailure() {
    mayFail = true;
  }

  /** Returns whether a join can fail for an outer row whose result nobody needs. */
  public boolean mayFail() {
    return mayFail;
  }
}
