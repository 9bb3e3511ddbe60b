package dev.muro.sql.binder.expression;

import dev.muro.sql.SqlErrors;
import dev.muro.sql.ast.Expr;
import dev.muro.sql.binder.query.Relation;
import dev.muro.types.SqlType;
import dev.muro.types.expr.ComparisonOperator;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.ExpressionBuilder;
import dev.muro.types.expr.Expressions;
import dev.muro.types.function.PlanFunctions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Rewrites a comparison of two row values into comparisons of their fields. */
record RowComparisons(ExpressionBuilder builder, ExpressionBinder binder) {
  private static final int MAX_FIELD_COUNT = 100;

  /** Binds IS DISTINCT FROM. */
  Expression bindDistinction(Expr.Row leftRow, Expr.Row rightRow) {
    List<Expression> tests = new ArrayList<>();
    if (leftRow.hasStar() || rightRow.hasStar()) {
      List<Expression> left = binder.createCompositeBinder().bindFields(leftRow, binder::bindOnce);
      List<Expression> right =
          binder.createCompositeBinder().bindFields(rightRow, binder::bindOnce);
      checkSameSize(left, right);
      for (int index = 0; index < left.size(); index++) {
        tests.add(
            new Expression.Not(
                ExpressionBinder.buildNullSafeEquality(
                    builder, left.get(index), right.get(index))));
      }
    } else {
      checkSameSize(leftRow.fields(), rightRow.fields());
      for (Expr field : leftRow.fields()) {
        tests.add(binder.bind(new Expr.IsDistinct(field, rightRow.fields().get(tests.size()))));
      }
    }
    return new Expression.Or(List.copyOf(tests));
  }

  private static void checkSameSize(List<?> left, List<?> right) {
    if (left.size() != right.size()) {
      throw SqlErrors.createSyntaxError("unequal number of entries in row expressions");
    }
  }

  Expression bindComparison(String symbol, Expr.Row leftRow, Expr.Row rightRow) {
    List<Expression> left = new ArrayList<>();
    List<Expression> right = new ArrayList<>();
    bindFields(leftRow, rightRow, left, right);
    int fieldCount = left.size();
    // Only an inequality grows with the square of the fields.
    if (fieldCount > MAX_FIELD_COUNT
        && !(List.of("=", "<>").contains(symbol) && (leftRow.hasStar() || rightRow.hasStar()))) {
      throw SqlErrors.createTooComplex("row value has more than " + MAX_FIELD_COUNT + " fields");
    }
    List<Expression> equalities = new ArrayList<>();
    for (int i = 0; i < fieldCount; i++) {
      equalities.add(compareFields("=", left, right, i));
    }
    return switch (symbol) {
      case "=" -> new Expression.And(equalities);
      case "<>" -> new Expression.Not(new Expression.And(equalities));
      case "<", "<=", ">", ">=" -> {
        if (equalities.stream().anyMatch(Expressions::isVolatile)) {
          yield PlanFunctions.compareRows(
              ComparisonOperator.findBySymbol(symbol).orElseThrow(),
              equalities.stream().map(Expressions::getChildren).toList());
        }
        // The first pair of fields that is not equal decides.
        List<Expression> alternatives = new ArrayList<>();
        for (int i = 0; i < fieldCount; i++) {
          String fieldSymbol = i == fieldCount - 1 ? symbol : symbol.substring(0, 1);
          Expression decision = compareFields(fieldSymbol, left, right, i);
          alternatives.add(
              new Expression.And(
                  Relation.concatenate(equalities.subList(0, i), List.of(decision))));
        }
        // The redundant bound on the first field lets the planner use an index range.
        Expression bound = compareFields(symbol.charAt(0) + "=", left, right, 0);
        yield new Expression.And(List.of(bound, new Expression.Or(alternatives)));
      }
      default -> throw SqlErrors.createUnsupported("operator " + symbol + " on row values");
    };
  }

  /**
   * Appends the fields of both rows to {@code left} and {@code right}. Nested rows become records,
   * in which NULL equals NULL and sorts last.
   */
  private void bindFields(
      Expr.Row leftRow, Expr.Row rightRow, List<Expression> left, List<Expression> right) {
    if (leftRow.hasStar() || rightRow.hasStar()) {
      left.addAll(binder.createCompositeBinder().bindFields(leftRow, binder::bind));
      right.addAll(binder.createCompositeBinder().bindFields(rightRow, binder::bind));
      checkSameSize(left, right);
      return;
    }
    checkSameSize(leftRow.fields(), rightRow.fields());
    for (int i = 0; i < leftRow.fields().size(); i++) {
      Expr leftField = leftRow.fields().get(i);
      Expr rightField = rightRow.fields().get(i);
      if (leftField instanceof Expr.Row nestedLeft && rightField instanceof Expr.Row nestedRight) {
        List<Expression> leftFields = new ArrayList<>();
        List<Expression> rightFields = new ArrayList<>();
        bindFields(nestedLeft, nestedRight, leftFields, rightFields);
        List<List<Expression>> pairs =
            IntStream.range(0, leftFields.size())
                .mapToObj(
                    index ->
                        Expressions.getChildren(compareFields("=", leftFields, rightFields, index)))
                .toList();
        left.add(
            PlanFunctions.construct(pairs.stream().map(List::getFirst).toList(), SqlType.RECORD));
        right.add(
            PlanFunctions.construct(pairs.stream().map(List::getLast).toList(), SqlType.RECORD));
      } else {
        left.add(binder.bind(leftField));
        right.add(binder.bind(rightField));
      }
    }
  }

  private Expression compareFields(
      String symbol, List<Expression> left, List<Expression> right, int index) {
    if (left.get(index).type().equals(SqlType.RECORD)
        && right.get(index).type().equals(SqlType.RECORD)) {
      return new Expression.Comparison(
          ComparisonOperator.findBySymbol(symbol).orElseThrow(), left.get(index), right.get(index));
    }
    return builder.buildOperator(symbol, List.of(left.get(index), right.get(index)));
  }
}
