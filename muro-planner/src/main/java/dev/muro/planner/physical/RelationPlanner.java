package dev.muro.planner.physical;

import dev.muro.exec.plan.JoinKind;
import dev.muro.exec.plan.OrderKey;
import dev.muro.exec.plan.PlanNode;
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
      case Relation.InnerJoin join -> planInnerJoin(join, required, goal);
      case Relation.Join join -> planJoin(join, required, goal);
      case Relation.Aggregate aggregate -> planAggregate(aggregate, goal);
      case Relation.Sort sort -> List.of(new OrderPlanner(search).planSort(sort, required, goal));
      case Relation.Limit limit -> List.of(new OrderPlanner(search).planLimit(limit, required));
      case Relation.Union union -> List.of(planUnion(union, required, goal));
      case Relation.Unnest unnest -> new RowExpansionPlanner(search).planUnnest(unnest, required);
      case Relation.Window window ->
          List.of(new RowExpansionPlanner(search).planWindow(window, required, goal));
      case Relation.Apply apply -> new RowExpansionPlanner(search).planApply(apply, required, goal);
      case Relation.Recursion recursion ->
          List.of(new RowExpansionPlanner(search).planRecursion(recursion));
    };
  }

  private List<Candidate> planInnerJoin(Relation.InnerJoin join, BitSet required, Goal goal) {
    if (!goal.hasLimit()) {
      return searchJoinOrders(join, required, null).plain().candidates();
    }
    JoinInput whole = planWithoutGoal(join, required);
    List<Candidate> candidates = new ArrayList<>(whole.candidates());
    if (!search.options.keepsJoinOrder()) {
      candidates.addAll(
          new LimitedJoinPlanner(search, join.conjuncts(), required, goal, whole.rows())
              .planInnerJoin(join.inputs(), planJoinInputs(join, required)));
    }
    return candidates;
  }

  private List<JoinInput> planJoinInputs(Relation.InnerJoin join, BitSet required) {
    BitSet needed = Variables.addReferences(required, join.conjuncts());
    return join.inputs().stream().map(input -> planJoinInput(input, needed)).toList();
  }

  private JoinOrderSearch.Plans searchJoinOrders(
      Relation.InnerJoin join, BitSet required, @Nullable EagerAggregation aggregation) {
    return new JoinOrderSearch(
            search, planJoinInputs(join, required), join.conjuncts(), required, aggregation)
        .findPlans();
  }

  private List<Candidate> planAggregate(Relation.Aggregate aggregate, Goal goal) {
    AggregationPlanner planner =
        new AggregationPlanner(
            search, aggregate.groupKeys(), aggregate.calls(), aggregate.results());
    BitSet required = planner.getInputVariables();
    OrderPlanner orders = new OrderPlanner(search);
    Candidate extremeRows = orders.planExtremeRows(aggregate, required);
    if (extremeRows != null) {
      return planner.planAggregation(List.of(extremeRows), Cardinality.of(1));
    }
    List<Candidate> candidates = new ArrayList<>(planAllGroups(aggregate, planner));
    if (goal.hasExactLimit()) {
      Cardinality inputRows = planWithoutGoal(aggregate.input(), required).rows();
      for (Candidate input : orders.planFirstGroups(aggregate, required, goal, inputRows)) {
        candidates.addAll(
            planner.planAggregation(List.of(input), input.rows().limit(goal.rowCount())));
      }
    }
    return candidates;
  }

  private List<Candidate> planAllGroups(Relation.Aggregate aggregate, AggregationPlanner planner) {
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
      List<Candidate> inputs = planWithoutGoal(aggregate.input(), required).candidates();
      return planner.planAggregation(inputs, planner.estimateGroups(inputs.getFirst().rows(), 1));
    }
    EagerAggregation eager = EagerAggregation.split(search, aggregate, computed);
    JoinOrderSearch.Plans plans =
        searchJoinOrders(join, Variables.addReferences(required, computed.values()), eager);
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
    Expression condition = Expressions.combineConjuncts(filter.conjuncts());
    double selectivity = search.estimator.estimateSelectivity(condition);
    long lockCount =
        filter.conjuncts().stream()
            .filter(each -> GatewayFunctions.isRowRecheck(each) || LockFunctions.locksRow(each))
            .count();
    // A recheck rarely rejects a row, so the limit still says how many rows to lock at first.
    Goal inputGoal =
        lockCount == 0
            ? goal.scaleEstimate(1 / selectivity)
            : goal.order().isEmpty() && lockCount == filter.conjuncts().size()
                ? goal.scaleEstimate(1)
                : Goal.NONE;
    Goal rankGoal = new OrderPlanner(search).findRankLimit(filter);
    List<Candidate> candidates = new ArrayList<>();
    for (Candidate input : plan(filter.input(), needed, rankGoal == null ? inputGoal : rankGoal)) {
      candidates.add(
          input.addOperator(
              node -> new PlanNode.Filter(node, input.resolve(condition)),
              input.variables(),
              input.rows().filter(selectivity),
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
    return planWithoutGoal(relation, required);
  }

  /** Returns the candidates for all rows of {@code relation}, which are planned only once. */
  JoinInput planWithoutGoal(Relation relation, BitSet required) {
    Map<BitSet, JoinInput> planned = search.getJoinInputs(relation);
    JoinInput input = planned.get(required);
    if (input == null) {
      input = JoinInput.of(relation, plan(relation, required, Goal.NONE));
      planned.put(required, input);
    }
    return input;
  }

  private List<Candidate> planJoin(Relation.Join join, BitSet required, Goal goal) {
    if (!goal.hasLimit()) {
      return planJoin(join, required);
    }
    BitSet needed = Variables.addReferences(required, join.conjuncts());
    JoinInput whole = planWithoutGoal(join, required);
    List<Candidate> candidates = new ArrayList<>(whole.candidates());
    candidates.addAll(
        new LimitedJoinPlanner(search, join.conjuncts(), required, goal, whole.rows())
            .planJoin(
                join.left(),
                planJoinInput(join.left(), needed),
                planJoinInput(join.right(), needed),
                getKinds(join.type()).getFirst()));
    return candidates;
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

  private Candidate planUnion(Relation.Union union, BitSet required, Goal goal) {
    List<Integer> columns =
        IntStream.range(0, union.outputs().size())
            .filter(column -> required.get(union.outputs().get(column)))
            .boxed()
            .toList();
    List<Candidate> inputs = new ArrayList<>();
    for (Projection input : union.inputs()) {
      List<Integer> outputs = columns.stream().map(input.outputs()::get).toList();
      if (goal.hasExactLimit() && goal.isOrderWithin(union.getVariables())) {
        List<OrderKey> order =
            goal.order().stream()
                .map(
                    key ->
                        new OrderKey(
                            input.outputs().get(union.outputs().indexOf(key.columnIndex())),
                            key.descending(),
                            key.nullsFirst()))
                .toList();
        Candidate firstRows =
            new OrderPlanner(search)
                .planFirstRows(input.relation(), Variables.toSet(outputs), goal.withOrder(order));
        inputs.add(search.project(firstRows, outputs, Map.of()));
      } else {
        inputs.add(planAtGateway(new Projection(input.relation(), outputs)));
      }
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
