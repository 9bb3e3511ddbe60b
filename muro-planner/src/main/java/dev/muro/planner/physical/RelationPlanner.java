package dev.muro.planner.physical;

import dev.muro.cost.Cost;
import dev.muro.exec.plan.JoinKind;
import dev.muro.exec.plan.OrderKey;
import dev.muro.exec.plan.PlanNode;
import dev.muro.exec.plan.RowLimit;
import dev.muro.planner.logical.Projection;
import dev.muro.planner.logical.Relation;
import dev.muro.planner.logical.Variables;
import dev.muro.planner.physical.PlannerOptions.PartialAggregation;
import dev.muro.sql.plan.JoinType;
import dev.muro.types.SqlType;
import dev.muro.types.expr.ComparisonOperator;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expression.ColumnReference;
import dev.muro.types.expr.Expression.Comparison;
import dev.muro.types.expr.Expression.Constant;
import dev.muro.types.expr.Expressions;
import dev.muro.types.function.GatewayFunctions;
import dev.muro.types.function.LockFunctions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Computes the candidates of each relation from those of its inputs, pruning unused variables. */
final class RelationPlanner {
  private final Search search;

  RelationPlanner(Search search) {
    this.search = search;
  }

  /**
   * Returns the best plan that outputs exactly the columns of {@code projection} at the gateway.
   */
  Candidate planAtGateway(Projection projection) {
    BitSet required = Variables.toSet(projection.outputs());
    Candidate best =
        search.findBest(
            plan(projection.relation(), required, Goal.NONE),
            input -> search.gather(input, required));
    return search.project(best, projection.outputs(), Map.of());
  }

  /** Returns candidates that output at least those of their variables that are {@code required}. */
  List<Candidate> plan(Relation relation, BitSet required, Goal goal) {
    return switch (relation) {
      case Relation.Table table -> new AccessPlanner(search).planTable(table, required, goal);
      case Relation.Source(var node, var outputs, var rowCount, var description) ->
          List.of(
              new Candidate(
                  () -> node,
                  List.of(),
                  outputs,
                  Cardinality.of(rowCount),
                  Price.ZERO.then(search.model.estimateRowProcessing(rowCount)),
                  search.atGateway,
                  () -> description));
      case Relation.With with -> List.of(new SharedResultPlanner(search).planWith(with, required));
      case Relation.SharedScan scan ->
          List.of(new SharedResultPlanner(search).planScan(scan, required));
      case Relation.Filter filter -> planFilter(filter, required, goal);
      case Relation.Compute compute -> planCompute(compute, required, goal);
      case Relation.InnerJoin join -> planInnerJoin(join, required, null).plain().candidates();
      case Relation.Join join -> planJoin(join, required);
      case Relation.Aggregate aggregate -> planAggregate(aggregate);
      case Relation.Sort sort -> List.of(planSort(sort, required, goal));
      case Relation.Limit limit -> List.of(planLimit(limit, required));
      case Relation.Union union -> List.of(planUnion(union, required));
      case Relation.Unnest unnest -> new RowExpansionPlanner(search).planUnnest(unnest, required);
      case Relation.Window window ->
          List.of(new RowExpansionPlanner(search).planWindow(window, required));
      case Relation.Apply apply ->
          List.of(new RowExpansionPlanner(search).planApply(apply, required));
      case Relation.Recursion recursion ->
          List.of(new RowExpansionPlanner(search).planRecursion(recursion));
    };
  }

  private JoinOrderSearch.Plans planInnerJoin(
      Relation.InnerJoin join, BitSet required, @Nullable EagerAggregation aggregation) {
    BitSet needed = Variables.addReferences(required, join.conjuncts());
    List<JoinInput> planned =
        join.inputs().stream().map(input -> planJoinInput(input, needed)).toList();
    return new JoinOrderSearch(search, planned, join.conjuncts(), required, aggregation)
        .findPlans();
  }

