package dev.muro.sql.binder.query;

import dev.muro.sql.binder.BindContext;
import dev.muro.sql.binder.NamedValue;
import dev.muro.sql.binder.expression.DeferredValue;
import dev.muro.sql.binder.expression.EvaluationGuard;
import dev.muro.sql.plan.JoinType;
import dev.muro.sql.plan.LogicalPlan;
import dev.muro.sql.plan.LogicalPlans;
import dev.muro.types.SqlType;
import dev.muro.types.aggregate.AggregateCall;
import dev.muro.types.aggregate.AggregateFunction;
import dev.muro.types.expr.ComparisonOperator;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expression.ColumnReference;
import dev.muro.types.expr.Expression.Constant;
import dev.muro.types.expr.ExpressionBuilder;
import dev.muro.types.expr.Expressions;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Extends one relation with the joins that evaluate its subqueries. Columns are only appended, so
 * the relation's own columns keep their indexes.
 */
final class SubqueryPlanner {
  private static final Constant ZERO = Constant.of(0L, SqlType.INT8);
  private static final Constant ONE = Constant.of(1L, SqlType.INT8);

  /** The filter of the guard and the semijoin. */
  private static final int RESTRICTION_OPERATOR_COUNT = 2;

  private final BindContext context;
  private final ExpressionBuilder builder;
  private final BlockPlanner planner;
  private final boolean hasLimitedInput;

  /** The cheapest source of outer values: the relation before any join, or a shared one. */
  private Relation input;

  private Relation relation;

  /** The guard of the deferred value that is being planned. */
  private EvaluationGuard guard = EvaluationGuard.NONE;

  /** A subquery of a condition stays a join, so that its value can be the key of a seek. */
  private boolean isCondition;

  private boolean runsPerRow;

  /** A planned subquery: the columns of {@code rows} are {@code outputs}, then {@code keys}. */
  private record Subplan(
      Relation rows,
      List<ColumnReference> outputs,
      List<ColumnReference> keys,
      Decorrelation decorrelation) {
    List<Expression> getConditions() {
      return decorrelation.getConditionsOver(keys);
    }
  }

  SubqueryPlanner(BindContext context, Relation input) {
    this.context = context;
    this.builder = context.getBuilder();
    this.planner = new BlockPlanner(context);
    this.input = input;
    this.relation = input;
    this.runsPerRow = !context.getSubqueryJoins().areAllowed();
    this.hasLimitedInput = input.plan() instanceof LogicalPlan.Limit;
  }

  Relation getRelation() {
    return relation;
  }

  /** Keeps the rows that satisfy {@code condition}, by a semi or anti join where one suffices. */
  void applyCondition(Expression condition) {
    isCondition = true;
    boolean negated = condition instanceof Expression.Not;
    Expression test = negated ? Expressions.getChildren(condition).getFirst() : condition;
    switch (context.findDeferredValue(test)) {
      case DeferredValue value when needsRunPerRow(value) -> filterByValue(condition);
      case DeferredValue value when !isPlainSemijoin(value) && isNested(value) ->
          filterByValue(condition);
      case DeferredValue.Exists(QueryBlock query) when hasSideEffects(query) ->
          filterByValue(condition);
      case DeferredValue.Exists(QueryBlock query) when !isCorrelatedGlobalAggregate(query) -> {
        Subplan subplan = planSubquery(simplifyExists(query), false);
        join(negated ? JoinType.ANTI : JoinType.SEMI, subplan.rows(), subplan.getConditions());
      }
      case DeferredValue.In in when !isCorrelatedGlobalAggregate(in.query()) ->
          applyMembership(in, negated);
      case null, default -> filterByValue(condition);
    }
  }

  private void filterByValue(Expression condition) {
    addDeferredValues(List.of(condition));
    relation = relation.filter(List.of(condition));
  }

  /** Makes each subquery run once per row, which keeps the rows in order and reads none ahead. */
  void requireRunPerRow() {
    runsPerRow = true;
  }

