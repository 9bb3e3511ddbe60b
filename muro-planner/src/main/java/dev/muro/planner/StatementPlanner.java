package dev.muro.planner;

import static java.util.Objects.requireNonNull;

import dev.muro.exec.modify.RowModifier;
import dev.muro.exec.operator.Rows;
import dev.muro.exec.plan.PlanNode;
import dev.muro.planner.physical.ParameterClass;
import dev.muro.planner.physical.PhysicalPlan;
import dev.muro.planner.physical.PhysicalPlanner;
import dev.muro.planner.physical.PlannerOptions;
import dev.muro.planner.physical.PlanningEnvironment;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.sql.plan.FunctionEffects;
import dev.muro.sql.plan.LogicalPlan;
import dev.muro.sql.plan.LogicalPlans;
import dev.muro.table.delta.DeferredUpdate;
import dev.muro.types.EvaluationContext;
import dev.muro.types.expr.Expressions;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Plans one statement, for the parameters and settings of {@code evaluation}.
 *
 * @param parameterClass is restricted to the values that may use the plan
 */
record StatementPlanner(
    PlanningEnvironment environment,
    EvaluationContext evaluation,
    FunctionEffects effects,
    boolean isCursor,
    ParameterClass parameterClass) {
  /**
   * Plans a query, a modification or EXPLAIN. Only with {@code mayDistribute} do operators leave
   * the gateway.
   */
  StatementPlan planStatement(BoundStatement statement, boolean mayDistribute) {
    StatementPlan joined = planAction(statement.action(), statement, mayDistribute);
    if (statement.nestedAction() == null
        || (!joined.getRank().isShort()
            && PlannerOptions.parse(evaluation.getSettings()).isForced())) {
      return joined;
    }
    StatementPlan nested = planAction(statement.nestedAction(), statement, false);
    return nested.getRank().isBetterThan(joined.getRank()) ? nested : joined;
  }

  private StatementPlan planAction(
      BoundStatement.Action form, BoundStatement statement, boolean mayDistribute) {
    BoundStatement.Action action = form;
    StatementPlan.Output output = StatementPlan.Output.ROWS;
    if (action instanceof BoundStatement.Explain(var target, var analyze)) {
      action = target;
      output = analyze ? StatementPlan.Output.EXPLAIN_ANALYZE : StatementPlan.Output.EXPLAIN;
    }
    if (action instanceof BoundStatement.CopyFrom copy) {
      action = requireNonNull(copy.insertion(), "insertion").action();
    }
    if (action instanceof BoundStatement.RoutineCall call) {
      action = new BoundStatement.Query(call.plan(), call.writesRows());
    }
    StepPlans steps = StepPlans.create(action, this);
    BoundStatement.Action fallback = steps == null ? statement.fallbackAction() : null;
    return createPlan(
        action instanceof BoundStatement.ModifyingWith with ? with.getMainAction() : action,
        output,
        mayDistribute && !effects.needsGateway(),
        false,
        steps,
        fallback == null ? null : createFallback(fallback));
  }

  /**
   * Plans a part of a statement. With {@code loadsWholeRows}, an update also reads the column
   * groups that it leaves unchanged.
   */
  StatementPlan planStep(BoundStatement.Action action, boolean loadsWholeRows) {
    return createPlan(action, StatementPlan.Output.ROWS, false, loadsWholeRows, null, null);
  }

  private StatementPlan createPlan(
      BoundStatement.Action action,
      StatementPlan.Output output,
      boolean mayDistribute,
      boolean loadsWholeRows,
      @Nullable StepPlans steps,
      @Nullable Supplier<PlanNode> fallback) {
    if (action instanceof BoundStatement.Query query) {
      return planQuery(
          query, output, mayDistribute && !query.locksRows() && steps == null, steps, fallback);
    }

    BoundStatement.Modification modification = (BoundStatement.Modification) action;
    boolean isPlain = modification.listTriggeredActions(environment.catalog()).isEmpty();
    UpdateProjection projection =
        action instanceof BoundStatement.Update update && !loadsWholeRows && isPlain
            ? UpdateProjection.of(update)
            : new UpdateProjection(modification.source(), null);
    PhysicalPlan physical = planAtGateway(projection.source());
    // EXPLAIN must show and measure the ordinary execution. A deferred update evaluates its values
    // before it knows its row, and again if it falls back, which a routine could observe.
    DeferredUpdate deferredUpdate =
        action instanceof BoundStatement.Update update
                && output == StatementPlan.Output.ROWS
                && steps == null
                && isPlain
                && !effects.callsRoutines()
            ? UpdateDeferral.compileUpdate(
                environment,
                update,
                (update.source().equals(projection.source())
                        ? physical
                        : planAtGateway(update.source()))
                    .root())
            : null;
    return new StatementPlan(
        environment,
        physical,
        new RowModifier(environment.catalog(), modification, projection.loadedColumns()),
        deferredUpdate,
        steps,
        effects,
        output,
        false,
        evaluation,
        parameterClass,
        new QueryOutput(List.of(), false, fallback));
  }

  private StatementPlan planQuery(
      BoundStatement.Query query,
      StatementPlan.Output output,
      boolean mayDistribute,
      @Nullable StepPlans steps,
      @Nullable Supplier<PlanNode> fallback) {
    boolean followsSettings = isCursor && steps == null && output == StatementPlan.Output.ROWS;
    FetchProjection projection = followsSettings ? FetchProjection.extractFrom(query.plan()) : null;
    LogicalPlan logical = projection == null ? query.plan() : projection.input();
    PhysicalPlan physical =
        PhysicalPlanner.plan(logical, environment, mayDistribute, evaluation, parameterClass);

    boolean isRepeatable =
        LogicalPlans.isRepeatable(query.plan())
            && LogicalPlans.streamOperators(query.plan())
                .noneMatch(LogicalPlan.Shared.class::isInstance);
    QueryOutput rows =
        new QueryOutput(
            projection != null && projection.readsSettings() ? projection.outputs() : List.of(),
            followsSettings
                && LogicalPlans.streamOperators(logical)
                    .flatMap(LogicalPlans::streamExpressions)
                    .anyMatch(Expressions::readsSettings),
            fallback);
    return new StatementPlan(
        environment,
        physical,
        null,
        null,
        steps,
        effects,
        output,
        isRepeatable,
        evaluation,
        parameterClass,
        rows);
  }

  /** Lazily plans the whole result of a query, or the source of a modification. */
  private Supplier<PlanNode> createFallback(BoundStatement.Action action) {
    // Without values, the plan is right for all, and retains none.
    StatementPlanner generic =
        new StatementPlanner(
            environment,
            evaluation.withParameters(Rows.EMPTY),
            effects,
            false,
            new ParameterClass());
    return () -> generic.planStep(action, false).getPhysicalPlan().root();
  }

  private PhysicalPlan planAtGateway(LogicalPlan plan) {
    return PhysicalPlanner.plan(plan, environment, false, evaluation, parameterClass);
  }
}