  private List<Candidate> planAggregate(Relation.Aggregate aggregate) {
    AggregationPlanner planner =
        new AggregationPlanner(
            search, aggregate.groupKeys(), aggregate.calls(), aggregate.results());
    BitSet required = planner.getInputVariables();
    Relation source = aggregate.input();
    Map<Integer, Expression> computed = new LinkedHashMap<>();
    if (source instanceof Relation.Compute(var input, var definitions)) {
      source = input;
      computed.putAll(definitions);
      computed.keySet().removeIf(variable -> !required.get(variable));
    }
    PartialAggregation forced = search.options.partialAggregation();
    boolean maySplit =
        search.mode == Search.Mode.DISTRIBUTED
            && (forced == PartialAggregation.AUTO || forced == PartialAggregation.BELOW_JOINS);
    if (!maySplit || !(source instanceof Relation.InnerJoin join)) {
      List<Candidate> inputs = plan(aggregate.input(), required, Goal.NONE);
      return planner.planAggregation(inputs, planner.estimateGroups(inputs.getFirst().rows(), 1));
    }
    EagerAggregation eager = EagerAggregation.split(search, aggregate, computed);
    JoinOrderSearch.Plans plans =
        planInnerJoin(join, Variables.addReferences(required, computed.values()), eager);
    Cardinality groups = planner.estimateGroups(plans.plain().rows(), 1);
    List<Candidate> candidates = new ArrayList<>();
    // The plain plans stay even if the other form is forced, since only they may be executable.
    boolean isViolation = forced != PartialAggregation.AUTO && !plans.aggregated().isEmpty();
    planner
        .planAggregation(computeVariables(plans.plain().candidates(), required, computed), groups)
        .forEach(plain -> candidates.add(plain.addViolationIf(isViolation)));
    if (eager != null && !plans.aggregated().isEmpty()) {
      BitSet keys = Variables.toSet(aggregate.groupKeys());
      Map<Integer, Expression> computedKeys = new LinkedHashMap<>(computed);
      computedKeys.keySet().removeIf(variable -> !keys.get(variable));
      candidates.addAll(
          eager.finishAggregation(
              aggregate,
              computeVariables(plans.aggregated(), eager.getRequiredAbove(), computedKeys),
              groups));
    }
    return search.prune(candidates);
  }

  private List<Candidate> planFilter(Relation.Filter filter, BitSet required, Goal goal) {
    BitSet needed = Variables.addReferences(required, filter.conjuncts());
    // A recheck rarely rejects a row, so the limit still says how many rows to lock at first.
    Goal inputGoal =
        goal.order().isEmpty()
                && filter.conjuncts().stream()
                    .allMatch(
                        conjunct ->
                            GatewayFunctions.isRowRecheck(conjunct)
                                || LockFunctions.locksRow(conjunct))
            ? goal.toEstimate()
            : Goal.NONE;
    Expression condition = Expressions.combineConjuncts(filter.conjuncts());
    List<Candidate> candidates = new ArrayList<>();
    for (Candidate input : plan(filter.input(), needed, inputGoal)) {
      candidates.add(
          input.addOperator(
              node -> new PlanNode.Filter(node, input.resolve(condition)),
              input.variables(),
              input.rows().filter(search.estimator.estimateSelectivity(condition)),
              search.model.estimateRowProcessing(input.rows().expected()),
              () -> "Filter " + search.variables.format(condition)));
    }
    return candidates;
  }

  private List<Candidate> planCompute(Relation.Compute compute, BitSet required, Goal goal) {
    Map<Integer, Expression> definitions = new LinkedHashMap<>(compute.definitions());
    // A volatile call can have side effects, so it runs even if nothing reads its value.
    definitions
        .entrySet()
        .removeIf(
            entry -> !required.get(entry.getKey()) && !Expressions.isVolatile(entry.getValue()));
    return computeVariables(
        plan(compute.input(), Variables.addReferences(required, definitions.values()), goal),
        required,
        definitions);
  }

  private List<Candidate> computeVariables(
      List<Candidate> inputs, BitSet required, Map<Integer, Expression> definitions) {
    List<Candidate> candidates = new ArrayList<>();
    for (Candidate input : inputs) {
      List<Integer> outputs =
          new ArrayList<>(Search.selectOutputs(input.variables(), required, input.distribution()));
      outputs.addAll(definitions.keySet());
      candidates.add(search.project(input, outputs, definitions));
    }
    return candidates;
  }

  private JoinInput planJoinInput(Relation relation, BitSet required) {
    // An unused select list, as in EXISTS (SELECT 1 ...), must not hide a table from lookup joins.
    if (relation instanceof Relation.Compute(var input, var definitions)
        && definitions.keySet().stream().noneMatch(required::get)
        && definitions.values().stream().noneMatch(Expressions::isVolatile)) {
      return planJoinInput(input, required);
    }
    return JoinInput.of(relation, plan(relation, required, Goal.NONE));
  }

