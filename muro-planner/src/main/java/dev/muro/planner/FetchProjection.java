package dev.muro.planner;

import dev.muro.sql.plan.JoinType;
import dev.muro.sql.plan.LogicalPlan;
import dev.muro.sql.plan.LogicalPlans;
import dev.muro.sql.plan.SortKey;
import dev.muro.types.SqlType;
import dev.muro.types.expr.ComparisonOperator;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expression.ColumnReference;
import dev.muro.types.expr.Expression.Constant;
import dev.muro.types.expr.Expressions;
import dev.muro.types.function.GatewayFunctions;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A cursor's query as {@code outputs} over the rows of {@code input}. The outputs that read the
 * session's settings are computed at each fetch, as in PostgreSQL, while {@code input} may run
 * ahead and on other nodes.
 */
record FetchProjection(LogicalPlan input, List<Expression> outputs) {
  /** Views that each use a column twice would make an output exponentially large. */
  private static final int MAX_OUTPUT_NODE_COUNT = 10_000;

  /**
   * Moves the outputs that read settings out of {@code plan}, as far as its operators stream their
   * rows. PostgreSQL computes the input of a sort at the first fetch, unless an index has its
   * order.
   */
  static FetchProjection extractFrom(LogicalPlan plan) {
    FetchProjection result =
        switch (plan) {
          case LogicalPlan.Project(var input, var expressions)
              when expressions.stream().noneMatch(GatewayFunctions::hasSideEffects) ->
              extractFrom(input).project(expressions);
          case LogicalPlan.Limit(var input, var count, var offset) ->
              extractFrom(input).mapInput(rows -> new LogicalPlan.Limit(rows, count, offset));
          case LogicalPlan.Filter(var input, var condition) -> {
            FetchProjection source = extractFrom(input);
            yield source.mapInput(rows -> new LogicalPlan.Filter(rows, source.inline(condition)));
          }
          case LogicalPlan.Sort(var input, var keys)
              when LogicalPlans.leadsIndex(input, keys.getFirst().columnIndex()) ->
              extractFrom(input).sort(keys);
          case LogicalPlan.Join join when join.type() != JoinType.FULL -> extractFromJoin(join);
          case LogicalPlan.UnionAll union -> extractFromUnion(union);
          default -> createIdentity(plan);
        };
    return result.readsSettings() ? result : createIdentity(plan);
  }

  boolean readsSettings() {
    return outputs.stream().anyMatch(Expressions::readsSettings);
  }

  private static FetchProjection createIdentity(LogicalPlan plan) {
    return new FetchProjection(plan, listColumns(plan));
  }

  private static List<Expression> listColumns(LogicalPlan plan) {
    List<SqlType> types = plan.outputTypes();
    return IntStream.range(0, types.size())
        .<Expression>mapToObj(index -> new ColumnReference(index, types.get(index)))
        .toList();
  }

  private FetchProjection mapInput(UnaryOperator<LogicalPlan> mapper) {
    return new FetchProjection(mapper.apply(input), outputs);
  }

  /** Returns {@code expression}, which reads the outputs, as one over {@link #input}. */
  private Expression inline(Expression expression) {
    return Expressions.replaceColumns(expression, column -> outputs.get(column.index()));
  }

  private FetchProjection project(List<Expression> expressions) {
    List<Expression> computed = new ArrayList<>();
    List<Expression> results = new ArrayList<>();
    for (Expression expression : expressions) {
      Expression value = inline(expression);
      int[] nodeCount = {0};
      boolean isPostponed =
          !Expressions.containsNode(value, _ -> ++nodeCount[0] > MAX_OUTPUT_NODE_COUNT)
              && Expressions.readsSettings(value)
              && !Expressions.isVolatile(value);
      results.add(
          isPostponed
              ? Expressions.replaceColumns(value, column -> appendColumn(computed, column))
              : appendColumn(computed, value));
    }
    return new FetchProjection(new LogicalPlan.Project(input, computed), results);
  }

  private static Expression appendColumn(List<Expression> columns, Expression value) {
    int index = value instanceof ColumnReference ? columns.indexOf(value) : -1;
    if (index < 0) {
      index = columns.size();
      columns.add(value);
    }
    return new ColumnReference(index, value.type());
  }

