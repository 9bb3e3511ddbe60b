package dev.muro.sql.binder.query;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.SqlErrors;
import dev.muro.sql.binder.BindContext;
import dev.muro.sql.binder.ddl.ViewColumnUsage;
import dev.muro.sql.binder.expression.DeferredValue;
import dev.muro.sql.binder.expression.ValueEquivalence;
import dev.muro.types.SqlArray;
import dev.muro.types.SqlType;
import dev.muro.types.aggregate.AggregateCall;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expression.ColumnReference;
import dev.muro.types.expr.Expression.Constant;
import dev.muro.types.expr.Expressions;
import dev.muro.types.window.WindowCall;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Collects one SELECT block's group keys and aggregates, and rewrites expressions over them. */
public final class GroupingBinder {
  private final BindContext context;
  private final Set<BindContext.ColumnOrigin> dependentColumns = new LinkedHashSet<>();
  private final Relation input;

  /** The keys as they were bound, so a literal or a parameter may still have the type unknown. */
  private final List<Expression> keys = new ArrayList<>();

  private final List<ColumnReference> keyColumns = new ArrayList<>();
  private final List<AggregateCall> calls = new ArrayList<>();
  private final List<ColumnReference> callColumns = new ArrayList<>();

  /** The arguments of each call of GROUPING, by the id that stands for its value. */
  private final Map<ColumnReference, List<Expression>> groupingCalls = new HashMap<>();

  private QueryBlock.@Nullable GroupingSets sets;
  private boolean sharesVolatileCalls;
  private boolean hasDeferredKey;

  /** Keeps a select item and the sort key that names it equal after rewriting. */
  private final Map<ColumnReference, Expression> rewrittenDeferredValues = new HashMap<>();

  GroupingBinder(BindContext context, Relation input) {
    this.context = context;
    this.input = input;
  }

  boolean isEmpty() {
    return keys.isEmpty() && calls.isEmpty() && sets == null && groupingCalls.isEmpty();
  }

  /** Lets later volatile aggregates, those of sort keys, stand for equal earlier ones. */
  void shareVolatileCalls() {
    sharesVolatileCalls = true;
  }

  /** Returns the column that holds the result of {@code call}. */
  public ColumnReference addAggregate(AggregateCall call) {
    List<ColumnReference> arguments = context.collectInputColumns(call.listExpressions());
    if (!arguments.isEmpty() && arguments.stream().noneMatch(input.columns()::contains)) {
      throw SqlErrors.createUnsupported("aggregate over only an enclosing query's columns");
    }
    int index =
        call.listExpressions().stream().anyMatch(context::hasDeferredValue) && sharesVolatileCalls
            ? ValueEquivalence.findIndex(context, calls, call)
            : calls.indexOf(call);
    if (index < 0
        || (!sharesVolatileCalls
            && call.listExpressions().stream().anyMatch(Expressions::isVolatile))) {
      calls.add(call);
      callColumns.add(context.createColumn(call.type()));
      return callColumns.getLast();
    }
    return callColumns.get(index);
  }

  /** Returns the column that stands for {@code GROUPING(arguments)} until it is rewritten. */
  public ColumnReference addGroupingCall(List<Expression> arguments) {
    if (arguments.isEmpty() || arguments.size() >= Integer.SIZE) {
      throw new MuroException(SqlState.TOO_MANY_ARGUMENTS, "GROUPING must have 1 to 31 arguments");
    }
    ColumnReference column = context.createColumn(SqlType.INT4);
    groupingCalls.put(column, arguments);
    return column;
  }

  /** Groups by each of {@code keyLists} in turn. */
  void addSets(List<List<Expression>> keyLists, boolean isDistinct) {
    keyLists.forEach(keyList -> keyList.forEach(this::addKey));
    Stream<Set<Integer>> allSets =
        keyLists.stream()
            .map(keyList -> keyList.stream().map(this::findKey).collect(Collectors.toSet()));
    List<Set<Integer>> keyIndexes = (isDistinct ? allSets.distinct() : allSets).toList();
    if (keyIndexes.size() > 1 || keys.isEmpty()) {
      sets = new QueryBlock.GroupingSets(keyIndexes, context.createColumn(SqlType.INT4));
    }
  }

  /** Looks up the bit mask of the {@code arguments} that are not in a group's set. */
  private Expression buildGroupingMask(List<Expression> arguments) {
    List<Integer> keyIndexes =
        arguments.stream()
            .map(argument -> ValueEquivalence.findIndex(context, keys, argument))
            .toList();
    if (keyIndexes.contains(-1)) {
      throw new MuroException(
          SqlState.GROUPING_ERROR,
          "arguments to GROUPING must be grouping expressions of the associated query level");
    }
    if (sets == null) {
      return Constant.of(0L, SqlType.INT4);
    }
    List<Long> masks = new ArrayList<>();
    for (Set<Integer> set : sets.keyIndexes()) {
      long mask = 0;
      for (int keyIndex : keyIndexes) {
        mask = 2 * mask + (set.contains(keyIndex) ? 0 : 1);
      }
      masks.add(mask);
    }
    return context
        .getBuilder()
        .buildFunction(
            "array_subscript",
            List.of(
                Constant.of(SqlArray.of(masks), SqlType.INT4.getArrayType()), sets.numberColumn()));
  }

