package dev.muro.planner.physical;

import dev.muro.exec.plan.JoinKind;
import dev.muro.exec.plan.OrderKey;
import dev.muro.exec.plan.PlanNode;
import dev.muro.planner.logical.Projection;
import dev.muro.planner.logical.Relation;
import dev.muro.planner.logical.Variables;
import dev.muro.sql.plan.JoinType;
import dev.muro.types.SqlArray;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expression.Constant;
import dev.muro.types.window.WindowCall;
import dev.muro.types.window.WindowFrame;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Plans the operators that add columns or rows to their input and have one physical form. */
final class RowExpansionPlanner {
  /** The guess for the elements of an array, and for the rounds of a recursion. */
  private static final double DEFAULT_REPETITION_COUNT = 10;

  private final Search search;
  private final RelationPlanner relations;

  RowExpansionPlanner(Search search) {
    this.search = search;
    this.relations = new RelationPlanner(search);
  }

  List<Candidate> planUnnest(Relation.Unnest unnest, BitSet required) {
    List<Candidate> candidates = new ArrayList<>();
    for (Candidate input :
        relations.plan(
            unnest.input(), Variables.addReferences(required, unnest.arrays()), Goal.NONE)) {
      Cardinality rows =
          input
              .rows()
              .scale(
                  (unnest.arrays().getFirst() instanceof Constant constant
                          && constant.getValue() instanceof SqlArray array)
                      ? array.size()
                      : DEFAULT_REPETITION_COUNT);
      candidates.add(
          input
              .addOperator(
                  node -> new PlanNode.Unnest(node, input.resolve(unnest.arrays())),
                  concatenate(input.variables(), unnest.results()),
                  rows,
                  search.model.estimateRowProcessing(rows.expected()),
                  () -> "Unnest " + search.variables.format(unnest.arrays(), ", "))
              .withDistribution(input.distribution().withKeys(Set.of(), List.of())));
    }
    return candidates;
  }

  Candidate planWindow(Relation.Window window, BitSet required, Goal goal) {
    List<OrderKey> keys = concatenate(window.partitionKeys(), window.orderKeys());
    BitSet needed =
        Variables.addReferences(
            OrderPlanner.addKeys(required, keys),
            window.calls().stream().flatMap(call -> call.listExpressions().stream()).toList());
    Candidate input =
        planWindowInput(window, needed, goal.isOrderedBy(keys) ? goal : Goal.NONE)
            .withDistribution(
                !goal.order().isEmpty() && goal.isOrderedBy(keys)
                    ? search.orderedAtGateway
                    : search.atGateway);
    List<WindowCall> calls =
        window.calls().stream().map(call -> call.mapExpressions(input::resolve)).toList();
    return input.addOperator(
        node ->
            new PlanNode.Window(
                node,
                input.resolveKeys(window.partitionKeys()),
                input.resolveKeys(window.orderKeys()),
                calls),
        concatenate(input.variables(), window.results()),
        input.rows(),
        search.model.estimateRowProcessing(input.rows().expected() * calls.size()),
        () ->
            "Window "
                + search.variables.format(
                    window.results().stream().map(search.variables::getReference).toList(), ", "));
  }

  /** Returns the sorted input, without the rows that the first rows of {@code goal} do not read. */
  private Candidate planWindowInput(Relation.Window window, BitSet needed, Goal goal) {
    List<OrderKey> keys =
        window.calls().stream().allMatch(RowExpansionPlanner::endsAtPeers)
            ? concatenate(window.partitionKeys(), window.orderKeys())
            : window.partitionKeys();
    Candidate allRows = gatherInput(window.input(), needed);
    if (!goal.hasExactLimit() || keys.isEmpty() || !search.hasExtendedSeeks) {
      return allRows;
    }
    OrderPlanner orders = new OrderPlanner(search);
    Goal inputGoal = orders.createPrefixGoal(goal, keys, allRows.rows(), false);
    return orders.addPrefixLimit(
        search.findBest(
            relations.plan(window.input(), needed, inputGoal), each -> search.gather(each, needed)),
        inputGoal,
        false);
  }

  /** Returns whether {@code call} reads no row after the last peer of the current one. */
  private static boolean endsAtPeers(WindowCall call) {
    return switch (call.function()) {
      case ROW_NUMBER, RANK, DENSE_RANK -> true;
      case PERCENT_RANK, CUME_DIST, NTILE, LEAD -> false;
      case LAG ->
          call.arguments().get(1) instanceof Constant offset
              && offset.getValue() instanceof Long rowCount
              && rowCount >= 0;
      case FIRST_VALUE, LAST_VALUE, NTH_VALUE, AGGREGATE ->
          call.frame().end().kind().compareTo(WindowFrame.BoundKind.CURRENT_ROW) <= 0;
    };
  }

