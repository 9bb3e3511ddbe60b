package dev.muro.sql.binder.query;

import dev.muro.sql.binder.BindContext;
import dev.muro.sql.binder.expression.EvaluationGuard;
import dev.muro.sql.plan.JoinType;
import dev.muro.sql.plan.LogicalPlan;
import dev.muro.sql.plan.LogicalPlans;
import dev.muro.sql.plan.SortKey;
import dev.muro.types.SqlType;
import dev.muro.types.expr.ComparisonOperator;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expression.ColumnReference;
import dev.muro.types.expr.Expression.Constant;
import dev.muro.types.expr.ExpressionBuilder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Turns the clauses of a query block into operators, in SQL's order of evaluation. */
public final class BlockPlanner {
  private final BindContext context;

  public BlockPlanner(BindContext context) {
    this.context = context;
  }

  /** Returns the relation whose columns are the outputs of {@code block}. */
  public Relation planBlock(QueryBlock block) {
    return planBlock(block, List.of());
  }

  /**
   * As above. The {@code rechecks} of a locking block filter its rows between ORDER BY and LIMIT.
   */
  public Relation planBlock(QueryBlock block, List<Expression> rechecks) {
    Relation rows =
        planClauses(
            context.getSubqueryJoins().areAllowed() ? block : sortByIndexFirst(block), rechecks);
    context.getColumnSources().addProjection(block.getOutputValues(), rows.columns());
    return rows;
  }

  /** Moves an ORDER BY that an index can serve before the subqueries, which a limit then stops. */
  private QueryBlock sortByIndexFirst(QueryBlock block) {
    QueryBlock.Ordering ordering = block.ordering();
    List<SortKey> keys =
        ordering.keys().stream()
            .map(
                key ->
                    new SortKey(
                        block.from().columns().indexOf(key.value()),
                        key.descending(),
                        key.nullsFirst()))
            .toList();
    if (keys.isEmpty()
        || keys.stream().anyMatch(key -> key.columnIndex() < 0)
        || !LogicalPlans.leadsIndex(block.from().plan(), keys.getFirst().columnIndex())
        || block.grouping() != null
        || block.distinct()
        || !ordering.distinctOn().isEmpty()
        || !context.collectRowSetValues(block.getOutputValues()).isEmpty()) {
      return block;
    }
    Map<Boolean, List<Expression>> conjuncts =
        block.where().stream().collect(Collectors.partitioningBy(context::hasDeferredValue));
    return new QueryBlock(
        block.firstColumnId(),
        sortRows(filter(block.from(), conjuncts.getOrDefault(false, List.of())), keys),
        conjuncts.getOrDefault(true, List.of()),
        null,
        block.outputs(),
        false,
        new QueryBlock.Ordering(List.of(), List.of(), ordering.limit(), ordering.offset()));
  }

  private Relation planClauses(QueryBlock block, List<Expression> rechecks) {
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
    if (!rechecks.isEmpty()) {
      return projectAfterOrdering(relation, values, sortKeys, distinctIndexes, block, rechecks);
    }
    if (!block.distinct()
        && distinctIndexes.length == 0
        && (!sortKeys.isEmpty() || ordering.limitsRows())
        && (hasSideEffects(values)
            || (ordering.limitsRows()
                && (EvaluationGuard.mayFailWithSubqueries(context, values)
                    || (values.stream().anyMatch(context::hasDeferredValue)
                        && context.getSubqueryJoins().chooseNestedForm()))))) {
      return projectAfterOrdering(relation, values, sortKeys, distinctIndexes, block, List.of());
    }
    if (distinctIndexes.length > 0
        && !sortKeys.isEmpty()
        && (hasSideEffects(values)
            || !new RowSetPlanner(context).findMissingSets(relation, values).isEmpty())) {
      return projectAfterOrdering(relation, values, sortKeys, distinctIndexes, block, List.of());
    }
    relation = project(relation, values);
    if (block.distinct()) {
      values.forEach(context.getBuilder()::requireComparable);
      relation = relation.removeDuplicates();
    }
    if (distinctIndexes.length > 0) {
      relation = keepFirstRows(relation, distinctIndexes, sortKeys);
    }
    relation = sortRows(relation, sortKeys);
    List<ColumnReference> outputs = relation.columns().subList(0, block.outputs().size());
    if (ordering.limitsRows()) {
      relation = supplyDeferredValues(limitRows(relation, ordering), ordering.listRowCounts());
    }
    return relation.project(outputs, outputs);
  }