  private void addKey(Expression key) {
    if (context.collectRowSetValues(List.of(key)).stream()
        .anyMatch(column -> context.findDeferredValue(column) instanceof DeferredValue.Window)) {
      throw WindowBinder.createMisplacedError("GROUP BY");
    }
    if (context.collectInputColumns(List.of(key)).stream()
        .anyMatch(column -> callColumns.contains(column) || groupingCalls.containsKey(column))) {
      throw new MuroException(
          SqlState.GROUPING_ERROR, "aggregate functions are not allowed in GROUP BY");
    }
    appendKey(key, context.getBuilder().requireComparable(key).type());
  }

  private void appendKey(Expression key, SqlType type) {
    if (Expressions.isVolatile(key) ? findIdenticalKey(key) < 0 : findKey(key) < 0) {
      keys.add(key);
      hasDeferredKey |= context.hasDeferredValue(key);
      // A plain column keeps its id, so subqueries that refer to it need no rewriting.
      keyColumns.add(
          key instanceof ColumnReference column && input.columns().contains(column)
              ? column
              : context.createColumn(type));
    }
  }

  /**
   * Returns the index of the key that {@code expression} stands for, or -1. A constant key is only
   * the select item that GROUP BY names, and no other constant of the same value.
   */
  private int findKey(Expression expression) {
    int identicalIndex = findIdenticalKey(expression);
    int equalIndex = keys.indexOf(expression);
    return (identicalIndex < 0
            && equalIndex >= 0
            && !(Expressions.foldConstants(expression) instanceof Constant))
        ? equalIndex
        : identicalIndex;
  }

  @SuppressWarnings("ReferenceEquality") // Equal select items can be different keys.
  private int findIdenticalKey(Expression expression) {
    return IntStream.range(0, keys.size())
        .filter(index -> keys.get(index) == expression)
        .findFirst()
        .orElse(-1);
  }

  /** Rewrites an expression over the input into one over the group keys and aggregates. */
  Expression rewrite(Expression expression) {
    int keyIndex = findKey(expression);
    if (keyIndex < 0 && hasDeferredKey && context.hasDeferredValue(expression)) {
      keyIndex = ValueEquivalence.findIndex(context, keys, expression);
    }
    if (keyIndex >= 0) {
      return keyColumns.get(keyIndex);
    }
    if (!(expression instanceof ColumnReference column)) {
      return Expressions.mapChildren(expression, this::rewrite);
    }
    Expression result = rewrittenDeferredValues.get(column);
    if (result == null) {
      result = rewriteDeferredValue(column);
      context.collectInputColumns(List.of(result)).forEach(this::requireGrouped);
      rewrittenDeferredValues.put(column, result);
    }
    return result;
  }

  private Expression rewriteDeferredValue(ColumnReference column) {
    return switch (context.findDeferredValue(column)) {
      case DeferredValue.In(List<Expression> operands, QueryBlock query) ->
          context.defer(
              new DeferredValue.In(operands.stream().map(this::rewrite).toList(), query),
              column.type());
      case DeferredValue.Computed(Expression value) ->
          context.defer(new DeferredValue.Computed(rewrite(value)), column.type());
      case DeferredValue.Element(Expression array) ->
          context.defer(new DeferredValue.Element(rewrite(array)), column.type());
      case DeferredValue.Window(WindowKeys windowKeys, WindowCall call) ->
          context.defer(
              new DeferredValue.Window(
                  windowKeys.mapValues(this::rewrite), call.mapExpressions(this::rewrite)),
              column.type());
      case null, default ->
          groupingCalls.containsKey(column) ? buildGroupingMask(groupingCalls.get(column)) : column;
    };
  }

  /** A column is also constant within a group when its table's primary key is grouped. */
  private void requireGrouped(ColumnReference column) {
    if (!input.columns().contains(column) || keyColumns.contains(column)) {
      return;
    }
    BindContext.ColumnOrigin origin = context.findOrigin(column);
    if (origin == null
        || origin.primaryKey().isEmpty()
        || !origin.primaryKey().stream().allMatch(this::isInEverySet)) {
      throw new MuroException(
          SqlState.GROUPING_ERROR,
          "column \"%s\" must appear in the GROUP BY clause or be used in an aggregate function"
              .formatted(origin == null ? "?column?" : origin.tableAlias() + "." + origin.name()));
    }
    dependentColumns.add(origin);
    ViewColumnUsage usage = context.getColumnUsage();
    if (usage != null) {
      usage.recordUngroupedUse(column);
    }
    // The primary key decides the groups, so this type needs no equality.
    appendKey(column, column.type());
    if (sets != null) {
      sets =
          new QueryBlock.GroupingSets(
              sets.keyIndexes().stream()
                  .map(
                      set ->
                          Stream.concat(set.stream(), Stream.of(keys.size() - 1))
                              .collect(Collectors.toSet()))
                  .toList(),
              sets.numberColumn());
    }
  }

  private boolean isInEverySet(Expression key) {
    return keys.contains(key)
        && (sets == null
            || sets.keyIndexes().stream().allMatch(set -> set.contains(keys.indexOf(key))));
  }

  /** Returns the columns that count as grouped only because their table's primary key is. */
  List<BindContext.ColumnOrigin> listDependentColumns() {
    return List.copyOf(dependentColumns);
  }

  /** Returns the grouping. Call it last, since {@link #rewrite} may add keys. */
  QueryBlock.Grouping build(List<Expression> having) {
    List<Expression> rewrittenHaving = having.stream().map(this::rewrite).toList();
    return new QueryBlock.Grouping(
        keys.stream().map(context.getBuilder()::resolveUnknown).toList(),
        List.copyOf(keyColumns),
        List.copyOf(calls),
        List.copyOf(callColumns),
        rewrittenHaving,
        sets);
  }
}