  private List<Candidate> planJoin(Relation.Join join, BitSet required) {
    List<Expression> conjuncts = join.conjuncts();
    BitSet needed = Variables.addReferences(required, conjuncts);
    JoinInput left = planJoinInput(join.left(), needed);
    JoinInput right = planJoinInput(join.right(), needed);
    Cardinality rows = estimateJoinRows(join, left, right);
    List<JoinKind> kinds = getKinds(join.type());
    JoinPlanner planner =
        new JoinPlanner(search, left, right, kinds.getFirst(), conjuncts, required, rows);
    if (join.type() == JoinType.NULL_AWARE_ANTI && !planner.hasSingleKey()) {
      Expression mayBeEqual =
          new Expression.Coalesce(
              List.of(Expressions.combineConjuncts(conjuncts), Constant.TRUE), SqlType.BOOLEAN);
      planner =
          new JoinPlanner(
              search, left, right, JoinKind.PROBE_ANTI, List.of(mayBeEqual), required, rows);
    }
    List<Candidate> candidates = planner.planJoin();
    if (kinds.size() > 1) {
      candidates.addAll(
          new JoinPlanner(search, right, left, kinds.getLast(), conjuncts, required, rows)
              .planJoin());
    }
    if (join.type() == JoinType.SEMI) {
      candidates.addAll(planSemijoinFromKeys(join, left, right, required, rows));
    }
    return search.prune(candidates);
  }

  /** Reduces the left side by the right side's distinct keys, so that it can be read by seeks. */
  private List<Candidate> planSemijoinFromKeys(
      Relation.Join join, JoinInput left, JoinInput right, BitSet required, Cardinality rows) {
    Set<Integer> keys = new LinkedHashSet<>();
    for (Expression conjunct : join.conjuncts()) {
      if (!(conjunct
              instanceof Comparison(var operator, ColumnReference first, ColumnReference second))
          || operator != ComparisonOperator.EQUAL
          || right.variables().get(first.index()) == right.variables().get(second.index())) {
        return List.of();
      }
      keys.add(right.variables().get(first.index()) ? first.index() : second.index());
    }
    if (keys.isEmpty()) {
      return List.of();
    }
    Relation.Aggregate distinct =
        new Relation.Aggregate(join.right(), List.copyOf(keys), List.of(), List.of());
    AggregationPlanner planner =
        new AggregationPlanner(search, distinct.groupKeys(), List.of(), List.of());
    JoinInput keyRows =
        JoinInput.of(
            distinct,
            planner.planAggregation(right.candidates(), planner.estimateGroups(right.rows(), 1)));
    List<Candidate> candidates =
        new JoinPlanner(search, keyRows, left, JoinKind.INNER, join.conjuncts(), required, rows)
            .planJoin();
    candidates.addAll(
        new JoinPlanner(
                search, left, keyRows, JoinKind.PROBE_SEMI, join.conjuncts(), required, rows)
            .planJoin());
    return candidates;
  }

  /** Returns the kind with the left side as the probe, then the one with the right, if any. */
  static List<JoinKind> getKinds(JoinType type) {
    return switch (type) {
      case INNER -> List.of(JoinKind.INNER, JoinKind.INNER);
      case LEFT -> List.of(JoinKind.PROBE_OUTER, JoinKind.BUILD_OUTER);
      case FULL -> List.of(JoinKind.FULL, JoinKind.FULL);
      case SINGLE -> List.of(JoinKind.SINGLE);
      case SEMI -> List.of(JoinKind.PROBE_SEMI, JoinKind.BUILD_SEMI);
      case ANTI -> List.of(JoinKind.PROBE_ANTI, JoinKind.BUILD_ANTI);
      case NULL_AWARE_ANTI -> List.of(JoinKind.NULL_AWARE_ANTI);
    };
  }

