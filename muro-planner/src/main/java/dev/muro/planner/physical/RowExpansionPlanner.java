package dev.muro.planner.physical;

import dev.muro.exec.plan.OrderKey;
import dev.muro.exec.plan.PlanNode;
import dev.muro.planner.logical.Projection;
import dev.muro.planner.logical.Relation;
import dev.muro.planner.logical.Variables;
import dev.muro.sql.plan.JoinType;
import dev.muro.types.SqlArray;
import dev.muro.types.expr.Expression.Constant;
import dev.muro.types.window.WindowCall;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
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

  Candidate planWindow(Relation.Window window, BitSet required) {
    BitSet needed =
        Variables.addReferences(
            required,
            window.calls().stream().flatMap(call -> call.listExpressions().stream()).toList());
    concatenate(window.partitionKeys(), window.orderKeys())
        .forEach(key -> needed.set(key.columnIndex()));
    Candidate input = gatherInput(window.input(), needed);
    List<WindowCall> calls =
        window.calls().stream().map(call -> call.mapExpressions(input::resolve)).toList();
    return input.addOperator(
        node ->
            new PlanNode.Window(
                node,
                resolveKeys(window.partitionKeys(), input),
                resolveKeys(window.orderKeys(), input),
                calls),
        concatenate(input.variables(), window.results()),
        input.rows(),
        search.model.estimateRowProcessing(input.rows().expected() * calls.size()),
        () ->
            "Window "
                + search.variables.format(
                    window.results().stream().map(search.variables::getReference).toList(), ", "));
  }

  Candidate planApply(Relation.Apply apply, BitSet required) {
    Candidate input =
        gatherInput(
            apply.input(),
            Variables.addReferences(
                required, concatenate(apply.arguments(), List.of(apply.guard()))));
    Candidate subplan =
        planRepeated(
            new Projection(
                apply.subquery().relation(),
                apply.subquery().outputs().stream().filter(required::get).distinct().toList()));
    return new Candidate(
        () ->
            new PlanNode.Apply(
                input.createNode(),
                subplan.createNode(),
                RelationPlanner.getKinds(apply.type()).getFirst(),
                subplan.variables().size(),
                apply.parameterIndexes(),
                input.resolve(apply.arguments()),
                input.resolve(apply.guard())),
        List.of(input, subplan),
        concatenate(input.variables(), subplan.variables()),
        input.rows().scale(apply.type() == JoinType.SINGLE ? 1 : subplan.rows().expected()),
        input.price().then(subplan.price().cost().times(input.rows().expected())),
        search.atGateway,
        () -> "Apply for each " + search.variables.format(apply.arguments(), ", "));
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
        relations.plan(relation, required, Goal.NONE), input -> search.gather(input, required));
  }

  private static List<OrderKey> resolveKeys(List<OrderKey> keys, Candidate input) {
    return keys.stream()
        .map(
            key ->
                new OrderKey(
                    input.getColumn(key.columnIndex()), key.descending(), key.nullsFirst()))
        .toList();
  }

  private static <T> List<T> concatenate(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
