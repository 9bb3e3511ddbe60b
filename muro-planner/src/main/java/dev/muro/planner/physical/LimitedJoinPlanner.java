package dev.muro.planner.physical;

import dev.muro.exec.plan.JoinKind;
import dev.muro.planner.logical.Relation;
import dev.muro.planner.logical.Variables;
import dev.muro.types.expr.Expression;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Plans a join whose consumer has a limit as a pipeline: one input streams in the consumer's order,
 * and lookup joins that keep this order add the others. It then reads only the rows that it needs.
 */
final class LimitedJoinPlanner {
  private final Search search;
  private final List<Expression> conjuncts;
  private final BitSet required;
  private final Goal goal;

  /** The rows of the whole join. */
  private final Cardinality rows;

  LimitedJoinPlanner(
      Search search, List<Expression> conjuncts, BitSet required, Goal goal, Cardinality rows) {
    this.search = search;
    this.conjuncts = conjuncts;
    this.required = required;
    this.goal = goal;
    this.rows = rows;
  }

  /**
   * Returns a pipeline for each of {@code relations} that can stream; {@code inputs} match them.
   */
  List<Candidate> planInnerJoin(List<Relation> relations, List<JoinInput> inputs) {
    List<Candidate> candidates = new ArrayList<>();
    for (int index = 0; index < inputs.size(); index++) {
      List<JoinInput> remaining = new ArrayList<>(inputs);
      JoinInput first = remaining.remove(index);
      if (remaining.stream().allMatch(input -> input.table() != null)) {
        streamProbeSide(relations.get(index), first)
            .map(probe -> joinRemaining(probe, first, remaining))
            .ifPresent(candidates::add);
      }
    }
    return candidates;
  }

  /** Returns the pipelines of an outer join, semijoin or antijoin. */
  List<Candidate> planJoin(Relation relation, JoinInput left, JoinInput right, JoinKind kind) {
    if (right.table() == null) {
      return List.of();
    }
    JoinPlanner join = new JoinPlanner(search, left, right, kind, conjuncts, required, rows);
    return streamProbeSide(relation, left)
        .map(probe -> join.planLookupJoins(probe, goal.limit()))
        .orElse(List.of());
  }

  /** Returns the best plan for the first rows of {@code relation}, with only those as its rows. */
  private Optional<Candidate> streamProbeSide(Relation relation, JoinInput input) {
    if (!search.hasExtendedSeeks
        || !goal.hasLimit()
        || !goal.isOrderWithin(input.variables())
        || (goal.order().isEmpty() && rows.expected() <= goal.rowCount())) {
      return Optional.empty();
    }
    Goal inputGoal = goal.scaleEstimate(input.rows().expected() / rows.expected());
    return new RelationPlanner(search)
        .plan(relation, Variables.addReferences(required, conjuncts), inputGoal).stream()
            .filter(inputGoal::stopsEarly)
            .min(Comparator.comparingDouble(search::computeScore))
            .map(probe -> probe.withRows(probe.rows().limit(inputGoal.rowCount())));
  }

  /** Adds the input whose lookups leave the fewest rows next. Returns null if one has no index. */
  private @Nullable Candidate joinRemaining(
      Candidate probe, JoinInput joined, List<JoinInput> remaining) {
    record Step(Candidate join, JoinInput input, JoinInput result) {}
    if (remaining.isEmpty()) {
      return probe;
    }
    List<Step> steps = new ArrayList<>();
    for (JoinInput input : remaining) {
      BitSet variables =
          Variables.addAll(joined.variables(), input.variables().stream().boxed().toList());
      List<Expression> connecting = new ArrayList<>();
      List<Expression> pending = new ArrayList<>();
      for (Expression conjunct : conjuncts) {
        if (!Variables.readsOnly(conjunct, variables)) {
          pending.add(conjunct);
        } else if (!Variables.readsOnly(conjunct, joined.variables())) {
          connecting.add(conjunct);
        }
      }
      Cardinality pairs =
          search.estimator.estimateJoin(List.of(joined.rows(), input.rows()), connecting);
      BitSet outputs = Variables.addReferences(required, pending);
      for (Candidate join :
          new JoinPlanner(search, joined, input, JoinKind.INNER, connecting, outputs, pairs)
              .planLookupJoins(probe, goal.limit())) {
        steps.add(new Step(join, input, new JoinInput(List.of(join), variables, pairs, null)));
      }
    }
    return steps.stream()
        .min(
            Comparator.<Step>comparingDouble(step -> step.result().rows().expected())
                .thenComparingDouble(step -> search.computeScore(step.join())))
        .map(
            step ->
                joinRemaining(
                    step.join(),
                    step.result(),
                    remaining.stream()
                        .filter(input -> !input.variables().equals(step.input().variables()))
                        .toList()))
        .orElse(null);
  }
}
