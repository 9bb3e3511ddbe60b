package dev.muro.sql.binder;

import dev.muro.sql.plan.JoinType;
import dev.muro.sql.plan.LogicalPlan;
import dev.muro.sql.plan.SortKey;
import dev.muro.types.SqlType;
import dev.muro.types.expr.ComparisonOperator;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expression.ColumnReference;
import dev.muro.types.expr.Expression.Constant;
import dev.muro.types.expr.Expressions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToIntFunction;

/** Turns the clauses of a query block into operators, in SQL's order of evaluation. */
final class BlockPlanner {
  private final BindContext context;

  BlockPlanner(BindContext context) {
    this.context = context;
  }

  /** Returns the relation whose columns are the outputs of {@code block}. */
  Relation planBlock(QueryBlock block) {
    Relation relation = filter(block.from(), block.where());
    QueryBlock.Grouping grouping = block.grouping();
    if (grouping != null) {
      relation = filter(aggregate(relation, grouping), grouping.having());
    }
    List<Expression> values = new ArrayList<>();
    block
        .getOutputValues()
        .forEach(value -> values.add(context.getBuilder().resolveUnknown(value)));
    QueryBlock.Ordering ordering = block.ordering();
    ToIntFunction<Expression> addKey =
        key -> {
          Expression value = context.getBuilder().requireComparable(key);
          if (!values.contains(value)) {
            values.add(value);
          }
          return values.indexOf(value);
        };
    List<SortKey> sortKeys =
        ordering.keys().stream()
            .map(
                key ->
                    new SortKey(addKey.applyAsInt(key.value()), key.descending(), key.nullsFirst()))
            .toList();
    int[] distinctIndexes = ordering.distinctOn().stream().mapToInt(addKey).toArray();
    if (!block.distinct()
        && distinctIndexes.length == 0
        && (!sortKeys.isEmpty() || ordering.limitsRows())
        && values.stream().anyMatch(Expressions::isVolatile)) {
      return projectAfterOrdering(relation, values, sortKeys, block);
    }
    relation = project(relation, values);
    if (block.distinct()) {
      values.forEach(context.getBuilder()::requireComparable);
      relation = relation.removeDuplicates();
    }
    if (distinctIndexes.length > 0) {
      relation = keepFirstRows(relation, distinctIndexes, sortKeys);
    }
    if (!sortKeys.isEmpty()) {
      relation = relation.wrap(new LogicalPlan.Sort(relation.plan(), List.copyOf(sortKeys)));
    }
    List<ColumnReference> outputs = relation.columns().subList(0, block.outputs().size());
    if (ordering.limitsRows()) {
      relation = limitRows(relation, ordering);
    }
    return relation.project(outputs, outputs);
  }

  /**
   * Computes the volatile {@code values} that are not sort keys last, so that their side effects
   * follow the order and the limit of {@code block}.
   */
  private Relation projectAfterOrdering(
      Relation input, List<Expression> values, List<SortKey> sortKeys, QueryBlock block) {
    Relation rows = addDeferredValues(input, values);
    List<Expression> outputs = new ArrayList<>(values);
    List<SortKey> keys = new ArrayList<>();
    for (SortKey key : sortKeys) {
      Expression value = outputs.get(key.columnIndex());
      keys.add(new SortKey(rows.columns().size(), key.descending(), key.nullsFirst()));
      rows = rows.append(value, context.createColumn(value.type()));
      outputs.set(key.columnIndex(), rows.columns().getLast());
    }
    if (!keys.isEmpty()) {
      rows = rows.wrap(new LogicalPlan.Sort(rows.plan(), keys));
    }
    if (block.ordering().limitsRows()) {
      rows = limitRows(rows, block.ordering());
    }
    return project(rows, outputs.subList(0, block.outputs().size()));
  }

  /** Keeps the first row in the order of {@code sortKeys} for each value of the key columns. */
  private Relation keepFirstRows(Relation input, int[] keyIndexes, List<SortKey> sortKeys) {
    WindowKeys keys =
        new WindowKeys(
            Arrays.stream(keyIndexes).<Expression>mapToObj(input.columns()::get).toList(),
            sortKeys.stream()
                .map(
                    key ->
                        new QueryBlock.OrderKey(
                            input.columns().get(key.columnIndex()),
                            key.descending(),
                            key.nullsFirst()))
                .toList());
    Relation numbered = new RowSetPlanner(context).numberRows(input, keys);
    return numbered.filter(
        List.of(
            new Expression.Comparison(
                ComparisonOperator.EQUAL,
                numbered.columns().getLast(),
                Constant.of(1L, SqlType.INT8))));
  }

  private Relation limitRows(Relation input, QueryBlock.Ordering ordering) {
    Relation limited =
        input.wrap(
            new LogicalPlan.Limit(
                input.plan(),
                ordering.limit() == null ? null : Relation.SINGLE_ROW.resolve(ordering.limit()),
                ordering.offset() == null ? null : Relation.SINGLE_ROW.resolve(ordering.offset())));
    return supplyDeferredValues(limited, ordering.listRowCounts());
  }

  /**
   * Computes the subqueries in {@code values}, which {@code relation} reads as outer references.
   */
  Relation supplyDeferredValues(Relation relation, List<Expression> values) {
    return values.stream().noneMatch(context::hasDeferredValue)
        ? relation
        : addDeferredValues(Relation.SINGLE_ROW, values)
            .apply(JoinType.INNER, relation, Constant.TRUE)
            .project(relation.columns(), relation.columns());
  }

  /**
   * Applies {@code conjuncts}; those without subqueries first, so that the joins see fewer rows.
   */
  Relation filter(Relation input, List<Expression> conjuncts) {
    Relation filtered =
        input.filter(
            conjuncts.stream().filter(conjunct -> !context.hasDeferredValue(conjunct)).toList());
    SubqueryPlanner subqueries = new SubqueryPlanner(context, filtered);
    conjuncts.stream().filter(context::hasDeferredValue).forEach(subqueries::applyCondition);
    return subqueries.getRelation();
  }

  Relation aggregate(Relation input, QueryBlock.Grouping grouping) {
    Relation rows = addDeferredValues(input, grouping.getInputs());
    if (grouping.sets() != null) {
      return new GroupingSetPlanner(context, grouping, grouping.sets()).aggregate(rows);
    }
    return rows.aggregate(
        grouping.keys(),
        grouping.calls(),
        Relation.concatenate(grouping.keyColumns(), grouping.callColumns()));
  }

  Relation project(Relation input, List<Expression> values) {
    return addDeferredValues(input, values).project(values, context.createColumnsFor(values));
  }

  /** Returns {@code input} with a column appended for each deferred value in {@code values}. */
  Relation addDeferredValues(Relation input, List<Expression> values) {
    SubqueryPlanner subqueries =
        new SubqueryPlanner(context, new RowSetPlanner(context).addValues(input, values));
    subqueries.addDeferredValues(values);
    return subqueries.getRelation();
  }
}
