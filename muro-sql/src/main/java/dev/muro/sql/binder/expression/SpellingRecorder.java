package dev.muro.sql.binder.expression;

import dev.muro.catalog.Spelling;
import dev.muro.sql.ast.Expr;
import dev.muro.sql.binder.BindContext;
import dev.muro.sql.binder.Scope;
import dev.muro.types.SqlType;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expression.Comparison;
import dev.muro.types.expr.Expressions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** Binds the expressions of an index, and collects the forms that the bound nodes do not show. */
public final class SpellingRecorder extends ExpressionBinder {
  private final List<Spelling> spellings = new ArrayList<>();

  public SpellingRecorder(BindContext context, Scope scope) {
    super(context, scope, "index expressions");
  }

  public List<Spelling> getSpellings() {
    return spellings;
  }

  @Override
  public Expression bind(Expr expr) {
    Expression value = super.bind(expr);
    switch (expr) {
      case Expr.IsTrue test -> recordTruthTest(test, value, "IS", value);
      case Expr.Not(Expr.IsTrue test) when value instanceof Expression.Not(Expression operand) ->
          recordTruthTest(test, operand, "IS NOT", value);
      case Expr.IsDistinct _
          when value instanceof Expression.Not(Expression.Coalesce(var operands, _))
              && operands.getFirst() instanceof Comparison(_, var left, var right) ->
          addSpelling("(%s IS DISTINCT FROM %s)", List.of(left, right), value);
      case Expr.Call call
          when call.name().equals("nullif")
              && value instanceof Expression.Case choice
              && choice.conditions().getFirst() instanceof Comparison(_, var left, var right) ->
          addSpelling("NULLIF(%s, %s)", List.of(left, right), value);
      case Expr.Case written
          when written.operand() != null && value instanceof Expression.Case choice ->
          recordSimpleCase(choice);
      case Expr.Operator(String symbol, List<Expr> rows)
          when symbol.matches("[<>]=?")
              && rows.stream().allMatch(Expr.Row.class::isInstance)
              && value instanceof Expression.And(var parts)
              && parts.getLast() instanceof Expression.Or(var alternatives) ->
          recordRowComparison(symbol, Expressions.getChildren(alternatives.getLast()), value);
      default -> {}
    }
    return value;
  }

  private void recordTruthTest(
      Expr.IsTrue test, Expression boundTest, String keywords, Expression value) {
    if (boundTest instanceof Expression.Coalesce(var operands, _)) {
      if (test.operand() instanceof Expr.Not
          && operands.getFirst() instanceof Expression.Not(Expression negated)) {
        addSpelling("(%s " + keywords + " FALSE)", List.of(negated), value);
      } else {
        addSpelling("(%s " + keywords + " TRUE)", List.of(operands.getFirst()), value);
      }
    }
  }

  private void recordSimpleCase(Expression.Case choice) {
    List<Expression> operands = new ArrayList<>();
    for (int index = 0; index < choice.conditions().size(); index++) {
      if (!(choice.conditions().get(index) instanceof Comparison(_, var left, var right))) {
        return;
      }
      Expression tested =
          left instanceof Expression.Cast cast && !cast.explicit() ? cast.operand() : left;
      if (index == 0) {
        operands.add(tested);
      } else if (!tested.equals(operands.getFirst())) {
        return;
      }
      operands.addAll(List.of(right, choice.results().get(index)));
    }
    operands.add(choice.defaultResult());
    addSpelling(
        "CASE %s" + " WHEN %s THEN %s".repeat(choice.conditions().size()) + " ELSE %s END",
        operands,
        choice);
  }

  /** {@code comparisons} has one element for each pair of fields. */
  private void recordRowComparison(String symbol, List<Expression> comparisons, Expression value) {
    if (comparisons.stream().allMatch(Comparison.class::isInstance)) {
      String row = "ROW(" + String.join(", ", Collections.nCopies(comparisons.size(), "%s")) + ")";
      addSpelling(
          "(" + row + " " + symbol + " " + row + ")",
          Stream.of(0, 1)
              .flatMap(
                  side -> comparisons.stream().map(pair -> Expressions.getChildren(pair).get(side)))
              .toList(),
          value);
    }
  }

  /** The text of a row operand would be compared by its fields instead of as a value. */
  private void addSpelling(String template, List<Expression> operands, Expression value) {
    if (operands.stream()
        .map(Expression::type)
        .noneMatch(type -> type.rowType() != null || type.equals(SqlType.RECORD))) {
      spellings.add(new Spelling(template, List.copyOf(operands), value));
    }
  }
}
