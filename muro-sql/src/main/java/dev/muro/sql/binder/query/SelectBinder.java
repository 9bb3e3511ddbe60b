package dev.muro.sql.binder.query;

import static java.util.Objects.requireNonNull;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.SqlErrors;
import dev.muro.sql.ast.Expr;
import dev.muro.sql.ast.Query;
import dev.muro.sql.ast.SelectItem;
import dev.muro.sql.binder.BindContext;
import dev.muro.sql.binder.NamedValue;
import dev.muro.sql.binder.Scope;
import dev.muro.sql.binder.expression.ExpressionBinder;
import dev.muro.sql.binder.expression.ValueEquivalence;
import dev.muro.sql.binder.query.QueryBlock.OrderKey;
import dev.muro.sql.binder.query.QueryBlock.Ordering;
import dev.muro.types.SqlType;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Binds the clauses of one SELECT block. */
public final class SelectBinder {
  private static final int MAX_OUTPUT_COLUMN_COUNT = 1664;

  private final BindContext context;

  public SelectBinder(BindContext context) {
    this.context = context;
  }

  /** Binds {@code select} with the ORDER BY, LIMIT and locking clauses of {@code query}. */
  QueryBlock bindSelect(Query.SelectBlock select, Query query, Scope outer) {
    int firstColumnId = context.getNextColumnId();

    FromBinder.Source from =
        new FromBinder(context, outer, query.locking()).bindFromList(select.from());
    Scope scope = from.scope();

    GroupingBinder groups = new GroupingBinder(context, from.relation());
    ExpressionBinder values =
        new ExpressionBinder(
            context, scope, "SELECT", groups, new WindowBinder(context, select.windows()));
    List<NamedValue> outputs =
        separateNamedKeys(bindItems(select.items(), scope, values), select, scope);
    // The clauses are bound in PostgreSQL's order, since a parameter's first use decides its type.
    List<Expression> where =
        new ExpressionBinder(context, scope, "WHERE").bindConjuncts(select.where());
    List<Expression> having =
        new ExpressionBinder(context, scope, "HAVING", groups, null).bindConjuncts(select.having());
    groups.shareVolatileCalls();
    List<OrderKey> orderKeys = bindOrderKeys(query, outputs, values);
    List<Expression> distinctOn = bindDistinctKeys(select.distinctOn(), outputs, values);
    if (!select.groupingSets().isEmpty()) {
      List<List<Expression>> sets = bindGroupingSets(select.groupingSets(), outputs, scope);
      groups.addSets(sets, select.hasDistinctSets());
    }
    QueryBlock.Grouping grouping = null;
    if (!groups.isEmpty() || select.having() != null) {
      outputs =
          outputs.stream()
              .map(output -> new NamedValue(output.name(), groups.rewrite(output.value())))
              .toList();
      orderKeys = orderKeys.stream().map(key -> key.mapValue(groups::rewrite)).toList();
      distinctOn = distinctOn.stream().map(groups::rewrite).toList();
      grouping = groups.build(having);
      context.editViewDefinition(
          definition -> definition.addGroupingKeys(select, groups.listDependentColumns()));
    }
    List<Expression> sharedValues =
        new ArrayList<>(outputs.stream().map(NamedValue::value).toList());
    orderKeys =
        orderKeys.stream()
            .map(key -> key.mapValue(value -> shareValue(value, sharedValues)))
            .toList();
    distinctOn = distinctOn.stream().map(key -> shareValue(key, sharedValues)).toList();
    if (query.locking() != null
        && (grouping != null
            || select.distinct()
            || !distinctOn.isEmpty()
            || !context
                .collectRowSetValues(outputs.stream().map(NamedValue::value).toList())
                .isEmpty())) {
      throw SqlErrors.createUnsupported(
          "FOR UPDATE or FOR SHARE with DISTINCT, aggregation, window or set-returning functions");
    }
    if (select.distinct()) {
      requireKeysInOutputs(orderKeys, outputs);
    }
    Ordering ordering = bindOrdering(orderKeys, distinctOn, query, outer);
    return context
        .getLockedRows()
        .applyLockCalls(
            new QueryBlock(
                firstColumnId,
                from.relation(),
                where,
                grouping,
                outputs,
                select.distinct(),
                ordering),
            new BlockPlanner(context));
  }