  private boolean needsRunPerRow(DeferredValue deferred) {
    return runsPerRow
        || switch (deferred) {
          case DeferredValue.Scalar(QueryBlock query) -> Decorrelation.isImpossible(context, query);
          case DeferredValue.Exists(QueryBlock query) ->
              Decorrelation.isImpossible(context, simplifyExists(query));
          case DeferredValue.In in -> Decorrelation.isImpossible(context, in.query());
          default -> false;
        };
  }

  /** Returns whether {@code deferred} is correlated, and the statement has the nested form. */
  private boolean isNested(DeferredValue deferred) {
    QueryBlock query = findQuery(deferred);
    return query != null
        && !context.collectOuterColumns(query).isEmpty()
        && context.getSubqueryJoins().chooseNestedForm();
  }

  /** Returns whether the join of {@code deferred} can seek the rows of its only table. */
  private boolean isPlainSemijoin(DeferredValue deferred) {
    QueryBlock query =
        deferred instanceof DeferredValue.Exists(QueryBlock rows)
            ? simplifyExists(rows)
            : findQuery(deferred);
    return query != null
        && query.from().plan() instanceof LogicalPlan.Scan
        && query.isPlainSelection(context)
        && query.where().stream().noneMatch(context::hasDeferredValue)
        && !EvaluationGuard.mayFail(
            context, Relation.concatenate(query.where(), query.getOutputValues()));
  }

  private static @Nullable QueryBlock findQuery(DeferredValue deferred) {
    return switch (deferred) {
      case DeferredValue.Scalar(QueryBlock query) -> query;
      case DeferredValue.Exists(QueryBlock query) -> query;
      case DeferredValue.In in -> in.query();
      default -> null;
    };
  }

  /** Returns whether {@code query} must not run before a row needs its result. */
  private boolean hasSideEffects(QueryBlock query) {
    return context.getRoutineUsage().needsGateway() && context.hasStatePerEvaluation(query);
  }

  /** Makes all outer rows read one run of {@code rows}, unless they depend on the outer row. */
  private Relation shareIfUncorrelated(Relation rows) {
    return relation.findColumnsReadBy(rows).isEmpty() ? context.makeRepeatable(rows) : rows;
  }

  /** Appends the only row of a run of {@code rows} per outer row, and returns its first column. */
  private Expression applySubquery(Relation rows) {
    relation =
        relation.apply(JoinType.SINGLE, rows, Expressions.combineConjuncts(guard.getConjuncts()));
    return rows.columns().getFirst();
  }

  private Expression applyExists(QueryBlock query) {
    Relation rows = planner.planBlock(simplifyExists(query));
    Relation firstRow =
        shareIfUncorrelated(rows.wrap(new LogicalPlan.Limit(rows.plan(), ONE, null)));
    Relation marker = planner.project(firstRow, List.of(Constant.TRUE));
    return coalesce(
        applySubquery(
            Decorrelation.isImpossible(context, query)
                    || !context.collectOuterColumns(query).isEmpty()
                ? marker
                : context.shareRows(marker, true)),
        Constant.FALSE);
  }

  /** The greatest rank decides: 2 for a row that matches, 1 for one that compares as NULL. */
  private Expression applyMembershipValue(DeferredValue.In in) {
    addDeferredValues(in.operands());
    Relation rows = shareIfUncorrelated(planner.planBlock(in.query()));
    Expression equality =
        Expressions.combineConjuncts(buildEqualities(in.operands(), rows.columns()));
    Expression rank =
        builder.buildCase(
            List.of(equality, new Expression.IsNull(equality)),
            List.of(Constant.of(2L, SqlType.INT8), ONE),
            ZERO);
    Expression maxRank =
        coalesce(
            applySubquery(
                rows.aggregate(
                    List.of(),
                    List.of(
                        builder.buildAggregate(AggregateFunction.MAX, List.of(rank), false, null)),
                    List.of(context.createColumn(SqlType.INT8)))),
            ZERO);
    return builder.buildComparison(
        ComparisonOperator.GREATER, builder.buildFunction("nullif", List.of(maxRank, ONE)), ZERO);
  }

