package dev.muro.planner.physical;

import dev.muro.cost.Cost;
import dev.muro.exec.plan.OrderKey;
import dev.muro.exec.plan.PlanNode;
import dev.muro.exec.plan.RowLimit;
import dev.muro.planner.logical.PredicatePushdown;
import dev.muro.planner.logical.Relation;
import dev.muro.planner.logical.Variables;
import dev.muro.types.SqlType;
import dev.muro.types.aggregate.AggregateCall;
import dev.muro.types.aggregate.AggregateFunction;
import dev.muro.types.expr.ComparisonOperator;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expression.ColumnReference;
import dev.muro.types.expr.Expression.Comparison;
import dev.muro.types.expr.Expression.Constant;
import dev.muro.types.expr.Expressions;
import dev.muro.types.window.WindowFunction;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Plans sorts and limits, and the operators that can stop early in an ordered input. */
final class OrderPlanner {
  /** The value assumed for a LIMIT or OFFSET that is not known. */
  private static final double DEFAULT_ROW_COUNT = 100;

  private static final RowLimit FIRST_ROW =
      new RowLimit(Constant.of(1L, SqlType.INT8), RowLimit.ABSENT);

  private final Search search;
  private final RelationPlanner relations;

  OrderPlanner(Search search) {
    this.search = search;
    this.relations = new RelationPlanner(search);
  }

  Candidate planSort(Relation.Sort sort, BitSet required, Goal outerGoal) {
    boolean meetsOuterOrder = outerGoal.isOrderedBy(sort.keys());
    Goal goal = (meetsOuterOrder ? outerGoal : Goal.NONE).withOrder(sort.keys());
    Goal sortGoal = goal.isEstimate() ? Goal.NONE.withOrder(sort.keys()) : goal;
    BitSet needed = addKeys(required, sort.keys());
    List<Candidate> inputs = new ArrayList<>(relations.plan(sort.input(), needed, goal));
    if (goal.hasExactLimit() && inputs.stream().noneMatch(Candidate::isOrdered)) {
      inputs.addAll(planPresortedInputs(sort, needed, goal, inputs.getFirst().rows()));
    }
    return search
        .findBest(
            inputs,
            input -> {
              if (input.isOrdered()) {
                return input;
              }
              Candidate reduced =
                  input.isDistributed() && sortGoal.hasLimit() ? addSort(input, sortGoal) : input;
              return addSort(search.gather(reduced, needed), sortGoal);
            })
        .withDistribution(
            meetsOuterOrder && !outerGoal.order().isEmpty()
                ? search.orderedAtGateway
                : search.atGateway);
  }

  /** Returns inputs that an index orders by the first keys, and that end after the last peer. */
  private List<Candidate> planPresortedInputs(
      Relation.Sort sort, BitSet needed, Goal goal, Cardinality rows) {
    int maxKeyCount =
        (int)
            sort.keys().stream()
                .limit(sort.keys().size() - 1L)
                .takeWhile(key -> search.estimator.isKeyColumn(key.columnIndex()))
                .count();
    for (int keyCount = maxKeyCount; keyCount > 0; keyCount--) {
      List<OrderKey> keys = sort.keys().subList(0, keyCount);
      List<Candidate> inputs = planPrefix(sort.input(), needed, goal, keys, rows, false);
      if (!inputs.isEmpty()) {
        return inputs;
      }
    }
    return List.of();
  }

  /** Returns inputs with only the groups that the exact limit of {@code goal} can reach. */
  List<Candidate> planFirstGroups(
      Relation.Aggregate aggregate, BitSet needed, Goal goal, Cardinality inputRows) {
    if (!goal.hasExactLimit()
        || aggregate.groupKeys().isEmpty()
        || !goal.isOrderWithin(Variables.toSet(aggregate.groupKeys()))) {
      return List.of();
    }
    List<OrderKey> keys = new ArrayList<>(goal.order());
    aggregate.groupKeys().stream()
        .filter(key -> goal.order().stream().noneMatch(each -> each.columnIndex() == key))
        .forEach(key -> keys.add(new OrderKey(key, false, false)));
    return search.estimator.isKeyColumn(keys.getFirst().columnIndex())
        ? planPrefix(aggregate.input(), needed, goal, keys, inputRows, true)
        : List.of();
  }

