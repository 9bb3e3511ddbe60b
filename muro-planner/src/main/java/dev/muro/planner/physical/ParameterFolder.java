package dev.muro.planner.physical;

import dev.muro.catalog.IndexDescriptor;
import dev.muro.exec.operator.Rows;
import dev.muro.types.EvaluationContext;
import dev.muro.types.SqlType;
import dev.muro.types.expr.Evaluator;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expression.Comparison;
import dev.muro.types.expr.Expression.Constant;
import dev.muro.types.expr.ExpressionCompiler;
import dev.muro.types.expr.Expressions;
import dev.muro.types.function.Volatility;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * Removes the parts of a condition that its constants or parameters turn off, as in {@code $1 IS
 * NULL OR id = $1} or {@code id = coalesce($1, id)}. The result is right only within {@code
 * parameterClass}.
 */
final class ParameterFolder {
  private static final long TRUE = 1;
  private static final long FALSE = 0;

  private record Implication(int keySpaceId, List<Expression> conjuncts) {}

  private final PlanningValues values;
  private final ParameterClass parameterClass;
  private final Map<Implication, Boolean> implications = new HashMap<>();

  ParameterFolder(PlanningValues values, ParameterClass parameterClass) {
    this.values = values;
    this.parameterClass = parameterClass;
  }

  /** Returns whether the parameters of {@code conjuncts} select only rows of a partial index. */
  boolean selectsOnlyRowsOf(IndexDescriptor index, List<Expression> conjuncts) {
    if (index.predicate() == null) {
      return false;
    }
    BitSet columns = Expressions.getReferencedColumns(index.predicate());
    List<Expression> relevant =
        conjuncts.stream()
            .filter(conjunct -> Expressions.getReferencedColumns(conjunct).intersects(columns))
            .toList();
    return relevant.stream().anyMatch(ColumnEstimator::readsParameter)
        && implications.computeIfAbsent(
            new Implication(index.keySpaceId(), relevant),
            _ ->
                parameterClass.restrictTo(
                        context ->
                            index.hasAllRowsOf(insertValues(relevant, context)) ? TRUE : FALSE,
                        values.getEvaluation())
                    == TRUE);
  }

  private static List<Expression> insertValues(
      List<Expression> conjuncts, EvaluationContext context) {
    UnaryOperator<Expression> binder =
        node ->
            node instanceof Expression.Parameter(int index, var type) && index >= 0
                ? Constant.of(context.getParameter(index), type)
                : node;
    return conjuncts.stream()
        .map(conjunct -> Expressions.foldConstants(Expressions.rewrite(conjunct, binder)))
        .toList();
  }

  Expression foldCondition(Expression condition) {
    return Expressions.combineConjuncts(
        Expressions.splitConjuncts(condition).stream()
            .map(
                conjunct ->
                    Expressions.isVolatile(conjunct) || Expressions.isRowIndependent(conjunct)
                        ? conjunct
                        : foldNode(conjunct))
            .toList());
  }

  /** Returns whether only the statement's own parameters decide {@code value}. */
  static boolean dependsOnlyOnParameters(Expression value) {
    return ColumnEstimator.readsParameter(value)
        && Expressions.isRowIndependent(value)
        && Expressions.getVolatility(
                Expressions.rewrite(
                    value,
                    node ->
                        node instanceof Expression.Parameter(int index, var type) && index >= 0
                            ? Constant.of(null, type)
                            : node))
            == Volatility.IMMUTABLE;
  }

  private Expression foldNode(Expression node) {
    return switch (node) {
      case Expression.Or(var operands) -> foldConnective(operands, true);
      case Expression.And(var operands) -> foldConnective(operands, false);
      case Expression.Case choice -> foldCase(choice);
      case Expression.Coalesce coalesce -> foldCoalesce(coalesce);
      case Comparison _, Expression.Not _ -> Expressions.mapChildren(node, this::foldNode);
      default -> node;
    };
  }

  /** {@code decidingValue} is true for OR, and false for AND. */
  private Expression foldConnective(List<Expression> operands, boolean decidingValue) {
    Constant deciding = decidingValue ? Constant.TRUE : Constant.FALSE;
    Constant neutral = decidingValue ? Constant.FALSE : Constant.TRUE;
    List<Expression> remaining = new ArrayList<>();
    for (Expression operand : operands) {
      Expression folded = foldTest(operand);
      if (folded.equals(deciding)) {
        return deciding;
      }
      if (!folded.equals(neutral)) {
        remaining.add(folded);
      }
    }
    if (remaining.size() <= 1) {
      return remaining.isEmpty() ? neutral : remaining.getFirst();
    }
    return decidingValue ? new Expression.Or(remaining) : new Expression.And(remaining);
  }

  private Expression foldCase(Expression.Case choice) {
    for (int index = 0; index < choice.conditions().size(); index++) {
      Expression condition = foldTest(choice.conditions().get(index));
      if (!(condition instanceof Constant)) {
        return choice;
      }
      if (condition.equals(Constant.TRUE)) {
        return replaceNode(choice, choice.results().get(index));
      }
    }
    return replaceNode(choice, choice.defaultResult());
  }

  private Expression foldCoalesce(Expression.Coalesce coalesce) {
    if (Expressions.isRowIndependent(coalesce)) {
      return coalesce;
    }
    for (Expression operand : coalesce.operands().subList(0, coalesce.operands().size() - 1)) {
      Expression isNull = foldTest(Expressions.foldConstants(new Expression.IsNull(operand)));
      if (!isNull.equals(Constant.TRUE)) {
        return isNull.equals(Constant.FALSE) ? replaceNode(coalesce, operand) : coalesce;
      }
    }
    return replaceNode(coalesce, coalesce.operands().getLast());
  }

  private Expression replaceNode(Expression node, Expression value) {
    return value.type().kind() == node.type().kind() ? foldNode(value) : node;
  }

  private Expression foldTest(Expression test) {
    if (!dependsOnlyOnParameters(test)) {
      return foldNode(test);
    }
    Evaluator evaluator = ExpressionCompiler.compile(test);
    long result =
        parameterClass.restrictTo(
            context ->
                evaluator.evaluate(Rows.EMPTY, context) instanceof Boolean value
                    ? (value ? TRUE : FALSE)
                    : -1,
            values.getEvaluation());
    return result == ParameterClass.UNKNOWN
        ? test
        : result == TRUE
            ? Constant.TRUE
            : result == FALSE ? Constant.FALSE : Constant.of(null, SqlType.BOOLEAN);
  }
}
