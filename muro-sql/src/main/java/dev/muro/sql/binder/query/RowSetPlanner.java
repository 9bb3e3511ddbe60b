package dev.muro.sql.binder.query;

import dev.muro.sql.binder.BindContext;
import dev.muro.sql.binder.expression.DeferredValue;
import dev.muro.sql.plan.LogicalPlan;
import dev.muro.sql.plan.SortKey;
import dev.muro.types.SqlType;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expression.ColumnReference;
import dev.muro.types.expr.Expression.Constant;
import dev.muro.types.expr.ExpressionBuilder;
import dev.muro.types.function.PlanFunctions;
import dev.muro.types.window.WindowCall;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Adds the operators of window functions and of set-returning functions to a relation. */
public final class RowSetPlanner {
  private final BindContext context;
  private final BlockPlanner planner;

  public RowSetPlanner(BindContext context) {
    this.context = context;
    this.planner = new BlockPlanner(context);
  }

  /**
   * Appends the window functions in {@code values}, and then the set elements. Those of equal
   * nesting depth advance together.
   */
  Relation addValues(Relation input, List<Expression> values) {
    Relation relation = addWindows(input, values);
    Map<ColumnReference, Expression> arrays = findMissingSets(relation, values);
    arrays.values().removeIf(array -> !findMissingSets(relation, List.of(array)).isEmpty());
    return arrays.isEmpty()
        ? relation
        : addValues(
            expandSets(relation, List.copyOf(arrays.values()), List.copyOf(arrays.keySet()), null),
            values);
  }

  /** Returns the array of each set element in {@code values} that {@code input} lacks. */
  Map<ColumnReference, Expression> findMissingSets(Relation input, List<Expression> values) {
    Map<ColumnReference, Expression> arrays = new LinkedHashMap<>();
    for (ColumnReference column : context.collectRowSetValues(values)) {
      if (context.findDeferredValue(column) instanceof DeferredValue.Element(Expression array)
          && !input.columns().contains(column)) {
        arrays.put(column, array);
      }
    }
    return arrays;
  }

  Relation addWindows(Relation input, List<Expression> values) {
    Map<WindowKeys, Map<ColumnReference, DeferredValue.Window>> windows = new LinkedHashMap<>();
    for (ColumnReference column : context.collectRowSetValues(values)) {
      if (context.findDeferredValue(column) instanceof DeferredValue.Window window
          && !input.columns().contains(column)) {
        windows.computeIfAbsent(window.keys(), _ -> new LinkedHashMap<>()).put(column, window);
      }
    }
    Relation relation = input;
    for (var entry : windows.entrySet()) {
      Collection<DeferredValue.Window> calls = entry.getValue().values();
      relation =
          addWindow(
              planner.addDeferredValues(
                  relation,
                  calls.stream().flatMap(window -> window.listExpressions().stream()).toList()),
              entry.getKey(),
              calls.stream().map(DeferredValue.Window::call).toList(),
              List.copyOf(entry.getValue().keySet()));
    }
    return relation;
  }

  /** Appends the number of each row within its partition. */
  Relation numberRows(Relation input, WindowKeys keys) {
    return addWindow(
        input, keys, List.of(WindowCall.ROW_NUMBER), List.of(context.createColumn(SqlType.INT8)));
  }

  /**
   * Appends the elements of {@code arrays} as {@code elements}, and their position if that has an
   * id.
   */
  public Relation expandSets(
      Relation input,
      List<Expression> arrays,
      List<ColumnReference> elements,
      @Nullable ColumnReference position) {
    if (input.equals(Relation.SINGLE_ROW)
        && position == null
        && arrays.size() == 1
        && arrays.getFirst() instanceof Expression.Call call
        && call.getName().equals(PlanFunctions.PREFIX + "generate_series")) {
      // A series of its own is streamed, so its length has no limit.
      return planner.supplyDeferredValues(new Relation(planSeries(call), elements, 1), arrays);
    }
    return planner
        .addDeferredValues(input, arrays)
        .unnest(
            arrays,
            Relation.concatenate(
                elements,
                List.of(position == null ? context.createColumn(SqlType.INT8) : position)));
  }

  /** Returns the relation of {@code rows}, a record of records. */
  Relation readRows(Expression rows, List<SqlType> types) {
    ColumnReference row = context.createColumn(SqlType.RECORD);
    List<Expression> fields =
        IntStream.range(0, types.size())
            .mapToObj(
                index -> PlanFunctions.getField(row, index, types.get(index).withoutModifiers()))
            .toList();
    return Relation.SINGLE_ROW
        .unnest(List.of(rows), List.of(row, context.createColumn(SqlType.INT8)))
        .project(fields, context.createColumnsFor(fields));
  }

  private LogicalPlan planSeries(Expression.Call call) {
    SqlType type = call.type().getElementType();
    List<Expression> arguments = Relation.SINGLE_ROW.resolveAll(call.arguments());
    ExpressionBuilder builder = context.getBuilder();
    return new LogicalPlan.GenerateSeries(
        builder.cast(arguments.get(0), type),
        arguments.get(1),
        arguments.size() == 3
            ? arguments.get(2)
            : builder.cast(Constant.of(1L, SqlType.INT4), type));
  }

  private Relation addWindow(
      Relation input, WindowKeys keys, List<WindowCall> calls, List<ColumnReference> results) {
    List<Expression> values = new ArrayList<>(input.columns());
    List<ColumnReference> columns = new ArrayList<>(input.columns());
    List<SortKey> sortKeys = new ArrayList<>();
    for (QueryBlock.OrderKey key : keys.listSortKeys()) {
      if (!values.contains(key.value())) {
        values.add(key.value());
        columns.add(context.createColumn(key.value().type()));
      }
      sortKeys.add(new SortKey(values.indexOf(key.value()), key.descending(), key.nullsFirst()));
    }
    Relation keyed = input.project(values, columns);
    return new Relation(
        new LogicalPlan.Window(
            keyed.plan(),
            sortKeys,
            keys.partitionBy().size(),
            calls.stream().map(call -> call.mapExpressions(keyed::resolve)).toList()),
        Relation.concatenate(columns, results),
        keyed.operatorCount() + 1);
  }
}