  private List<Candidate> planPrefix(
      Relation input,
      BitSet needed,
      Goal goal,
      List<OrderKey> keys,
      Cardinality rows,
      boolean countsGroups) {
    if (!search.hasExtendedSeeks) {
      return List.of();
    }
    Goal inputGoal = createPrefixGoal(goal, keys, rows, countsGroups);
    return relations.plan(input, needed, inputGoal).stream()
        .filter(Candidate::isOrdered)
        .map(
            ordered ->
                addPrefixLimit(ordered, inputGoal, countsGroups).withDistribution(search.atGateway))
        .toList();
  }

  /** Returns the goal of the input of a {@link PlanNode.PrefixLimit} that has {@code rows}. */
  Goal createPrefixGoal(Goal goal, List<OrderKey> keys, Cardinality rows, boolean countsGroups) {
    List<Expression> values =
        keys.stream()
            .<Expression>map(key -> search.variables.getReference(key.columnIndex()))
            .toList();
    double groupRows =
        rows.expected() / search.estimator.estimateDistinctKeys(rows.expected(), values, 1);
    return new Goal(
        keys,
        goal.limit(),
        true,
        countsGroups ? goal.rowCount() * groupRows : goal.rowCount() + groupRows);
  }

  Candidate addPrefixLimit(Candidate input, Goal goal, boolean countsGroups) {
    return input.addOperator(
        node ->
            new PlanNode.PrefixLimit(
                node, input.resolveKeys(goal.order()), goal.limit(), countsGroups),
        input.variables(),
        input.rows().limit(goal.rowCount()),
        Cost.ZERO,
        () ->
            "Prefix Limit "
                + search.variables.format(goal.limit().count())
                + (countsGroups ? " groups by " : " rows with ties by ")
                + describeOrder(goal.order()));
  }

  /**
   * Returns the rows at the ends of index ranges, among which are the results of all calls of
   * {@code aggregate}. Returns null unless all are min or max, and an index is the best way.
   */
  @Nullable Candidate planExtremeRows(Relation.Aggregate aggregate, BitSet needed) {
    Set<OrderKey> keys = new LinkedHashSet<>();
    for (AggregateCall call : aggregate.calls()) {
      boolean isMax = call.function() == AggregateFunction.MAX;
      if (!(isMax || call.function() == AggregateFunction.MIN)
          || !(call.argument() instanceof ColumnReference column)
          || !search.estimator.isKeyColumn(column.index())) {
        return null;
      }
      keys.add(new OrderKey(column.index(), isMax, isMax));
    }
    if (!aggregate.groupKeys().isEmpty()
        || keys.isEmpty()
        || (keys.size() > 1 && !readsOnlyTables(aggregate.input()))) {
      return null;
    }
    List<Integer> outputs = needed.stream().boxed().toList();
    List<Candidate> inputs = new ArrayList<>();
    for (OrderKey key : keys) {
      Goal goal = new Goal(List.of(key), FIRST_ROW, false, 1);
      Candidate best =
          search.findBest(
              relations.plan(removeNulls(aggregate.input(), key.columnIndex()), needed, goal),
              input -> input.isDistributed() ? search.gather(addSort(input, goal), needed) : input);
      if (!best.isOrdered()) {
        return null;
      }
      inputs.add(search.project(addLimit(best, goal), outputs, Map.of()));
    }
    return inputs.size() == 1 ? inputs.getFirst() : search.concatenate(inputs, outputs);
  }

  private static boolean readsOnlyTables(Relation relation) {
    return relation instanceof Relation.Table
        || (relation instanceof Relation.InnerJoin join
            && join.inputs().stream().allMatch(Relation.Table.class::isInstance));
  }

  private Relation removeNulls(Relation input, int variable) {
    Variables.Origin origin = Objects.requireNonNull(search.variables.findOrigin(variable));
    return input instanceof Relation.Table table
            && table.descriptor().columns().get(origin.columnIndex()).notNull()
        ? input
        : PredicatePushdown.pushDown(
            input,
            List.of(
                new Expression.Not(
                    new Expression.IsNull(search.variables.getReference(variable)))));
  }

  static BitSet addKeys(BitSet variables, List<OrderKey> keys) {
    return Variables.addAll(variables, keys.stream().map(OrderKey::columnIndex).toList());
  }