  List<Candidate> planApply(Relation.Apply apply, BitSet required, Goal goal) {
    BitSet needed =
        Variables.addReferences(required, concatenate(apply.arguments(), List.of(apply.guard())));
    Relation subquery = apply.subquery().relation();
    List<Integer> outputs =
        apply.subquery().outputs().stream().filter(required::get).distinct().toList();
    if (apply.type() == JoinType.INNER && hasAtMostOneRow(apply.input())) {
      // The subquery runs once, so its order and limit are those of the whole.
      Candidate input = gatherInput(apply.input(), needed);
      BitSet subqueryRequired = Variables.toSet(outputs);
      return new RelationPlanner(search.createLocalSearch())
              .plan(
                  subquery,
                  subqueryRequired,
                  goal.isOrderWithin(subqueryRequired) ? goal : Goal.NONE)
              .stream()
              .map(
                  subplan ->
                      applySubplan(apply, input, search.project(subplan, outputs, Map.of()))
                          .withDistribution(subplan.distribution()))
              .toList();
    }
    Candidate subplan = planRepeated(new Projection(subquery, outputs));
    Goal inputGoal =
        goal.isOrderWithin(apply.input().getVariables()) ? goal.scaleEstimate(1) : Goal.NONE;
    List<Candidate> candidates = new ArrayList<>();
    for (Candidate rows : relations.plan(apply.input(), needed, inputGoal)) {
      Candidate input = search.gather(rows, needed);
      candidates.add(
          applySubplan(
              apply,
              inputGoal.stopsEarly(input)
                  ? input.withRows(input.rows().limit(inputGoal.rowCount()))
                  : input,
              subplan));
    }
    return search.prune(candidates);
  }

  private static boolean hasAtMostOneRow(Relation relation) {
    return switch (relation) {
      case Relation.Source(PlanNode.ValueRows(var rows), _, _, _) -> rows.size() == 1;
      case Relation.Compute compute -> hasAtMostOneRow(compute.input());
      case Relation.Filter filter -> hasAtMostOneRow(filter.input());
      case Relation.Join join -> join.type() == JoinType.SINGLE && hasAtMostOneRow(join.left());
      case Relation.Apply apply ->
          apply.type() == JoinType.SINGLE && hasAtMostOneRow(apply.input());
      default -> false;
    };
  }

  private Candidate applySubplan(Relation.Apply apply, Candidate input, Candidate subplan) {
    return createApply(
        input,
        subplan,
        RelationPlanner.getKinds(apply.type()).getFirst(),
        apply.parameterIndexes(),
        apply.arguments(),
        apply.guard());
  }

  /** See {@link PlanNode.Apply}. {@code input} is at the gateway. */
  Candidate createApply(
      Candidate input,
      Candidate subplan,
      JoinKind kind,
      List<Integer> parameterIndexes,
      List<Expression> arguments,
      Expression guard) {
    // Each run can be a round trip, so an underestimate costs far more here than in a join.
    double runCount = Math.sqrt(input.rows().expected() * input.rows().pessimistic());
    return new Candidate(
        () ->
            new PlanNode.Apply(
                input.createNode(),
                subplan.createNode(),
                kind,
                subplan.variables().size(),
                parameterIndexes,
                input.resolve(arguments),
                input.resolve(guard)),
        List.of(input, subplan),
        concatenate(input.variables(), subplan.variables()),
        input.rows().scale(kind == JoinKind.SINGLE ? 1 : subplan.rows().expected()),
        input.price().then(subplan.price().cost().times(runCount)),
        input.distribution(),
        () -> "Apply for each " + search.variables.format(arguments, ", "));
  }

  Candidate planRecursion(Relation.Recursion recursion) {
    Candidate anchor = relations.planAtGateway(recursion.anchor());
    Candidate step = planRepeated(recursion.step());
    return new Candidate(
        () ->
            new PlanNode.Recursion(
                anchor.createNode(),
                step.createNode(),
                recursion.parameterIndex(),
                recursion.distinct()),
        List.of(anchor, step),
        recursion.outputs(),
        anchor.rows().plus(step.rows().scale(DEFAULT_REPETITION_COUNT)),
        anchor.price().then(step.price().cost().times(DEFAULT_REPETITION_COUNT)),
        search.atGateway,
        () -> recursion.distinct() ? "Recursive Union" : "Recursive Union All");
  }

  private Candidate planRepeated(Projection subquery) {
    return new RelationPlanner(search.createLocalSearch()).planAtGateway(subquery);
  }

  private Candidate gatherInput(Relation relation, BitSet required) {
    return search.findBest(
        relations.planWithoutGoal(relation, required).candidates(),
        input -> search.gather(input, required));
  }

  private static <T> List<T> concatenate(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
