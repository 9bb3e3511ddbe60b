package dev.muro.pgwire;

import dev.muro.pgwire.engine.ResultColumn;
import dev.muro.sql.ast.Expr;
import dev.muro.types.EvaluationContext;
import dev.muro.types.SqlType;
import dev.muro.types.expr.ComparisonOperator;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.ExpressionBuilder;
import dev.muro.types.format.TextFormat;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;

/** Binds the expressions of {@link InMemoryEngine}. The only column is the bigint {@code id}. */
final class ScalarBinder {
  private final List<SqlType> parameterTypes;
  private final ExpressionBuilder builder;

  ScalarBinder(List<SqlType> declaredTypes) {
    parameterTypes = new ArrayList<>(declaredTypes);
    builder = new ExpressionBuilder(parameterTypes::set);
  }

  List<SqlType> getParameterTypes() {
    return List.copyOf(parameterTypes);
  }

  Expression bindOutput(Expr syntax) {
    return builder.resolveUnknown(bindExpression(syntax));
  }

  Expression bindAssignment(Expr syntax, ResultColumn column) {
    return builder.coerceForAssignment(bindExpression(syntax), column.type(), column.name());
  }

  private Expression bindExpression(Expr syntax) {
    return switch (syntax) {
      case Expr.NullLiteral _ -> Expression.Constant.of(null, SqlType.UNKNOWN);
      case Expr.BooleanLiteral(boolean value) -> Expression.Constant.of(value, SqlType.BOOLEAN);
      case Expr.StringLiteral(String value, _, _) -> Expression.Constant.of(value, SqlType.UNKNOWN);
      case Expr.NumberLiteral(String text) -> bindNumber(text);
      case Expr.Column _ -> new Expression.ColumnReference(0, SqlType.INT8);
      case Expr.Parameter(int number) -> {
        while (parameterTypes.size() < number) {
          parameterTypes.add(SqlType.UNKNOWN);
        }
        yield new Expression.Parameter(number - 1, parameterTypes.get(number - 1));
      }
      case Expr.Operator(String symbol, List<Expr> operands) ->
          builder.buildOperator(symbol, bindAll(operands));
      case Expr.Call call -> builder.buildFunction(call.name(), bindAll(call.arguments()));
      case Expr.Cast(Expr operand, var type) ->
          builder.cast(bindExpression(operand), SqlType.resolveName(type.name(), type.modifiers()));
      case Expr.And(List<Expr> operands) -> new Expression.And(bindConditions(operands));
      case Expr.Or(List<Expr> operands) -> new Expression.Or(bindConditions(operands));
      case Expr.Not(Expr operand) ->
          new Expression.Not(bindConditions(List.of(operand)).getFirst());
      case Expr.IsNull(Expr operand, var _) -> new Expression.IsNull(bindExpression(operand));
      case Expr.IsDistinct(Expr left, Expr right) ->
          builder.buildComparison(
              ComparisonOperator.IS_DISTINCT_FROM, bindExpression(left), bindExpression(right));
      case Expr.InList(Expr operand, List<Expr> values) ->
          builder.buildInList(bindExpression(operand), bindAll(values), _ -> true);
      case Expr.Case(_, List<Expr.When> branches, Expr otherwise) ->
          builder.buildCase(
              bindAll(branches.stream().map(Expr.When::condition).toList()),
              bindAll(branches.stream().map(Expr.When::result).toList()),
              otherwise == null ? null : bindExpression(otherwise));
      default -> throw new IllegalArgumentException("unsupported test expression " + syntax);
    };
  }

  private List<Expression> bindAll(List<Expr> expressions) {
    return expressions.stream().map(this::bindExpression).toList();
  }

  private List<Expression> bindConditions(List<Expr> expressions) {
    return bindAll(expressions).stream()
        .map(operand -> builder.coerceToBoolean(operand, "AND"))
        .toList();
  }

  private static Expression bindNumber(String text) {
    if (!text.matches("-?\\d+") || new BigInteger(text).bitLength() >= Long.SIZE) {
      return Expression.Constant.of(
          TextFormat.parse(text, SqlType.NUMERIC, EvaluationContext.EMPTY), SqlType.NUMERIC);
    }
    long value = Long.parseLong(text);
    return Expression.Constant.of(value, value == (int) value ? SqlType.INT4 : SqlType.INT8);
  }
}
