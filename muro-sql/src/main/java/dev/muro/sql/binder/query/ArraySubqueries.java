package dev.muro.sql.binder.query;

import dev.muro.sql.SqlErrors;
import dev.muro.sql.binder.BindContext;
import dev.muro.sql.binder.NamedValue;
import dev.muro.sql.binder.expression.DeferredValue;
import dev.muro.types.SqlArray;
import dev.muro.types.SqlType;
import dev.muro.types.aggregate.AggregateBuilder;
import dev.muro.types.aggregate.AggregateCall;
import dev.muro.types.aggregate.AggregateFunction;
import dev.muro.types.expr.ComparisonOperator;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expression.ColumnReference;
import dev.muro.types.expr.Expression.Constant;
import dev.muro.types.expr.ExpressionBuilder;
import dev.muro.types.expr.Expressions;
import dev.muro.types.function.PlanFunctions;
import java.util.List;
import java.util.function.Function;

/** Turns a subquery into a scalar subquery whose value is an array of its rows. */
public final class ArraySubqueries {
  private final BindContext context;
  private final ExpressionBuilder builder;

  public ArraySubqueries(BindContext context) {
    this.context = context;
    this.builder = context.getBuilder();
  }

  /** Returns {@code ARRAY(query)}. */
  public Expression collectRows(QueryBlock query) {
    QueryBlock rows = toSelection(query, query.ordering().keys().isEmpty());
    AggregateBuilder.Aggregate aggregate =
        new AggregateBuilder(builder, "array_agg", false, null)
            .build(rows.getOutputValues(), List.of());
    return deferAggregation(
        rows,
        List.of(aggregate.call()),
        results -> {
          Expression array = aggregate.finisher().apply(results.getFirst());
          return new Expression.Coalesce(
              List.of(array, Constant.of(SqlArray.EMPTY, array.type())), array.type());
        });
  }

  /**
   * Returns the least row, the greatest and any NULL, which decide ANY for every comparison but
   * equality. They are ordered in the type of their comparison with {@code operand}.
   */
  public Expression collectExtremes(Expression operand, QueryBlock query) {
    QueryBlock rows = toSelection(query, true);
    Expression value =
        Expressions.getChildren(
                builder.buildComparison(
                    ComparisonOperator.LESS, operand, rows.getOutputValues().getFirst()))
            .getLast();
    SqlType type = value.type().withoutWrittenModifiers();
    SqlType arrayType = type.getArrayType();
    List<AggregateCall> calls =
        List.of(
            new AggregateCall(AggregateFunction.MIN, value, false, null, type),
            new AggregateCall(AggregateFunction.MAX, value, false, null, type),
            builder.buildAggregate(
                AggregateFunction.BOOL_OR, List.of(new Expression.IsNull(value)), false, null));
    return deferAggregation(
        rows,
        calls,
        results -> {
          List<ColumnReference> extremes = results.subList(0, 2);
          Expression hasNull = results.getLast();
          return new Expression.Case(
              List.of(hasNull, new Expression.Not(hasNull)),
              List.of(
                  PlanFunctions.construct(
                      Relation.<Expression>concatenate(extremes, List.of(Constant.of(null, type))),
                      arrayType),
                  PlanFunctions.construct(extremes, arrayType)),
              Constant.of(SqlArray.EMPTY, arrayType),
              arrayType);
        });
  }

  /** Returns a block with the rows of {@code query} that has no clause after WHERE. */
  private QueryBlock toSelection(QueryBlock query, boolean mayDropOrder) {
    if (query.outputs().size() != 1) {
      throw SqlErrors.createSyntaxError("subquery must return only one column");
    }
    return (mayDropOrder
            && query.isPlainSelection(context)
            && !Expressions.isVolatile(query.getOutputValues().getFirst()))
        ? query
        : QueryBinder.selectAll(
            query.firstColumnId(),
            new BlockPlanner(context).planBlock(query),
            query.getOutputNames());
  }

  private Expression deferAggregation(
      QueryBlock rows,
      List<AggregateCall> calls,
      Function<List<ColumnReference>, Expression> output) {
    List<ColumnReference> results =
        calls.stream().map(call -> context.createColumn(call.type())).toList();
    Expression array = output.apply(results);
    QueryBlock block =
        new QueryBlock(
            rows.firstColumnId(),
            rows.from(),
            rows.where(),
            new QueryBlock.Grouping(List.of(), List.of(), calls, results, List.of(), null),
            List.of(new NamedValue("array", array)),
            false,
            QueryBlock.Ordering.NONE);
    return context.defer(new DeferredValue.Scalar(block), array.type());
  }
}
