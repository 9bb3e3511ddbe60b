package dev.muro.planner.physical;

import dev.muro.exec.operator.Rows;
import dev.muro.types.EvaluationContext;

/**
 * The context for whose parameters a search runs. A plan references its search, to describe its
 * operators lazily, and must not retain the parameters through it.
 */
final class PlanningValues {
  private EvaluationContext evaluation;

  PlanningValues(EvaluationContext evaluation) {
    this.evaluation = evaluation;
  }

  EvaluationContext getEvaluation() {
    return evaluation;
  }

  void releaseParameters() {
    evaluation = evaluation.withParameters(Rows.EMPTY);
  }
}