  private Cardinality estimateJoinRows(
      Relation.Join join, JoinInput leftInput, JoinInput rightInput) {
    Cardinality left = leftInput.rows();
    Cardinality right = rightInput.rows();
    Cardinality pairs = search.estimator.estimateJoin(List.of(left, right), join.conjuncts());
    double matchFraction =
        new JoinPlanner(
                search,
                leftInput,
                rightInput,
                JoinKind.INNER,
                join.conjuncts(),
                new BitSet(),
                pairs)
            .getMatchFraction();
    double matchedRows = Math.min(left.expected() * matchFraction, pairs.expected());
    return switch (join.type()) {
      case INNER -> pairs;
      case LEFT -> pairs.max(left);
      case FULL -> pairs.max(left).max(right);
      case SINGLE -> left;
      case SEMI -> new Cardinality(matchedRows, Math.min(left.pessimistic(), pairs.pessimistic()));
      // A query that asks for the rows without a match expects some.
      case ANTI, NULL_AWARE_ANTI -> left.filter(Math.max(0.1, 1 - matchedRows / left.expected()));
    };
  }

  private Candidate planSort(Relation.Sort sort, BitSet required, Goal outerGoal) {
    Goal goal =
        new Goal(sort.keys(), outerGoal.order().isEmpty() ? outerGoal.limit() : RowLimit.NONE);
    Goal sortGoal = outerGoal.isEstimate() ? new Goal(sort.keys(), RowLimit.NONE) : goal;
    BitSet needed = (BitSet) required.clone();
    sort.keys().forEach(key -> needed.set(key.columnIndex()));
    return search
        .findBest(
            plan(sort.input(), needed, goal),
            input -> {
              if (input.distribution().kind() == Distribution.Kind.ORDERED_GATEWAY) {
                return input;
              }
              Candidate reduced =
                  input.isDistributed() && sortGoal.hasLimit() ? addSort(input, sortGoal) : input;
              return addSort(search.gather(reduced, needed), sortGoal);
            })
        .withDistribution(search.atGateway);
  }

  private Candidate addSort(Candidate input, Goal goal) {
    List<OrderKey> keys = new ArrayList<>();
    for (OrderKey key : goal.order()) {
      keys.add(
          new OrderKey(input.getColumn(key.columnIndex()), key.descending(), key.nullsFirst()));
    }
    return input
        .addOperator(
            node -> new PlanNode.Sort(node, keys, goal.limit()),
            input.variables(),
            input.rows().limit(goal.estimateRowCount() * input.getTaskCount()),
            search.model.estimateSort(input.rows().expected(), goal.estimateRowCount()),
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

  private Candidate planLimit(Relation.Limit limit, BitSet required) {
    Goal goal = new Goal(List.of(), limit.limit());
    return search.findBest(
        plan(limit.input(), required, goal),
        input -> {
          // A task that stopped reading a repartition would block the producers of the other tasks.
          boolean canStopEarly =
              input.distribution().kind() == Distribution.Kind.RANGES && goal.hasLimit();
          return addLimit(
              search.gather(canStopEarly ? addLimit(input, goal) : input, required), goal);
        });
  }

  private Candidate addLimit(Candidate input, Goal goal) {
    RowLimit limit = goal.limit();
    return input.addOperator(
        node -> new PlanNode.Limit(node, limit, input.isDistributed()),
        input.variables(),
        input.rows().limit(goal.estimateRowCount() * input.getTaskCount()),
        Cost.ZERO,
        () ->
            (input.isDistributed() ? "Partial Limit " : "Limit ")
                + (goal.hasLimit() ? search.variables.format(limit.count()) : "ALL")
                + (limit.offset().equals(RowLimit.ABSENT)
                    ? ""
                    : " offset " + search.variables.format(limit.offset())));
  }

  private Candidate planUnion(Relation.Union union, BitSet required) {
    List<Integer> columns =
        IntStream.range(0, union.outputs().size())
            .filter(column -> required.get(union.outputs().get(column)))
            .boxed()
            .toList();
    List<Candidate> inputs = new ArrayList<>();
    for (Projection input : union.inputs()) {
      inputs.add(
          planAtGateway(
              new Projection(
                  input.relation(), columns.stream().map(input.outputs()::get).toList())));
    }
    return new Candidate(
        () -> new PlanNode.UnionAll(inputs.stream().map(Candidate::createNode).toList()),
        inputs,
        columns.stream().map(union.outputs()::get).toList(),
        inputs.stream().map(Candidate::rows).reduce(Cardinality::plus).orElseThrow(),
        inputs.stream().map(Candidate::price).reduce(Price.ZERO, Price::alongside),
        search.atGateway,
        () -> "Union All");
  }
}
