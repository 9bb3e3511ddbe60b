package dev.muro.planner.physical;

import dev.muro.exec.plan.JoinKind;
import dev.muro.exec.plan.JoinSpecification;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * What a join outputs, whatever its method.
 *
 * @param required the variables that the operators above it read
 */
record JoinShape(JoinKind kind, BitSet required) {
  List<Integer> selectOutputs(
      Candidate probe, List<Integer> buildVariables, Distribution distribution) {
    List<Integer> available = new ArrayList<>();
    if (kind.outputsPairs() || !kind.preservesBuildSide()) {
      available.addAll(probe.variables());
    }
    if (kind.outputsPairs() || kind.preservesBuildSide()) {
      available.addAll(buildVariables);
    }
    return Search.selectOutputs(available, required, distribution);
  }

  JoinSpecification createSpecification(
      Candidate probe,
      List<Integer> buildVariables,
      List<Expression> condition,
      List<Integer> outputs) {
    List<Integer> pair =
        Stream.concat(probe.variables().stream(), buildVariables.stream()).toList();
    return new JoinSpecification(
        kind,
        probe.variables().size(),
        buildVariables.size(),
        Candidate.resolve(Expressions.combineConjuncts(condition), pair),
        outputs.stream().map(pair::indexOf).toList());
  }

  String describe(Search search, String method, List<Expression> condition) {
    return method
        + (kind == JoinKind.INNER
            ? ""
            : " (" + kind.name().toLowerCase(Locale.ROOT).replace('_', ' ') + ")")
        + (condition.isEmpty() ? "" : " on " + search.variables.format(condition, " AND "));
  }
}
