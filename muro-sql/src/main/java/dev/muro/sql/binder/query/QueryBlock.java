package dev.muro.sql.binder.query;

import dev.muro.sql.binder.BindContext;
import dev.muro.sql.binder.NamedValue;
import dev.muro.types.aggregate.AggregateCall;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expression.ColumnReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A query whose clauses are bound but not yet plan operators, so that a correlated subquery can
 * still be rewritten.
 *
 * @param firstColumnId ids below this belong to enclosing queries
 * @param where conjuncts over the columns of {@code from}
 * @param outputs the select list; a literal or parameter may still have the type unknown
 */
public record QueryBlock(
    int firstColumnId,
    Relation from,
    List<Expression> where,
    @Nullable Grouping grouping,
    List<NamedValue> outputs,
    boolean distinct,
    Ordering ordering) {

  /**
   * GROUP BY, aggregates and HAVING.
   *
   * @param keyColumns the id of each of {@code keys} after grouping
   * @param callColumns the id of each of {@code calls}
   * @param sets null for a plain GROUP BY
   */
  record Grouping(
      List<Expression> keys,
      List<ColumnReference> keyColumns,
      List<AggregateCall> calls,
      List<ColumnReference> callColumns,
      List<Expression> having,
      @Nullable GroupingSets sets) {

    Grouping addKeys(List<Expression> moreKeys, List<ColumnReference> moreKeyColumns) {
      return new Grouping(
          Relation.concatenate(keys, moreKeys),
          Relation.concatenate(keyColumns, moreKeyColumns),
          calls,
          callColumns,
          having,
          sets);
    }

    /** Returns the expressions that are evaluated before grouping. */
    List<Expression> getInputs() {
      List<Expression> inputs = new ArrayList<>(keys);
      calls.forEach(call -> inputs.addAll(call.listExpressions()));
      return inputs;
    }
  }

  /**
   * The grouping sets of a block.
   *
   * @param keyIndexes the keys of each set
   * @param numberColumn the id of the one-based number of a group's set
   */
  record GroupingSets(List<Set<Integer>> keyIndexes, ColumnReference numberColumn) {}

  /** ORDER BY, DISTINCT ON, LIMIT and OFFSET. */
  record Ordering(
      List<OrderKey> keys,
      List<Expression> distinctOn,
      @Nullable Expression limit,
      @Nullable Expression offset) {
    static final Ordering NONE = new Ordering(List.of(), List.of(), null, null);

    List<Expression> listRowCounts() {
      return Stream.concat(Stream.ofNullable(offset), Stream.ofNullable(limit)).toList();
    }

    boolean limitsRows() {
      return limit != null || offset != null;
    }
  }

  /** One key of ORDER BY. */
  public record OrderKey(Expression value, boolean descending, boolean nullsFirst) {
    OrderKey mapValue(UnaryOperator<Expression> mapper) {
      return new OrderKey(mapper.apply(value), descending, nullsFirst);
    }
  }

  List<Expression> getOutputValues() {
    return outputs.stream().map(NamedValue::value).toList();
  }

  public List<String> getOutputNames() {
    return outputs.stream().map(NamedValue::name).toList();
  }

  /** Returns whether this aggregates without GROUP BY, and so has a row for empty input too. */
  public boolean isGlobalAggregate() {
    return grouping != null && grouping.keys().isEmpty() && grouping.sets() == null;
  }

  /** Returns the expressions of every clause but FROM and WHERE. */
  public List<Expression> getExpressionsAfterWhere() {
    List<Expression> expressions = new ArrayList<>(getOutputValues());
    if (grouping != null) {
      expressions.addAll(grouping.getInputs());
      expressions.addAll(grouping.having());
    }
    ordering.keys().forEach(key -> expressions.add(key.value()));
    expressions.addAll(ordering.distinctOn());
    expressions.addAll(ordering.listRowCounts());
    return expressions;
  }

  /** Returns whether WHERE is followed by nothing but a projection and a sort. */
  public boolean isPlainSelection(BindContext context) {
    return grouping == null && !distinct && !dependsOnOtherRows(context);
  }

  /** Returns whether it has a clause whose result changes if rows for other outer rows join in. */
  boolean dependsOnOtherRows(BindContext context) {
    return ordering.limitsRows()
        || !ordering.distinctOn().isEmpty()
        || (grouping != null && grouping.sets() != null)
        || !context.collectRowSetValues(getExpressionsAfterWhere()).isEmpty();
  }

  public QueryBlock withFirstColumnId(int id) {
    return new QueryBlock(id, from, where, grouping, outputs, distinct, ordering);
  }

  QueryBlock withOutputs(List<NamedValue> newOutputs) {
    return new QueryBlock(firstColumnId, from, where, grouping, newOutputs, distinct, ordering);
  }

  QueryBlock withOrdering(Ordering newOrdering) {
    return new QueryBlock(firstColumnId, from, where, grouping, outputs, distinct, newOrdering);
  }
}
