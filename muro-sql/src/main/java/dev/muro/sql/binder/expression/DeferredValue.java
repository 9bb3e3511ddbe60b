package dev.muro.sql.binder.expression;

import dev.muro.sql.binder.query.QueryBlock;
import dev.muro.sql.binder.query.Relation;
import dev.muro.sql.binder.query.WindowKeys;
import dev.muro.types.expr.Expression;
import dev.muro.types.window.WindowCall;
import java.util.List;

/**
 * A value that needs a plan operator. The expression binder leaves a column id in its place, and
 * {@code SubqueryPlanner} adds the operator once the relation that supplies its inputs exists.
 */
public sealed interface DeferredValue {
  /** The single value of {@code query}. */
  record Scalar(QueryBlock query) implements DeferredValue {}

  /** Whether {@code query} has a row. */
  record Exists(QueryBlock query) implements DeferredValue {}

  /** Whether {@code operands} equal a row of {@code query}. */
  record In(List<Expression> operands, QueryBlock query) implements DeferredValue {}

  /** The value of a window function. */
  record Window(WindowKeys keys, WindowCall call) implements DeferredValue {
    public List<Expression> listExpressions() {
      return Relation.concatenate(keys.listValues(), call.listExpressions());
    }
  }

  /** Each element of {@code array} in turn: the value of a set-returning function. */
  record Element(Expression array) implements DeferredValue {}

  /** A volatile value that is used several times but must be evaluated once. */
  record Computed(Expression value) implements DeferredValue {}
}