  /**
   * Makes equal outputs differ if the grouping sets name each, since they are then separate keys.
   */
  private static List<NamedValue> separateNamedKeys(
      List<NamedValue> outputs, Query.SelectBlock select, Scope scope) {
    if (select.groupingSets().size() < 2) {
      return outputs;
    }
    Set<Expr> keys = new HashSet<>();
    select.groupingSets().forEach(keys::addAll);
    Set<Expression> inputKeys = new HashSet<>();
    Set<String> names = new HashSet<>();
    for (Expr key : keys) {
      if (key instanceof Expr.Column column
          && isInputColumn(key, scope)
          && scope.hasColumn(column.table(), column.name())) {
        inputKeys.add(scope.resolveColumn(column));
      } else if (key instanceof Expr.Column column && column.table() == null) {
        names.add(column.name());
      }
    }
    Map<Expression, Integer> keyCounts = new HashMap<>();
    List<NamedValue> separated = new ArrayList<>();
    for (NamedValue output : outputs) {
      Expression value = output.value();
      boolean isKey =
          inputKeys.remove(value)
              || names.contains(output.name())
              || keys.contains(new Expr.NumberLiteral(Integer.toString(separated.size() + 1)));
      int count =
          isKey && !Expressions.isVolatile(value) && !Expressions.isRowIndependent(value)
              ? keyCounts.merge(value, 1, Integer::sum)
              : 1;
      separated.add(
          count == 1
              ? output
              : new NamedValue(output.name(), createDistinctCopy(value, count - 1)));
    }
    return separated;
  }

  /**
   * Returns an expression with the result of {@code value}, which differs for each {@code number}.
   */
  private static Expression createDistinctCopy(Expression value, int number) {
    return new Expression.Coalesce(
        Relation.concatenate(
            List.of(value),
            Collections.nCopies(number, Expression.Constant.of(null, value.type()))),
        value.type());
  }

  private static boolean isInputColumn(Expr key, Scope scope) {
    return key instanceof Expr.Column column
        && scope.columns().stream().anyMatch(input -> input.name().equals(column.name()));
  }

  private List<List<Expression>> bindGroupingSets(
      List<List<Expr>> sets, List<NamedValue> outputs, Scope scope) {
    Map<Expr, Expression> keys = new HashMap<>();
    List<Expression> sharedValues =
        new ArrayList<>(outputs.stream().map(NamedValue::value).toList());
    // The text of a view is adapted only where it is bound, so each occurrence of a key is.
    IdentityHashMap<Expr, Expression> occurrences = new IdentityHashMap<>();
    Function<Expr, Expression> binder =
        key ->
            keys.merge(key, bindGroupKey(key, outputs, sharedValues, scope), (first, _) -> first);
    return sets.stream()
        .map(set -> set.stream().map(key -> occurrences.computeIfAbsent(key, binder)).toList())
        .toList();
  }

  /** Binds a select list or RETURNING list. */
  public List<NamedValue> bindItems(List<SelectItem> items, Scope scope, ExpressionBinder values) {
    List<NamedValue> outputs = new ArrayList<>();
    for (SelectItem item : items) {
      switch (item) {
        case SelectItem.Star star -> {
          if (star.table() == null && scope.tables().isEmpty()) {
            throw SqlErrors.createSyntaxError("SELECT * with no tables specified is not valid");
          }
          List<NamedValue> expanded =
              star.table() == null
                  ? scope.columns()
                  : requireNonNull(
                      values.createCompositeBinder().expandStar(new Expr.WholeRow(star.table())));
          expanded.forEach(column -> column.useListener().run());
          context.editViewDefinition(definition -> definition.recordStar(star, expanded, context));
          outputs.addAll(expanded);
        }
        case SelectItem.Value(Expr.Field field, var _) when field.name().equals("*") ->
            outputs.addAll(requireNonNull(values.createCompositeBinder().expandStar(field, true)));
        case SelectItem.Value value -> {
          Expression bound = values.bind(value.expression());
          String name =
              value.alias() != null
                  ? value.alias()
                  : ColumnNames.deriveName(context, value.expression(), bound);
          outputs.add(new NamedValue(name, bound));
          context.editViewDefinition(definition -> definition.recordOutput(value, name));
        }
      }
      if (outputs.size() > MAX_OUTPUT_COLUMN_COUNT) {
        throw new MuroException(
            SqlState.TOO_MANY_COLUMNS,
            "target lists can have at most " + MAX_OUTPUT_COLUMN_COUNT + " entries");
      }
    }
    return List.copyOf(outputs);
  }

  /** A name in ORDER BY means an output column first, and an input column otherwise. */
  List<OrderKey> bindOrderKeys(Query query, List<NamedValue> outputs, ExpressionBinder values) {
    List<OrderKey> keys = new ArrayList<>();
    for (Query.OrderItem item : query.orderBy()) {
      Expression value = bindSortValue(item.expression(), outputs, values, "ORDER BY");
      keys.add(new OrderKey(value, item.descending(), item.nullsFirst()));
    }
    return keys;
  }

  private List<Expression> bindDistinctKeys(
      List<Expr> keys, List<NamedValue> outputs, ExpressionBinder values) {
    return keys.stream().map(key -> bindSortValue(key, outputs, values, "DISTINCT ON")).toList();
  }