  private void applyMembership(DeferredValue.In in, boolean negated) {
    addDeferredValues(in.operands());
    Subplan subplan = planSubquery(in.query(), false);
    List<Expression> equalities = buildEqualities(in.operands(), subplan.outputs());
    List<Expression> conditions = subplan.getConditions();
    if (!negated) {
      join(JoinType.SEMI, subplan.rows(), Relation.concatenate(conditions, equalities));
    } else if (conditions.isEmpty() && equalities.size() == 1) {
      join(JoinType.NULL_AWARE_ANTI, subplan.rows(), equalities);
    } else {
      Expression mayBeEqual = coalesce(Expressions.combineConjuncts(equalities), Constant.TRUE);
      join(JoinType.ANTI, subplan.rows(), Relation.concatenate(conditions, List.of(mayBeEqual)));
    }
  }

  /** Appends a column for each deferred value in {@code expressions} that has none yet. */
  void addDeferredValues(List<Expression> expressions) {
    EvaluationGuard enclosingGuard = guard;
    for (Expression expression : expressions) {
      enclosingGuard.visitDeferredValues(context, expression, this::addDeferredValue);
    }
    guard = enclosingGuard;
  }

  private void addDeferredValue(ColumnReference column, EvaluationGuard columnGuard) {
    if (!relation.columns().contains(column)) {
      guard = columnGuard;
      Expression value = planValue(Objects.requireNonNull(context.findDeferredValue(column)));
      addDeferredValues(List.of(value));
      relation = relation.append(protectIfPartial(value), column);
    }
  }

  private Expression protectIfPartial(Expression value) {
    return EvaluationGuard.mayFail(context, List.of(value)) || Expressions.isVolatile(value)
        ? guard.protectValue(value)
        : value;
  }

  /** Adds the joins for {@code deferred} and returns its value over the joined columns. */
  private Expression planValue(DeferredValue deferred) {
    return switch (deferred) {
      case DeferredValue.Computed(Expression value) -> value;
      case DeferredValue.Window _, DeferredValue.Element _ ->
          throw new IllegalStateException("RowSetPlanner did not plan " + deferred);
      case DeferredValue.Scalar(QueryBlock query)
          when needsRunPerRow(deferred) || hasSideEffects(query) || isNested(deferred) ->
          applySubquery(shareIfUncorrelated(planner.planBlock(query)));
      // It runs once, when the first row needs it.
      case DeferredValue.Scalar(QueryBlock query)
          when !isCondition && context.hasStatePerEvaluation(query) ->
          applySubquery(context.shareRows(planner.planBlock(query), true));
      case DeferredValue.Exists(QueryBlock query)
          when needsRunPerRow(deferred)
              || context.hasStatePerEvaluation(query)
              || isNested(deferred) ->
          applyExists(query);
      case DeferredValue.In in
          when in.operands().size() > 1
              && !needsRunPerRow(in)
              && !context.hasStatePerEvaluation(in.query())
              && context.collectOuterColumns(in.query()).isEmpty() ->
          planRowMembershipValue(in);
      case DeferredValue.In in
          when in.operands().size() > 1
              || needsRunPerRow(in)
              || isNested(in)
              || (hasSideEffects(in.query()) && context.getRoutineUsage().writesRows()) ->
          applyMembershipValue(in);
      case DeferredValue.Scalar(QueryBlock query) when isCorrelatedGlobalAggregate(query) -> {
        Expression value = query.getOutputValues().getFirst();
        yield planGlobalAggregate(query, value, Constant.of(null, value.type()));
      }
      case DeferredValue.Exists(QueryBlock query) when isCorrelatedGlobalAggregate(query) ->
          planGlobalAggregate(query, Constant.TRUE, Constant.FALSE);
      case DeferredValue.In in when isCorrelatedGlobalAggregate(in.query()) -> {
        List<Expression> equalities = buildEqualities(in.operands(), in.query().getOutputValues());
        yield planGlobalAggregate(
            in.query(), Expressions.combineConjuncts(equalities), Constant.FALSE);
      }
      case DeferredValue.Scalar(QueryBlock query) -> {
        Subplan subplan = planSubquery(query, decorrelate(query, false, true));
        join(
            JoinType.SINGLE,
            subplan.rows(),
            Relation.concatenate(subplan.getConditions(), guard.getConjuncts()));
        yield subplan.outputs().getFirst();
      }
      case DeferredValue.Exists(QueryBlock query) -> {
        Subplan subplan = planSubquery(simplifyExists(query), true);
        yield isPositive(joinAggregates(subplan, List.of(buildCount(List.of()))).getFirst());
      }
      case DeferredValue.In in -> planMembershipValue(in);
    };
  }