  /**
   * Computes the {@code values} that are not sort keys last, so that their side effects follow the
   * order of {@code block}, and no row beyond its limit can fail.
   */
  private Relation projectAfterOrdering(
      Relation input,
      List<Expression> values,
      List<SortKey> sortKeys,
      int[] distinctIndexes,
      QueryBlock block,
      List<Expression> rechecks) {
    List<Integer> keyIndexes =
        Stream.concat(
                sortKeys.stream().map(SortKey::columnIndex), Arrays.stream(distinctIndexes).boxed())
            .distinct()
            .toList();
    List<Expression> keyValues = keyIndexes.stream().map(values::get).toList();
    RowSetPlanner sets = new RowSetPlanner(context);
    // As in PostgreSQL, DISTINCT ON precedes the set-returning functions unless a key has one.
    boolean postponesSets =
        distinctIndexes.length > 0 && sets.findMissingSets(input, keyValues).isEmpty();
    Relation rows =
        addDeferredValues(
            postponesSets ? sets.addWindows(input, values) : sets.addValues(input, values),
            // A later join would read, and so recheck, all rows at the first fetch.
            (rechecks.isEmpty() || block.ordering().limitsRows() || hasSideEffects(values))
                ? keyValues
                : values);
    int inputWidth = rows.columns().size();
    List<Expression> outputs = new ArrayList<>(values);
    for (int index : keyIndexes) {
      rows = rows.append(values.get(index), context.createColumn(values.get(index).type()));
      outputs.set(index, rows.columns().getLast());
    }
    IntUnaryOperator findColumn = index -> inputWidth + keyIndexes.indexOf(index);
    List<SortKey> keys =
        sortKeys.stream()
            .map(
                key ->
                    new SortKey(
                        findColumn.applyAsInt(key.columnIndex()),
                        key.descending(),
                        key.nullsFirst()))
            .toList();
    if (distinctIndexes.length > 0) {
      rows = keepFirstRows(rows, Arrays.stream(distinctIndexes).map(findColumn).toArray(), keys);
    }
    List<Expression> results = outputs.subList(0, block.outputs().size());
    QueryBlock.Ordering ordering = block.ordering();
    // PostgreSQL also evaluates the select list for the rows that OFFSET skips.
    boolean skipsLast = ordering.offset() != null && hasSideEffects(results);
    rows = sortRows(sets.addValues(rows, values), keys);
    if (!rechecks.isEmpty() && rows.columns().containsAll(BindContext.collectColumns(results))) {
      return recheckAfterProjection(rows, results, rechecks, ordering);
    }
    rows = rows.filter(rechecks);
    if (ordering.limitsRows()) {
      rows = limitRows(rows, skipsLast ? includeSkippedRows(ordering) : ordering);
    }
    if (!rechecks.isEmpty()) {
      SubqueryPlanner subqueries = new SubqueryPlanner(context, rows);
      subqueries.requireRunPerRow();
      subqueries.addDeferredValues(results);
      rows = subqueries.getRelation();
    }
    Relation extended = addDeferredValues(rows, results);
    if (!extended.columns().equals(rows.columns())) {
      // The joins of subqueries keep no order.
      rows = sortRows(extended, keys);
    }
    rows = project(rows, results);
    return supplyDeferredValues(
        skipsLast
            ? limitRows(
                rows, new QueryBlock.Ordering(List.of(), List.of(), null, ordering.offset()))
            : rows,
        ordering.listRowCounts());
  }

  /** As in PostgreSQL, the select list also runs for a row that its recheck then rejects. */
  private Relation recheckAfterProjection(
      Relation input,
      List<Expression> results,
      List<Expression> rechecks,
      QueryBlock.Ordering ordering) {
    List<ColumnReference> outputs = context.createColumnsFor(results);
    Relation rows =
        input
            .project(
                Relation.concatenate(results, input.columns()),
                Relation.concatenate(outputs, input.columns()))
            .filter(rechecks);
    return (ordering.limitsRows()
            ? supplyDeferredValues(limitRows(rows, ordering), ordering.listRowCounts())
            : rows)
        .project(outputs, outputs);
  }

