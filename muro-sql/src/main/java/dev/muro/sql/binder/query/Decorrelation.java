package dev.muro.sql.binder.query;

import dev.muro.sql.binder.BindContext;
import dev.muro.sql.binder.NamedValue;
import dev.muro.sql.binder.expression.EvaluationGuard;
import dev.muro.sql.binder.expression.ExpressionBinder;
import dev.muro.sql.binder.expression.OuterReferences;
import dev.muro.sql.plan.JoinType;
import dev.muro.sql.plan.LogicalPlan;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import dev.muro.types.expr.ComparisonOperator;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expression.ColumnReference;
import dev.muro.types.expr.Expressions;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A subquery rewritten so that it runs once for all outer rows: it also outputs key columns, and
 * join conditions over those keys select the rows that belong to an outer row.
 *
 * @param from the FROM clause, joined with the outer values if the conditions could not be moved
 * @param where the conjuncts that stay in the subquery
 * @param keys expressions over {@code from}; empty for an uncorrelated subquery
 * @param keyColumns the id of each key in {@code conditions}
 * @param conditions conjuncts over {@code keyColumns} and the outer columns
 */
record Decorrelation(
    Relation from,
    List<Expression> where,
    List<Expression> keys,
    List<ColumnReference> keyColumns,
    List<Expression> conditions) {

  /** Returns whether {@code query} is correlated in a way that no join can express. */
  static boolean isImpossible(BindContext context, QueryBlock query) {
    return !OuterReferences.collectUnbound(query.from().plan()).isEmpty()
        || ((query.dependsOnOtherRows(context)
                || context.hasStatePerEvaluation(query)
                || !context.getSubqueryJoins().areAllowed())
            && !context.collectOuterColumns(query).isEmpty());
  }

  /**
   * Decorrelates {@code query}.
   *
   * @param outer supplies a repeatable relation that has the outer columns of {@code query}
   * @param groupsByKeys whether the caller needs each outer row to match at most one key
   */
  static Decorrelation create(
      BindContext context, QueryBlock query, Supplier<Relation> outer, boolean groupsByKeys) {
    List<ColumnReference> outerColumns = context.collectOuterColumns(query);
    if (outerColumns.isEmpty()) {
      return new Decorrelation(query.from(), query.where(), List.of(), List.of(), List.of());
    }

    boolean needsEqualities = groupsByKeys || query.grouping() != null || query.distinct();
    Decorrelation moved = moveConditions(context, query, outerColumns, needsEqualities);
    return moved != null ? moved : joinOuterValues(context, query, outer.get(), outerColumns);
  }

  /** Moves the correlated conjuncts into the join, or returns null if that is not equivalent. */
  private static @Nullable Decorrelation moveConditions(
      BindContext context,
      QueryBlock query,
      List<ColumnReference> outerColumns,
      boolean needsEqualities) {
    Predicate<Expression> isCorrelated =
        value ->
            context.collectInputColumns(List.of(value)).stream().anyMatch(outerColumns::contains);
    Predicate<Expression> isOuterOnly =
        value -> outerColumns.containsAll(BindContext.collectColumns(List.of(value)));
    if (query.getExpressionsAfterWhere().stream().anyMatch(isCorrelated)) {
      return null;
    }
    List<Expression> where = new ArrayList<>();
    List<Expression> keys = new ArrayList<>();
    List<ColumnReference> keyColumns = new ArrayList<>();
    List<Expression> conditions = new ArrayList<>();
    UnaryOperator<Expression> replaceInnerValue =
        value -> {
          if (isOuterOnly.test(value)) {
            return value;
          }
          keys.add(value);
          keyColumns.add(context.createColumn(value.type()));
          return keyColumns.getLast();
        };
    for (Expression conjunct : query.where()) {
      if (!isCorrelated.test(conjunct)) {
        where.add(conjunct);
      } else if (context.hasDeferredValue(conjunct)) {
        return null;
      } else if (conjunct instanceof Expression.Comparison comparison
          && comparison.operator() == ComparisonOperator.EQUAL
          && Expressions.getChildren(conjunct).stream()
              .allMatch(isOuterOnly.or(isCorrelated.negate()))) {
        conditions.add(Expressions.mapChildren(conjunct, replaceInnerValue));
      } else if (!needsEqualities || isOuterOnly.test(conjunct)) {
        conditions.add(Expressions.replaceColumns(conjunct, replaceInnerValue::apply));
      } else {
        return null;
      }
    }
    return new Decorrelation(query.from(), where, keys, keyColumns, conditions);
  }

  /**
   * The general method: joins the subquery's FROM clause with the distinct outer values, under
   * their own ids, so that every clause can refer to them. It evaluates the outer relation twice.
   */
  private static Decorrelation joinOuterValues(
      BindContext context, QueryBlock query, Relation outer, List<ColumnReference> outerColumns) {
    // The subquery can tell equal values such as 1.0 and 1.00 apart, so their text is a key too.
    List<Expression> keys = new ArrayList<>(outerColumns);
    List<ColumnReference> groupColumns = new ArrayList<>(outerColumns);
    for (ColumnReference column : outerColumns) {
      if (!column.type().hasOneFormPerValue() && column.type().kind() != TypeKind.RECORD) {
        // A cast would remove the padding.
        keys.add(
            column.type().kind() == TypeKind.CHAR
                ? context.getBuilder().buildFunction("bpcharout", List.of(column))
                : context.getBuilder().cast(column, SqlType.TEXT));
        groupColumns.add(context.createColumn(SqlType.TEXT));
      }
    }
    Relation outerValues = outer.aggregate(keys, List.of(), groupColumns);
    List<ColumnReference> keyColumns = context.createColumnsFor(keys);
    List<Expression> conditions = new ArrayList<>();
    for (int i = 0; i < keyColumns.size(); i++) {
      if (!keys.get(i).type().streamNestedTypes().allMatch(Decorrelation::hasEquality)) {
        // The type has no equality operator, and its text is another key.
        continue;
      }
      conditions.add(
          ExpressionBinder.buildNullSafeEquality(
              context.getBuilder(), keys.get(i), keyColumns.get(i)));
    }
    return new Decorrelation(
        query.from().crossJoin(outerValues),
        query.where(),
        List.copyOf(groupColumns),
        keyColumns,
        conditions);
  }

  private static boolean hasEquality(SqlType type) {
    return (type.kind().isArray() ? type.kind().getElementKind() : type.kind()) != TypeKind.JSON;
  }

  /** Replaces the operands of the join's comparisons, other than the keys. */
  Decorrelation mapOuterOperands(UnaryOperator<Expression> mapper) {
    List<Expression> mapped =
        conditions.stream()
            .map(
                condition ->
                    condition instanceof Expression.Comparison
                        ? Expressions.mapChildren(condition, mapper)
                        : condition)
            .toList();
    return new Decorrelation(from, where, keys, keyColumns, mapped);
  }

  /**
   * Keeps only the rows that belong to a row of {@code outer}, so that an expression of the
   * subquery cannot fail on a row that no outer row selects. It evaluates {@code outer} a second
   * time. With {@code delaysConjuncts}, that also covers the conjuncts of WHERE.
   */
  Decorrelation restrictTo(BindContext context, Relation outer, boolean delaysConjuncts) {
    if (outer.columns().stream().anyMatch(from.columns()::contains)) {
      // Already joined with the outer values.
      return this;
    }
    Expression condition = Expressions.combineConjuncts(getConditionsOver(keys));
    Relation rows = from.join(JoinType.SEMI, outer, condition);
    List<Expression> partial =
        where.stream()
            .filter(
                conjunct ->
                    !context.hasDeferredValue(conjunct)
                        && EvaluationGuard.mayFailForSomeRows(context, conjunct))
            .toList();
    // Such a conjunct stays a filter if it can be the condition of a join or of an index.
    boolean isPlainTable =
        from.plan() instanceof LogicalPlan.Scan scan
            && scan.table().indexes().stream()
                .allMatch(index -> index.expressions().isEmpty() && index.predicate() == null);
    if (!delaysConjuncts || partial.isEmpty() || keys.isEmpty() || !isPlainTable) {
      return new Decorrelation(rows, where, keys, keyColumns, conditions);
    }
    // The planner would move a filter below the semijoin, but leaves a computed column above it.
    ColumnReference matches = context.createColumn(SqlType.BOOLEAN);
    List<Expression> remaining = new ArrayList<>(where);
    remaining.removeAll(partial);
    remaining.add(matches);
    return new Decorrelation(
        rows.append(Expressions.combineConjuncts(partial), matches),
        remaining,
        keys,
        keyColumns,
        conditions);
  }

  /** Returns {@code query} without outer references, with the keys after its outputs. */
  QueryBlock rewrite(BindContext context, QueryBlock query) {
    QueryBlock.Grouping grouping = query.grouping();
    List<? extends Expression> keyValues = keys;
    if (grouping != null) {
      // A plain column keeps its id, so that HAVING and the select list can use outer values.
      List<ColumnReference> groupedKeys =
          keys.stream()
              .map(
                  key ->
                      key instanceof ColumnReference column
                          ? column
                          : context.createColumn(key.type()))
              .toList();
      grouping = grouping.addKeys(keys, groupedKeys);
      keyValues = groupedKeys;
    }
    List<NamedValue> outputs = new ArrayList<>(query.outputs());
    keyValues.forEach(key -> outputs.add(new NamedValue("", key)));
    return new QueryBlock(
        query.firstColumnId(), from, where, grouping, outputs, query.distinct(), query.ordering());
  }

  /** Returns the join conditions for a relation that has the keys under the ids {@code columns}. */
  List<Expression> getConditionsOver(List<? extends Expression> columns) {
    return conditions.stream()
        .map(
            condition ->
                Expressions.replaceColumns(
                    condition,
                    column ->
                        keyColumns.contains(column)
                            ? columns.get(keyColumns.indexOf(column))
                            : column))
        .toList();
  }
}
