package dev.muro.planner.logical;

import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;

/** Exposes the join conditions and table predicates that a disjunction hides. */
final class DisjunctionFactoring {
  private DisjunctionFactoring() {}

  /** Rewrites each {@code (a AND b) OR (a AND c)} of {@code conjuncts} as {@code a, b OR c}. */
  static List<Expression> factorConjuncts(List<Expression> conjuncts) {
    List<Expression> factored = new ArrayList<>();
    for (Expression conjunct : conjuncts) {
      List<List<Expression>> branches = splitBranches(conjunct);
      List<Expression> common =
          branches.size() < 2
              ? List.of()
              : branches.getFirst().stream()
                  .filter(
                      term ->
                          SafeExpressions.neverFails(term)
                              && branches.stream().allMatch(branch -> branch.contains(term)))
                  .toList();
      factored.addAll(common);
      factored.add(
          common.isEmpty() ? conjunct : combineBranches(branches, term -> !common.contains(term)));
    }
    factored.removeIf(Expression.Constant.TRUE::equals);
    return factored;
  }

  /**
   * Returns the predicates over {@code variables} that the disjunctions of {@code conjuncts} imply.
   */
  static List<Expression> derivePredicates(List<Expression> conjuncts, BitSet variables) {
    return conjuncts.stream()
        .map(DisjunctionFactoring::splitBranches)
        .filter(branches -> branches.size() > 1)
        .map(
            branches ->
                combineBranches(
                    branches,
                    term ->
                        Variables.readsOnly(term, variables) && SafeExpressions.neverFails(term)))
        .filter(predicate -> !predicate.equals(Expression.Constant.TRUE))
        .toList();
  }

  private static List<List<Expression>> splitBranches(Expression conjunct) {
    return conjunct instanceof Expression.Or(var operands)
        ? operands.stream().map(Expressions::splitConjuncts).toList()
        : List.of();
  }

  /** Returns the disjunction of the terms that pass {@code filter}; true if a branch has none. */
  private static Expression combineBranches(
      List<List<Expression>> branches, Predicate<Expression> filter) {
    List<Expression> operands =
        branches.stream()
            .map(branch -> Expressions.combineConjuncts(branch.stream().filter(filter).toList()))
            .toList();
    return operands.contains(Expression.Constant.TRUE)
        ? Expression.Constant.TRUE
        : new Expression.Or(operands);
  }
}
