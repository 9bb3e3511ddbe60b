package dev.muro.sql.binder.expression;

import dev.muro.sql.binder.BindContext;
import dev.muro.sql.binder.query.QueryBlock;
import dev.muro.sql.binder.query.Relation;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expression.ColumnReference;
import dev.muro.types.expr.Expression.Constant;
import dev.muro.types.expr.Expressions;
import dev.muro.types.function.CastContext;
import dev.muro.types.function.Casts;
import dev.muro.types.function.PlanFunctions;
import dev.muro.types.function.Volatility;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * Tells for which rows CASE, AND, OR and COALESCE reach a subexpression. A subquery is evaluated by
 * a join ahead of its expression, and must not fail for a row that never reaches it.
 *
 * @param skipConditions evaluated in order; the first that is true skips the subexpression
 */
public record EvaluationGuard(List<Expression> skipConditions) {
  public static final EvaluationGuard NONE = new EvaluationGuard(List.of());

  /** The functions that reject part of their domain, apart from overflow. */
  private static final Set<String> PARTIAL_FUNCTIONS =
      Set.of("/", "%", "^", "div", "mod", "sqrt", "power", "ln", "log", "make_date");

  /** Common functions that accept all arguments. */
  private static final Set<String> TOTAL_FUNCTIONS =
      Set.of(
          "~~",
          "~~*",
          "||",
          "lower",
          "upper",
          "length",
          "left",
          "right",
          "btrim",
          "concat",
          "greatest",
          "least",
          "extract",
          "date_trunc",
          "round");

  /** These overflow a numeric only beyond 131,072 digits. */
  private static final Set<String> NUMERIC_OPERATORS = Set.of("+", "-", "*", "abs");

  /** Visits the deferred values in {@code expression}, in order of evaluation. */
  public void visitDeferredValues(
      BindContext context,
      Expression expression,
      BiConsumer<ColumnReference, EvaluationGuard> visitor) {
    if (expression instanceof ColumnReference column && context.findDeferredValue(column) != null) {
      visitor.accept(column, this);
    } else if (context.hasDeferredValue(expression)) {
      List<Expression> conditions = new ArrayList<>(skipConditions);
      EvaluationGuard guard = new EvaluationGuard(conditions);
      if (expression instanceof Expression.Case choice) {
        for (int branch = 0; branch < choice.conditions().size(); branch++) {
          Expression condition = choice.conditions().get(branch);
          guard.visitDeferredValues(context, condition, visitor);
          conditions.add(
              new Expression.Not(
                  new Expression.Coalesce(List.of(condition, Constant.FALSE), SqlType.BOOLEAN)));
          guard.visitDeferredValues(context, choice.results().get(branch), visitor);
          conditions.set(conditions.size() - 1, condition);
        }
        guard.visitDeferredValues(context, choice.defaultResult(), visitor);
        return;
      }
      for (Expression operand : Expressions.getChildren(expression)) {
        guard.visitDeferredValues(context, operand, visitor);
        switch (expression) {
          case Expression.And _ -> conditions.add(new Expression.Not(operand));
          case Expression.Or _ -> conditions.add(operand);
          case Expression.Coalesce _ ->
              conditions.add(new Expression.Not(new Expression.IsNull(operand)));
          default -> {}
        }
      }
    }
  }

  /** Returns {@code value} for the rows that reach it, and NULL for the others. */
  public Expression protectValue(Expression value) {
    // A second evaluation of a volatile condition could disagree with the first.
    List<Expression> conditions =
        skipConditions.stream()
            .takeWhile(condition -> Expressions.getVolatility(condition) != Volatility.VOLATILE)
            .toList();
    return conditions.isEmpty()
        ? value
        : new Expression.Case(
            conditions,
            Collections.nCopies(conditions.size(), Constant.of(null, value.type())),
            value,
            value.type());
  }

