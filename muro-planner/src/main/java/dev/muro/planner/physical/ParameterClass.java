package dev.muro.planner.physical;

import dev.muro.common.MuroException;
import dev.muro.types.EvaluationContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * The parameter values for which a plan was made. It grows while its statement is planned, and is
 * thread-safe once that plan is published.
 */
public final class ParameterClass {
  /** The result of a feature whose parameters are absent or make it fail. */
  static final long UNKNOWN = Long.MIN_VALUE;

  private record Condition(ToLongFunction<EvaluationContext> feature, long expectedResult) {}

  private final List<Condition> conditions = new ArrayList<>();

  /** Returns whether the plan suits the parameters of {@code evaluation}, and is right for them. */
  public boolean contains(EvaluationContext evaluation) {
    for (int index = 0; index < conditions.size(); index++) {
      Condition condition = conditions.get(index);
      if (evaluateFeature(condition.feature(), evaluation) != condition.expectedResult()) {
        return false;
      }
    }
    return true;
  }

  /** Keeps the values with the result that {@code feature} has now, and returns that result. */
  long restrictTo(ToLongFunction<EvaluationContext> feature, EvaluationContext evaluation) {
    long result = evaluateFeature(feature, evaluation);
    conditions.add(new Condition(feature, result));
    return result;
  }

  private static long evaluateFeature(
      ToLongFunction<EvaluationContext> feature, EvaluationContext evaluation) {
    try {
      return evaluation.getParameterCount() == 0 ? UNKNOWN : feature.applyAsLong(evaluation);
    } catch (MuroException _) {
      // Execution reports the error, if it needs the value.
      return UNKNOWN;
    }
  }
}
