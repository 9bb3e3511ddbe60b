package dev.muro.planner;

import dev.muro.types.EvaluationContext;
import java.util.Arrays;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The plans of one statement: one for each class of its parameters' values. Thread-safe. */
public final class PlanCache {
  private static final int MAX_PLAN_COUNT = 8;

  /** Newest first. Concurrent updates may lose a plan, which is then made again. */
  private volatile StatementPlan[] plans = {};

  /** Returns a plan that is current for {@code evaluation}, or null. */
  public @Nullable StatementPlan findPlan(QueryEngine engine, EvaluationContext evaluation) {
    for (StatementPlan plan : plans) {
      if (engine.isCurrent(plan, evaluation)) {
        return plan;
      }
    }
    return null;
  }

  /** Adds {@code plan}, which replaces the others for the parameters of {@code evaluation}. */
  public void addPlan(StatementPlan plan, EvaluationContext evaluation) {
    plans =
        Stream.concat(
                Stream.of(plan),
                Arrays.stream(plans)
                    .filter(other -> !other.getParameterClass().contains(evaluation)))
            .limit(MAX_PLAN_COUNT)
            .toArray(StatementPlan[]::new);
  }
}