  /**
   * Finds an equal row by a join. Without one, IN is NULL if a row differs in no field, which needs
   * a NULL on one side. So only operands with a NULL are compared with all rows.
   */
  private Expression planRowMembershipValue(DeferredValue.In in) {
    addDeferredValues(in.operands());
    List<Expression> operands = in.operands().stream().map(this::protectIfPartial).toList();
    Relation source = planner.planBlock(in.query());
    List<Expression> elements =
        buildEqualities(operands, source.columns()).stream()
            .map(equality -> Expressions.getChildren(equality).getLast())
            .toList();
    Relation rows =
        context.shareRows(
            source.aggregate(elements, List.of(), context.createColumnsFor(elements)), true);
    Relation matches = rows.rename(context.createColumnsFor(elements));
    join(JoinType.LEFT, matches, buildEqualities(operands, matches.columns()));
    Expression lacksMatch = new Expression.IsNull(matches.columns().getFirst());
    Expression hasNullOperand = hasNull(operands);
    Relation rowsWithNull = context.shareRows(rows.filter(List.of(hasNull(rows.columns()))), true);
    Expression isUnknown =
        new Expression.Or(
            List.of(
                applyPossibleMatch(rows, operands, hasNullOperand),
                applyPossibleMatch(rowsWithNull, operands, lacksMatch)));
    return new Expression.Case(
        List.of(new Expression.Not(lacksMatch), isUnknown),
        List.of(Constant.TRUE, Constant.of(null, SqlType.BOOLEAN)),
        Constant.FALSE,
        SqlType.BOOLEAN);
  }

  /** Returns true if {@code condition} holds and a row may equal {@code operands}, or else NULL. */
  private Expression applyPossibleMatch(
      Relation rows, List<Expression> operands, Expression condition) {
    Expression equality = Expressions.combineConjuncts(buildEqualities(operands, rows.columns()));
    Relation possible = rows.filter(List.of(coalesce(equality, Constant.TRUE)));
    Relation marker =
        planner.project(
            possible.wrap(new LogicalPlan.Limit(possible.plan(), ONE, null)),
            List.of(Constant.TRUE));
    relation = relation.apply(JoinType.SINGLE, marker, condition);
    return marker.columns().getFirst();
  }

  private static Expression hasNull(List<? extends Expression> values) {
    return new Expression.Or(values.stream().<Expression>map(Expression.IsNull::new).toList());
  }

  /** IN is true with a match; else NULL if a comparison with some row is NULL; else false. */
  private Expression planMembershipValue(DeferredValue.In in) {

    addDeferredValues(in.operands());
    Expression operand = protectIfPartial(in.operands().getFirst());
    Subplan subplan = planSubquery(in.query(), true);
    Expression element =
        Expressions.getChildren(buildEqualities(in.operands(), subplan.outputs()).getFirst())
            .getLast();
    List<Expression> groupKeys = Relation.concatenate(subplan.keys(), List.of(element));
    List<ColumnReference> distinct = context.createColumnsFor(groupKeys);
    ColumnReference match = distinct.getLast();
    join(
        JoinType.LEFT,
        subplan.rows().aggregate(groupKeys, List.of(), distinct),
        Relation.concatenate(
            subplan.decorrelation().getConditionsOver(distinct),
            buildEqualities(List.of(operand), List.of(match))));
    List<ColumnReference> counts =
        joinAggregates(subplan, List.of(buildCount(List.of()), buildCount(List.of(element))));
    Expression hasNullElement =
        builder.buildComparison(ComparisonOperator.GREATER, counts.get(0), counts.get(1));
    Expression hasNullOperand =
        new Expression.And(List.of(new Expression.IsNull(operand), isPositive(counts.get(0))));
    return new Expression.Case(
        List.of(
            new Expression.Not(new Expression.IsNull(match)),
            new Expression.Or(List.of(hasNullElement, hasNullOperand))),
        List.of(Constant.TRUE, Constant.of(null, SqlType.BOOLEAN)),
        Constant.FALSE,
        SqlType.BOOLEAN);
  }

