package dev.muro.planner.workload;

import dev.muro.catalog.Catalog;
import dev.muro.common.MuroException;
import dev.muro.planner.physical.ParameterClass;
import dev.muro.planner.physical.PhysicalPlan;
import dev.muro.planner.physical.PhysicalPlanner;
import dev.muro.planner.physical.PlanningEnvironment;
import dev.muro.sql.ast.Statement;
import dev.muro.sql.binder.Binder;
import dev.muro.sql.binder.NameResolver;
import dev.muro.sql.parser.SqlParser;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.sql.plan.LogicalPlan;
import dev.muro.types.EvaluationContext;
import java.util.List;
import java.util.Optional;

/**
 * Plans one recorded query for hypothetical layouts with the planner that executions use. It does
 * no I/O and reads no clock. Immutable.
 */
public final class WhatIfPlanner {
  private final LogicalPlan query;
  private final EvaluationContext evaluation;

  private WhatIfPlanner(LogicalPlan query, EvaluationContext evaluation) {
    this.query = query;
    this.evaluation = evaluation;
  }

  /**
   * Binds {@code statement} to {@code catalog}, which may be hypothetical too. Returns empty if it
   * is not a valid query of that catalog's tables.
   */
  public static Optional<WhatIfPlanner> bind(RecordedStatement statement, Catalog catalog) {
    return bindAction(statement, catalog).orElse(null) instanceof BoundStatement.Query query
        ? Optional.of(
            new WhatIfPlanner(
                query.plan(), EvaluationContext.decode(statement.evaluationContext())))
        : Optional.empty();
  }

  /** Returns what {@code statement} does, or empty if it is not valid for {@code catalog}. */
  public static Optional<BoundStatement.Action> bindAction(
      RecordedStatement statement, Catalog catalog) {
    try {
      // The query that evaluates the arguments of EXECUTE is recorded with the text of that.
      return Optional.of(SqlParser.parse(statement.sql()).getFirst())
          .filter(syntax -> !(syntax instanceof Statement.SessionStatement))
          .map(
              syntax ->
                  Binder.bind(
                          syntax,
                          new NameResolver(catalog, List.of(), statement.decodeSearchPath()),
                          statement.parameterTypes(),
                          /* isCursor= */ false)
                      .action());
    } catch (MuroException _) {
      return Optional.empty();
    }
  }

  /** Returns the best plan in {@code environment}, whose catalog must be the bound one. */
  public PhysicalPlan plan(PlanningEnvironment environment) {
    return PhysicalPlanner.plan(query, environment, true, evaluation, new ParameterClass());
  }
}
