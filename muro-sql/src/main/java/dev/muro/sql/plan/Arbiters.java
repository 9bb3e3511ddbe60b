package dev.muro.sql.plan;

import dev.muro.catalog.IndexDescriptor;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.EvaluationContext;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import dev.muro.types.expr.Implications;
import dev.muro.types.function.Volatility;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The unique indexes of an ON CONFLICT clause.
 *
 * @param candidates the indexes with the clause's keys
 * @param conjuncts those of the clause's index predicate, which must imply a candidate's own; null
 *     if every candidate is an arbiter
 */
public record Arbiters(List<Candidate> candidates, @Nullable List<Expression> conjuncts) {
  /** An index, with its predicate as today's binder writes it. */
  public record Candidate(IndexDescriptor index, Expression predicate) {}

  public static Arbiters of(List<IndexDescriptor> indexes) {
    return new Arbiters(
        indexes.stream().map(index -> new Candidate(index, Expression.Constant.TRUE)).toList(),
        null);
  }

  /** Returns whether the indexes depend on a parameter or a setting. */
  public boolean dependsOnExecution() {
    return conjuncts != null
        && candidates.stream().anyMatch(candidate -> candidate.index().predicate() != null)
        && conjuncts.stream()
            .anyMatch(conjunct -> Expressions.getVolatility(conjunct) == Volatility.STABLE);
  }

  /** Returns the indexes for the values of {@code evaluation}, or fails with 42P10. */
  public List<IndexDescriptor> selectIndexes(EvaluationContext evaluation) {
    if (conjuncts == null) {
      return candidates.stream().map(Candidate::index).toList();
    }
    List<Expression> facts =
        dependsOnExecution()
            ? conjuncts.stream()
                .map(conjunct -> Expressions.foldConstants(conjunct, evaluation))
                .toList()
            : conjuncts;
    List<IndexDescriptor> indexes =
        candidates.stream()
            .filter(
                candidate ->
                    candidate.index().predicate() == null
                        || Implications.isImplied(candidate.predicate(), facts))
            .map(Candidate::index)
            .toList();
    if (indexes.isEmpty()) {
      throw new MuroException(
          SqlState.INVALID_COLUMN_REFERENCE,
          "there is no unique or exclusion constraint matching the ON CONFLICT specification");
    }
    return indexes;
  }
}