  private FetchProjection sort(List<SortKey> keys) {
    List<Expression> columns = new ArrayList<>(listColumns(input));
    List<SortKey> inputKeys = new ArrayList<>();
    for (SortKey key : keys) {
      int index = ((ColumnReference) appendColumn(columns, outputs.get(key.columnIndex()))).index();
      inputKeys.add(new SortKey(index, key.descending(), key.nullsFirst()));
    }
    return mapInput(
        rows -> new LogicalPlan.Sort(new LogicalPlan.Project(rows, columns), inputKeys));
  }

  private static FetchProjection extractFromJoin(LogicalPlan.Join join) {
    FetchProjection left = extractFrom(join.left());
    FetchProjection right =
        join.type().outputsRightColumns()
            ? extractFrom(join.right())
            : createIdentity(join.right());
    int leftWidth = left.input.outputTypes().size();
    FetchProjection nullable =
        join.type() != JoinType.INNER && right.readsSettings() ? right.guardOutputs() : right;
    Expression condition =
        new FetchProjection(join, concatenateOutputs(left, right, leftWidth))
            .inline(join.condition());
    return new FetchProjection(
        new LogicalPlan.Join(join.type(), left.input, nullable.input, condition),
        join.type().outputsRightColumns()
            ? concatenateOutputs(left, nullable, leftWidth)
            : left.outputs);
  }

  private static List<Expression> concatenateOutputs(
      FetchProjection left, FetchProjection right, int leftWidth) {
    return Stream.concat(left.outputs.stream(), right.shiftOutputs(leftWidth).stream()).toList();
  }

  private List<Expression> shiftOutputs(int offset) {
    return outputs.stream()
        .map(output -> Expressions.remapColumns(output, index -> index + offset))
        .toList();
  }

  /** Makes the outputs NULL for a row whose input columns an outer join has made NULL. */
  private FetchProjection guardOutputs() {
    List<Expression> columns = new ArrayList<>(listColumns(input));
    List<Expression> isPresent = List.of(appendColumn(columns, Constant.TRUE));
    return new FetchProjection(
        new LogicalPlan.Project(input, columns),
        outputs.stream()
            .map(
                output ->
                    output instanceof ColumnReference
                        ? output
                        : createCase(isPresent, List.of(output), output.type()))
            .toList());
  }

  private static Expression createCase(
      List<Expression> conditions, List<Expression> results, SqlType type) {
    return new Expression.Case(conditions, results, Constant.of(null, type), type);
  }

  /**
   * Each row of the new union has the number of its branch, and then the columns of all branches.
   */
  private static FetchProjection extractFromUnion(LogicalPlan.UnionAll union) {
    List<FetchProjection> branches =
        union.inputs().stream().map(input -> extractFrom(input)).toList();
    List<Expression> nulls = new ArrayList<>(List.of(Constant.of(null, SqlType.INT4)));
    List<Integer> offsets = new ArrayList<>();
    for (FetchProjection branch : branches) {
      offsets.add(nulls.size());
      branch.input.outputTypes().forEach(type -> nulls.add(Constant.of(null, type)));
    }
    if (branches.stream().noneMatch(FetchProjection::readsSettings)
        || (long) nulls.size() * branches.size() > MAX_OUTPUT_NODE_COUNT) {
      return createIdentity(union);
    }

    List<LogicalPlan> inputs = new ArrayList<>();
    List<Expression> conditions = new ArrayList<>();
    List<List<Expression>> branchOutputs = new ArrayList<>();
    for (FetchProjection branch : branches) {
      int offset = offsets.get(inputs.size());
      Constant number = Constant.of((long) inputs.size(), SqlType.INT4);
      List<Expression> columns = new ArrayList<>(nulls);
      columns.set(0, number);
      List<Expression> ownColumns = listColumns(branch.input);
      for (int index = 0; index < ownColumns.size(); index++) {
        columns.set(offset + index, ownColumns.get(index));
      }
      inputs.add(new LogicalPlan.Project(branch.input, columns));
      conditions.add(
          new Expression.Comparison(
              ComparisonOperator.EQUAL, new ColumnReference(0, SqlType.INT4), number));
      branchOutputs.add(branch.shiftOutputs(offset));
    }
    List<Expression> results = new ArrayList<>();
    for (SqlType type : union.outputTypes()) {
      int index = results.size();
      results.add(
          createCase(conditions, branchOutputs.stream().map(row -> row.get(index)).toList(), type));
    }
    return new FetchProjection(new LogicalPlan.UnionAll(inputs), results);
  }
}
