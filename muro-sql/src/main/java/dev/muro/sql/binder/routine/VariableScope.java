package dev.muro.sql.binder.routine;

import dev.muro.sql.ast.Expr;
import dev.muro.sql.ast.RoutineBody;
import dev.muro.types.SqlType;
import dev.muro.types.expr.Expression;
import org.jspecify.annotations.Nullable;

/** The variables that a statement inside a routine can name. */
public interface VariableScope {
  /**
   * Returns the value of the variable or record field that {@code name} denotes, over the
   * statement's parameters.
   */
  @Nullable Expression findVariable(Expr.Column name);

  RoutineBody.NameConflict getNameConflict();

  /** Returns the declared type of the variable {@code name}, whose value may be an unnamed row. */
  default @Nullable SqlType findDeclaredType(Expr.Column name) {
    return null;
  }

  default boolean isReturnBody() {
    return false;
  }

  /** Returns whether the statement is the query of a FOR loop, whose body runs between its rows. */
  default boolean isLoopQuery() {
    return false;
  }

  /** Reports that the statement has a literal whose value depends on the session or the time. */
  default void recordTimeLiteral() {}

  /** Reports {@code cast} of such a literal in a bound RETURN body. */
  default void recordStoredLiteral(Expression.Cast cast) {}
}