  private boolean hasSideEffects(List<Expression> values) {
    return context.hasStatePerEvaluation(values);
  }

  private static Relation sortRows(Relation input, List<SortKey> keys) {
    return keys.isEmpty() ? input : input.wrap(new LogicalPlan.Sort(input.plan(), keys));
  }

  /** Returns a limit of LIMIT plus OFFSET. A LIMIT of 0 stays, and so does an invalid one. */
  private QueryBlock.Ordering includeSkippedRows(QueryBlock.Ordering ordering) {
    if (ordering.limit() == null || ordering.offset() == null) {
      return QueryBlock.Ordering.NONE;
    }
    ExpressionBuilder builder = context.getBuilder();
    Expression maxCount = Constant.of(Long.MAX_VALUE / 2, SqlType.INT8);
    List<Expression> counts =
        Stream.of(
                builder.buildFunction("coalesce", List.of(ordering.limit(), maxCount)),
                ordering.offset())
            .map(
                count ->
                    builder.buildFunction(
                        "greatest", List.of(count, Constant.of(0L, SqlType.INT8))))
            .map(count -> builder.buildFunction("least", List.of(count, maxCount)))
            .toList();
    Expression readsNoRow =
        builder.buildComparison(
            ComparisonOperator.LESS_OR_EQUAL, ordering.limit(), Constant.of(0L, SqlType.INT8));
    return new QueryBlock.Ordering(
        List.of(),
        List.of(),
        builder.buildCase(
            List.of(readsNoRow), List.of(ordering.limit()), builder.buildOperator("+", counts)),
        null);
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

  private static Relation limitRows(Relation input, QueryBlock.Ordering ordering) {
    return input.wrap(
        new LogicalPlan.Limit(
            input.plan(),
            ordering.limit() == null ? null : Relation.SINGLE_ROW.resolve(ordering.limit()),
            ordering.offset() == null ? null : Relation.SINGLE_ROW.resolve(ordering.offset())));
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

  public Relation filter(Relation input, List<Expression> conjuncts) {
    return new FilterPlanner(context).applyConjuncts(input, conjuncts);
  }

  Relation aggregate(Relation input, QueryBlock.Grouping grouping) {
    for (int index = 0; index < grouping.keys().size(); index++) {
      SqlType type = grouping.keys().get(index).type();
      if (!type.streamNestedTypes().allMatch(nested -> nested.kind().isComparable())) {
        return aggregateByText(input, grouping, index);
      }
    }
    Relation rows = addDeferredValues(input, grouping.getInputs());
    if (grouping.sets() != null) {
      return new GroupingSetPlanner(context, grouping, grouping.sets()).aggregate(rows);
    }
    return rows.aggregate(
        grouping.keys(),
        grouping.calls(),
        Relation.concatenate(grouping.keyColumns(), grouping.callColumns()));
  }

  /** Groups by the text of a key without equality, which depends on a grouped primary key. */
  private Relation aggregateByText(Relation input, QueryBlock.Grouping grouping, int keyIndex) {
    List<Expression> keys = new ArrayList<>(grouping.keys());
    keys.set(keyIndex, new Expression.Cast(keys.get(keyIndex), SqlType.TEXT, true));
    List<ColumnReference> keyColumns = new ArrayList<>(grouping.keyColumns());
    ColumnReference original = keyColumns.set(keyIndex, context.createColumn(SqlType.TEXT));
    return aggregate(
            input,
            new QueryBlock.Grouping(
                keys,
                keyColumns,
                grouping.calls(),
                grouping.callColumns(),
                grouping.having(),
                grouping.sets()))
        .append(new Expression.Cast(keyColumns.get(keyIndex), original.type(), true), original);
  }

  public Relation project(Relation input, List<Expression> values) {
    return addDeferredValues(input, values).project(values, context.createColumnsFor(values));
  }

  /** Returns {@code input} with a column appended for each deferred value in {@code values}. */
  public Relation addDeferredValues(Relation input, List<Expression> values) {
    SubqueryPlanner subqueries =
        new SubqueryPlanner(context, new RowSetPlanner(context).addValues(input, values));
    subqueries.addDeferredValues(values);
    return subqueries.getRelation();
  }
}