  private Candidate addSort(Candidate input, Goal goal) {
    return input
        .addOperator(
            node -> new PlanNode.Sort(node, input.resolveKeys(goal.order()), goal.limit()),
            input.variables(),
            input.rows().limit(goal.rowCount() * input.getTaskCount()),
            search.model.estimateSort(input.rows().expected(), goal.rowCount()),
            () -> (goal.hasLimit() ? "Top-N Sort by " : "Sort by ") + describeOrder(goal.order()))
        .withDistribution(input.distribution().withoutOrder());
  }

  private String describeOrder(List<OrderKey> order) {
    return order.stream()
        .map(
            key ->
                search.variables.format(search.variables.getReference(key.columnIndex()))
                    + (key.descending() ? " DESC" : ""))
        .collect(Collectors.joining(", "));
  }

  /** Returns the goal of a window that {@code filter} limits, as by {@code row_number() <= 10}. */
  @Nullable Goal findRankLimit(Relation.Filter filter) {
    Relation input =
        filter.input() instanceof Relation.Compute compute ? compute.input() : filter.input();
    if (!(input instanceof Relation.Window window) || !window.partitionKeys().isEmpty()) {
      return null;
    }
    for (Expression conjunct : filter.conjuncts()) {
      if (conjunct instanceof Comparison(var operator, ColumnReference rank, var bound)
          && !operator.acceptsOrder(1)
          && operator.isStrict()
          && bound.type().kind().isInteger()
          && Expressions.isRowIndependent(bound)
          && !Expressions.isVolatile(bound)
          && window.results().contains(rank.index())
          && List.of(WindowFunction.ROW_NUMBER, WindowFunction.RANK)
              .contains(window.calls().get(window.results().indexOf(rank.index())).function())) {
        Expression zero = Constant.of(0L, bound.type());
        Expression count =
            new Expression.Case(
                List.of(new Comparison(ComparisonOperator.GREATER, bound, zero)),
                List.of(bound),
                zero,
                bound.type());
        return createGoal(new RowLimit(Expressions.foldConstants(count), RowLimit.ABSENT));
      }
    }
    return null;
  }

  private Goal createGoal(RowLimit limit) {
    return new Goal(
        List.of(),
        limit,
        false,
        limit.count().equals(RowLimit.ABSENT)
            ? Double.MAX_VALUE
            : estimateValue(limit.count()) + estimateValue(limit.offset()));
  }

  Candidate planLimit(Relation.Limit limit, BitSet required) {
    Goal goal = createGoal(limit.limit());
    return search.findBest(
        relations.plan(limit.input(), required, goal),
        input -> {
          // A task that stopped reading a repartition would block the producers of the other tasks.
          boolean canStopEarly =
              input.distribution().kind() == Distribution.Kind.RANGES && goal.hasLimit();
          return addLimit(
              search.gather(canStopEarly ? addLimit(input, goal) : input, required), goal);
        });
  }

  /**
   * Returns the rows of one input of a UNION ALL that the exact limit of {@code goal} can reach.
   */
  Candidate planFirstRows(Relation input, BitSet required, Goal goal) {
    Candidate rows =
        goal.order().isEmpty()
            ? search.findBest(
                relations.plan(input, required, goal), each -> search.gather(each, required))
            : planSort(new Relation.Sort(input, goal.order()), required, goal.withOrder(List.of()));
    return addLimit(rows, goal, /* isPartial= */ true);
  }

  private double estimateValue(Expression expression) {
    if (search.estimator.bindLimit(expression) instanceof Constant constant) {
      return constant.getValue() instanceof Long value ? Math.max(0, value.doubleValue()) : 0;
    }
    return DEFAULT_ROW_COUNT;
  }

  private Candidate addLimit(Candidate input, Goal goal) {
    return addLimit(input, goal, input.isDistributed());
  }

  private Candidate addLimit(Candidate input, Goal goal, boolean isPartial) {
    RowLimit limit = goal.limit();
    return input.addOperator(
        node -> new PlanNode.Limit(node, limit, isPartial),
        input.variables(),
        input.rows().limit(goal.rowCount() * input.getTaskCount()),
        Cost.ZERO,
        () ->
            (isPartial ? "Partial Limit " : "Limit ")
                + (goal.hasLimit() ? search.variables.format(limit.count()) : "ALL")
                + (limit.offset().equals(RowLimit.ABSENT)
                    ? ""
                    : " offset " + search.variables.format(limit.offset())));
  }
}
