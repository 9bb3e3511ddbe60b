package dev.muro.planner;

import static java.util.Objects.requireNonNull;

import dev.muro.exec.modify.RowModifier;
import dev.muro.planner.physical.PhysicalPlan;
import dev.muro.planner.physical.PhysicalPlanner;
import dev.muro.planner.physical.PlanningEnvironment;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.sql.plan.FunctionEffects;
import dev.muro.sql.plan.LogicalPlan;
import dev.muro.sql.plan.LogicalPlans;
import dev.muro.table.delta.DeferredUpdate;
import dev.muro.types.EvaluationContext;
import org.jspecify.annotations.Nullable;

/** Plans one statement, for the parameters and settings of {@code evaluation}. */
record StatementPlanner(
    PlanningEnvironment environment, EvaluationContext evaluation, FunctionEffects effects) {
  /**
   * Plans a query, a modification or EXPLAIN. Only with {@code mayDistribute} do operators leave
   * the gateway.
   */
  StatementPlan planStatement(BoundStatement statement, boolean mayDistribute) {
    BoundStatement.Action action = statement.action();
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
    return createPlan(
        action instanceof BoundStatement.ModifyingWith with ? with.getMainAction() : action,
        output,
        mayDistribute && !effects.needsGateway(),
        false,
        StepPlans.create(action, this));
  }

  /**
   * Plans a part of a statement. With {@code loadsWholeRows}, an update also reads the column
   * groups that it leaves unchanged.
   */
  StatementPlan planStep(BoundStatement.Action action, boolean loadsWholeRows) {
    return createPlan(action, StatementPlan.Output.ROWS, false, loadsWholeRows, null);
  }

  private StatementPlan createPlan(
      BoundStatement.Action action,
      StatementPlan.Output output,
      boolean mayDistribute,
      boolean loadsWholeRows,
      @Nullable StepPlans steps) {
    if (action instanceof BoundStatement.Query query) {
      PhysicalPlan physical =
          PhysicalPlanner.plan(
              query.plan(),
              environment,
              mayDistribute && !query.locksRows() && steps == null,
              evaluation);
      boolean isRepeatable =
          LogicalPlans.isRepeatable(query.plan())
              && LogicalPlans.streamOperators(query.plan())
                  .noneMatch(LogicalPlan.Shared.class::isInstance);
      return new StatementPlan(
          environment, physical, null, null, steps, effects, output, isRepeatable, evaluation);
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
                environment.catalog(),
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
        evaluation);
  }

  private PhysicalPlan planAtGateway(LogicalPlan plan) {
    return PhysicalPlanner.plan(plan, environment, false, evaluation);
  }
}
