package dev.muro.planner.logical;

import dev.muro.sql.plan.JoinType;
import dev.muro.types.expr.ComparisonOperator;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expression.ColumnReference;
import dev.muro.types.expr.Expression.Constant;
import dev.muro.types.expr.Expressions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Finds join keys in the condition of NOT IN, {@code coalesce(a = x AND b = y, true)}. An equality
 * whose operands are never NULL is true or false, so it can stand outside the coalesce.
 */
final class AntiJoinKeys {
  private final BitSet nonNullVariables = new BitSet();

  private AntiJoinKeys() {}

  /** Returns conjuncts that equal {@code conjuncts} for the pairs of the inputs' rows. */
  static List<Expression> extractKeys(List<Expression> conjuncts, Relation left, Relation right) {
    AntiJoinKeys keys = new AntiJoinKeys();
    keys.collectNonNullVariables(left);
    keys.collectNonNullVariables(right);
    return conjuncts.stream().flatMap(conjunct -> keys.splitConjunct(conjunct).stream()).toList();
  }

  private List<Expression> splitConjunct(Expression conjunct) {
    if (!(conjunct instanceof Expression.Coalesce(var operands, var type))
        || !operands.equals(List.of(operands.getFirst(), Constant.TRUE))) {
      return List.of(conjunct);
    }
    List<Expression> terms =
        operands.getFirst() instanceof Expression.And(var all) ? all : operands.subList(0, 1);
    List<Expression> result = new ArrayList<>();
    List<Expression> nullableTerms = new ArrayList<>();
    terms.forEach(term -> (isKey(term) ? result : nullableTerms).add(term));
    if (!nullableTerms.isEmpty()) {
      result.add(
          new Expression.Coalesce(
              List.of(Expressions.combineConjuncts(nullableTerms), Constant.TRUE), type));
    }
    return result;
  }

  private boolean isKey(Expression term) {
    return term instanceof Expression.Comparison(var operator, var left, var right)
        && operator == ComparisonOperator.EQUAL
        && isNeverNull(left)
        && isNeverNull(right);
  }

  private boolean isNeverNull(Expression expression) {
    return switch (expression) {
      case ColumnReference column -> nonNullVariables.get(column.index());
      case Expression.Cast cast -> SafeExpressions.neverFails(cast) && isNeverNull(cast.operand());
      default -> false;
    };
  }

  private void collectNonNullVariables(Relation relation) {
    switch (relation) {
      case Relation.Table table -> {
        for (int index = 0; index < table.descriptor().columns().size(); index++) {
          nonNullVariables.set(
              table.firstVariable() + index, table.descriptor().columns().get(index).notNull());
        }
        collectTestedVariables(table.predicates());
      }
      case Relation.Filter(var input, var conjuncts) -> {
        collectNonNullVariables(input);
        collectTestedVariables(conjuncts);
      }
      case Relation.Compute compute -> collectNonNullVariables(compute.input());
      case Relation.InnerJoin join -> join.inputs().forEach(this::collectNonNullVariables);
      case Relation.Join join when join.type() != JoinType.FULL ->
          collectNonNullVariables(join.left());
      default -> {}
    }
  }

  private void collectTestedVariables(List<Expression> conjuncts) {
    for (Expression conjunct : conjuncts) {
      if (conjunct instanceof Expression.Not(Expression.IsNull(ColumnReference column))) {
        nonNullVariables.set(column.index());
      }
    }
  }
}