  /**
   * Plans an aggregate without GROUP BY, which has a row even for an outer row without matches.
   * Therefore {@code value} and HAVING are evaluated after the join, with counts defaulting to 0.
   */
  private Expression planGlobalAggregate(
      QueryBlock query, Expression value, Expression valueWithoutRow) {
    QueryBlock.Grouping grouping = Objects.requireNonNull(query.grouping());
    Decorrelation decorrelation = decorrelate(query, true, true);
    List<ColumnReference> results = context.createColumnsFor(grouping.callColumns());
    Relation groups =
        planner.aggregate(
            planner.filter(decorrelation.from(), decorrelation.where()),
            new QueryBlock.Grouping(
                decorrelation.keys(),
                decorrelation.keyColumns(),
                grouping.calls(),
                results,
                List.of(),
                null));
    join(JoinType.LEFT, groups, decorrelation.conditions());
    for (int i = 0; i < results.size(); i++) {
      boolean isCount = grouping.calls().get(i).function() == AggregateFunction.COUNT;
      relation =
          relation.append(
              isCount ? coalesce(results.get(i), ZERO) : results.get(i),
              grouping.callColumns().get(i));
    }
    return grouping.having().isEmpty()
        ? value
        : new Expression.Case(
            List.of(Expressions.combineConjuncts(grouping.having())),
            List.of(value),
            valueWithoutRow,
            value.type());
  }

  /** Joins {@code calls} over each outer row's part of {@code subplan}; NULL if that is empty. */
  private List<ColumnReference> joinAggregates(Subplan subplan, List<AggregateCall> calls) {
    List<ColumnReference> results =
        calls.stream().map(call -> context.createColumn(call.type())).toList();
    Relation groups =
        subplan
            .rows()
            .aggregate(subplan.keys(), calls, Relation.concatenate(subplan.keys(), results));
    join(JoinType.LEFT, groups, subplan.getConditions());
    return results;
  }

  /** Drops what cannot affect whether {@code query} has a row. */
  private QueryBlock simplifyExists(QueryBlock query) {
    QueryBlock.Ordering ordering = query.ordering();
    boolean keepsFirstRow =
        ordering.limit() == null
            || (ordering.limit() instanceof Constant limit
                && limit.getValue() instanceof Long count
                && count > 0);
    if (!keepsFirstRow
        || ordering.offset() != null
        || !context.collectRowSetValues(query.getOutputValues()).isEmpty()) {
      return query;
    }
    QueryBlock simplified =
        new QueryBlock(
            query.firstColumnId(),
            query.from(),
            query.where(),
            query.grouping(),
            List.of(new NamedValue("exists", Constant.TRUE)),
            false,
            QueryBlock.Ordering.NONE);
    return context.collectOuterColumns(simplified).isEmpty()
        ? simplified.withOrdering(new QueryBlock.Ordering(List.of(), List.of(), ONE, null))
        : simplified;
  }

  private Subplan planSubquery(QueryBlock query, boolean groupsByKeys) {
    return planSubquery(query, decorrelate(query, groupsByKeys, false));
  }

  private Subplan planSubquery(QueryBlock query, Decorrelation decorrelation) {
    Relation rows =
        context.makeRepeatable(planner.planBlock(decorrelation.rewrite(context, query)));
    List<ColumnReference> columns = rows.columns();
    int outputCount = query.outputs().size();
    return new Subplan(
        rows,
        columns.subList(0, outputCount),
        columns.subList(outputCount, columns.size()),
        decorrelation);
  }