  private Expression bindSortValue(
      Expr key, List<NamedValue> outputs, ExpressionBinder values, String clauseName) {
    Expression output = findOutput(key, outputs, clauseName);
    return output != null ? output : matchOutput(values.bind(key), outputs);
  }

  /** Returns the first of {@code outputs} that equals {@code key}, or else {@code key}. */
  private static Expression matchOutput(Expression key, List<NamedValue> outputs) {
    return outputs.stream().map(NamedValue::value).filter(key::equals).findFirst().orElse(key);
  }

  /**
   * Returns the one of {@code values} that {@code key} repeats, or else adds {@code key} to them.
   */
  @SuppressWarnings("ReferenceEquality") // Equal select items can be different keys.
  private Expression shareValue(Expression key, List<Expression> values) {
    boolean isDeferred = context.hasDeferredValue(key);
    if (isDeferred ? values.contains(key) : values.stream().anyMatch(value -> value == key)) {
      return key;
    }
    int index = isDeferred ? ValueEquivalence.findIndex(context, values, key) : values.indexOf(key);
    if (index >= 0) {
      return values.get(index);
    }
    values.add(key);
    return key;
  }

  Ordering bindOrdering(
      List<OrderKey> keys, List<Expression> distinctOn, Query query, Scope outer) {
    List<Expression> leadingKeys =
        keys.stream().map(OrderKey::value).takeWhile(distinctOn::contains).toList();
    if (leadingKeys.size() < keys.size() && !leadingKeys.containsAll(distinctOn)) {
      throw new MuroException(
          SqlState.INVALID_COLUMN_REFERENCE,
          "SELECT DISTINCT ON expressions must match initial ORDER BY expressions");
    }
    return new Ordering(
        keys,
        distinctOn,
        bindRowCount(query.limit(), "LIMIT", outer),
        bindRowCount(query.offset(), "OFFSET", outer));
  }

  private @Nullable Expression bindRowCount(@Nullable Expr count, String clauseName, Scope outer) {
    if (count == null || count instanceof Expr.NullLiteral) {
      return null;
    }
    // A plan repeats the count in its sorts and partial limits.
    Expression value = new ExpressionBinder(context, outer, clauseName).bindOnce(count);
    return context.getBuilder().coerceForAssignment(value, SqlType.INT8, clauseName);
  }

  /**
   * A name in GROUP BY means an input column first, and an output column otherwise. Another key is
   * the first equal one of {@code sharedValues}, to which it is added.
   */
  private Expression bindGroupKey(
      Expr key, List<NamedValue> outputs, List<Expression> sharedValues, Scope scope) {
    Expression output = isInputColumn(key, scope) ? null : findOutput(key, outputs, "GROUP BY");
    if (output != null) {
      return output;
    }
    ExpressionBinder binder =
        new ExpressionBinder(context, scope, "GROUP BY", null, new WindowBinder(context, Map.of()));
    return shareValue(binder.bind(key), sharedValues);
  }

  /** Returns the output that {@code key} selects by position or name, if it does. */
  private @Nullable Expression findOutput(Expr key, List<NamedValue> outputs, String clauseName) {
    if (key instanceof Expr.NumberLiteral(String text) && text.matches("-?[0-9]{1,9}")) {
      int position = Integer.parseInt(text);
      if (position < 1 || position > outputs.size()) {
        throw new MuroException(
            SqlState.INVALID_COLUMN_REFERENCE,
            clauseName + " position " + position + " is not in select list");
      }
      return outputs.get(position - 1).value();
    }
    if (key instanceof Expr.NumberLiteral
        || key instanceof Expr.StringLiteral
        || key instanceof Expr.NullLiteral) {
      throw SqlErrors.createSyntaxError("non-integer constant in " + clauseName);
    }
    if (!(key instanceof Expr.Column column) || column.table() != null) {
      return null;
    }
    List<Expression> matches =
        outputs.stream()
            .filter(output -> output.name().equals(column.name()))
            .map(NamedValue::value)
            .distinct()
            .toList();
    if (IntStream.range(1, matches.size())
        .anyMatch(
            index -> !matches.get(index).equals(createDistinctCopy(matches.getFirst(), index)))) {
      throw new MuroException(
          SqlState.AMBIGUOUS_COLUMN, clauseName + " \"" + column.name() + "\" is ambiguous");
    }
    return matches.isEmpty() ? null : matches.getFirst();
  }

  private static void requireKeysInOutputs(List<OrderKey> keys, List<NamedValue> outputs) {
    for (OrderKey key : keys) {
      if (outputs.stream().noneMatch(output -> output.value().equals(key.value()))) {
        throw new MuroException(
            SqlState.INVALID_COLUMN_REFERENCE,
            "for SELECT DISTINCT, ORDER BY expressions must appear in select list");
      }
    }
  }
}