  /** Returns the conjuncts that are true for the rows that reach the subexpression. */
  public List<Expression> getConjuncts() {
    Expression condition = protectValue(Constant.TRUE);
    return condition.equals(Constant.TRUE) ? List.of() : List.of(condition);
  }

  /** Returns whether one of {@code expressions} fails for some inputs. */
  public static boolean mayFail(BindContext context, List<Expression> expressions) {
    return expressions.stream()
        .anyMatch(
            expression ->
                isPartial(context, expression)
                    || mayFail(context, Expressions.getChildren(expression)));
  }

  /** Returns the leading conditions, as far as they read only {@code columns}. */
  public EvaluationGuard limitToColumns(List<ColumnReference> columns) {
    return new EvaluationGuard(
        skipConditions.stream()
            .takeWhile(
                condition -> columns.containsAll(BindContext.collectColumns(List.of(condition))))
            .toList());
  }

  /** Like {@link #mayFail}, but only for the failures that queries commonly guard against. */
  public static boolean hasPartialDomain(BindContext context, List<Expression> expressions) {
    return expressions.stream()
        .anyMatch(
            expression ->
                Expressions.containsNode(
                    expression,
                    node ->
                        isPartial(context, node)
                            && switch (node) {
                              case Expression.Call call ->
                                  PARTIAL_FUNCTIONS.contains(call.getName());
                              case Expression.Cast cast ->
                                  cast.operand().type().kind().isCharacter();
                              default -> true;
                            }));
  }

  /** Like {@link #mayFail}, but ignores the parts that are the same for all rows. */
  public static boolean mayFailForSomeRows(BindContext context, Expression expression) {
    return Expressions.containsNode(
        expression, node -> isPartial(context, node) && !Expressions.isRowIndependent(node));
  }

  /** Like {@link #mayFail}, but judges each subquery by its own expressions. */
  public static boolean mayFailWithSubqueries(BindContext context, List<Expression> expressions) {
    return expressions.stream()
        .anyMatch(
            expression ->
                switch (context.findDeferredValue(expression)) {
                  case DeferredValue.Scalar(QueryBlock query) ->
                      !query.isGlobalAggregate() || mayQueryFail(context, query);
                  case DeferredValue.Exists(QueryBlock query) -> mayQueryFail(context, query);
                  case DeferredValue.In in ->
                      mayFailWithSubqueries(context, in.operands())
                          || mayQueryFail(context, in.query());
                  case null, default ->
                      isPartial(context, expression)
                          || mayFailWithSubqueries(context, Expressions.getChildren(expression));
                });
  }

  private static boolean mayQueryFail(BindContext context, QueryBlock query) {
    return mayFail(context, Relation.concatenate(query.where(), query.getExpressionsAfterWhere()));
  }

  private static boolean isPartial(BindContext context, Expression expression) {
    return switch (expression) {
      case Expression.Call call when PARTIAL_FUNCTIONS.contains(call.getName()) ->
          !isPositiveInteger(call.arguments().getLast());
      case Expression.Call call ->
          !Expressions.isRowIndependent(call)
              && !TOTAL_FUNCTIONS.contains(call.getName())
              && !call.getName().startsWith(PlanFunctions.PREFIX)
              && !(call.type().kind() == TypeKind.NUMERIC
                  && NUMERIC_OPERATORS.contains(call.getName()));
      case Expression.Cast(var operand, var type, _) when operand.type().kind().isCharacter() ->
          !type.kind().isCharacter();
      case Expression.Cast(var operand, var type, _) ->
          !Expressions.isRowIndependent(operand)
              && !type.kind().isCharacter()
              && !type.kind().isDateTime()
              && (type.hasModifiers()
                  || !Casts.canCast(operand.type().kind(), type.kind(), CastContext.IMPLICIT));
      case Expression.DomainCheck _ -> true;
      default -> context.findDeferredValue(expression) instanceof DeferredValue.Scalar;
    };
  }

  private static boolean isPositiveInteger(Expression expression) {
    return expression instanceof Constant constant
        && constant.getValue() instanceof Long value
        && value > 0;
  }
}