  /** Unless {@code isScalar}, PostgreSQL uses a join too, and tests WHERE for all inner rows. */
  private Decorrelation decorrelate(QueryBlock query, boolean groupsByKeys, boolean isScalar) {
    List<Expression> expressions = new ArrayList<>(query.where());
    expressions.addAll(
        isCorrelatedGlobalAggregate(query)
            ? Objects.requireNonNull(query.grouping()).getInputs()
            : query.getExpressionsAfterWhere());
    List<ColumnReference> outerColumns = context.collectOuterColumns(query);
    if (!outerColumns.isEmpty() && EvaluationGuard.mayFail(context, expressions)) {
      context.getSubqueryJoins().recordPossibleFailure();
    }
    boolean isRequired = EvaluationGuard.hasPartialDomain(context, expressions);
    List<Expression> guardConjuncts =
        (isRequired ? guard : guard.limitToColumns(input.columns())).getConjuncts();
    // No predicate is inferred through a limit, so its rows must restrict an aggregation instead.
    boolean isUseful =
        EvaluationGuard.mayFail(context, expressions)
            || (hasLimitedInput && (groupsByKeys || !query.isPlainSelection(context)));
    boolean isRestricted =
        !(guardConjuncts.isEmpty() && outerColumns.isEmpty())
            && (isRequired
                || (isUseful
                    && input.columns().containsAll(outerColumns)
                    && !LogicalPlans.isVolatile(input.plan())
                    && context.tryAddOptionalOperators(
                        input.operatorCount() + RESTRICTION_OPERATOR_COUNT)));
    List<Expression> conjuncts = isRestricted ? guardConjuncts : List.of();
    boolean inputSuffices =
        input.columns().containsAll(outerColumns)
            && input.columns().containsAll(BindContext.collectColumns(conjuncts));
    Supplier<Relation> outer = () -> repeatOuterRows(inputSuffices).filter(conjuncts);
    Decorrelation decorrelation =
        Decorrelation.create(context, query, outer, groupsByKeys)
            .mapOuterOperands(this::protectIfPartial);
    // A protected operand reads the whole guard, and so the results of earlier subqueries.
    boolean lacksColumn =
        inputSuffices
            && BindContext.collectColumns(decorrelation.conditions()).stream()
                .anyMatch(
                    column ->
                        relation.columns().contains(column) && !input.columns().contains(column));
    return isRestricted && !lacksColumn
        ? decorrelation.restrictTo(context, outer.get(), isScalar)
        : decorrelation;
  }

  /** Returns a second occurrence of the outer rows, which has all the rows of the first. */
  private Relation repeatOuterRows(boolean inputSuffices) {
    if (inputSuffices && LogicalPlans.isRepeatable(input.plan())) {
      return input;
    }
    relation = context.makeRepeatable(relation);
    if (inputSuffices) {
      input = relation;
    }
    return relation;
  }

  private boolean isCorrelatedGlobalAggregate(QueryBlock query) {
    return query.isGlobalAggregate() && !context.collectOuterColumns(query).isEmpty();
  }

  private void join(JoinType type, Relation right, List<Expression> conditions) {
    relation = relation.join(type, right, Expressions.combineConjuncts(conditions));
  }

  List<Expression> buildEqualities(List<Expression> left, List<? extends Expression> right) {
    List<Expression> equalities = new ArrayList<>();
    for (int i = 0; i < left.size(); i++) {
      equalities.add(builder.buildComparison(ComparisonOperator.EQUAL, left.get(i), right.get(i)));
    }
    return equalities;
  }

  private AggregateCall buildCount(List<Expression> arguments) {
    return builder.buildAggregate(AggregateFunction.COUNT, arguments, false, null);
  }

  private Expression isPositive(Expression count) {
    return builder.buildComparison(ComparisonOperator.GREATER, coalesce(count, ZERO), ZERO);
  }

  private static Expression coalesce(Expression value, Expression fallback) {
    return new Expression.Coalesce(List.of(value, fallback), value.type());
  }
}
