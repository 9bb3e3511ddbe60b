package dev.muro.planner;

import dev.muro.catalog.ForeignKey;
import dev.muro.exec.operator.OperatorFactory;
import dev.muro.exec.operator.RowProjector;
import dev.muro.sql.plan.BoundStatement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The plans of a statement that runs in steps: one with data-modifying WITH items, or an UPDATE
 * with {@link BoundStatement.PointUpdates}.
 *
 * @param writeOrder indexes into {@code steps}
 * @param conflictTableIds the tables with an ON CONFLICT clause
 * @param mayViolateRestriction whether a step's new rows can reference, under RESTRICT or by a key
 *     with a suspended side, a table that a step updates or deletes from
 */
record StepPlans(
    List<Step> steps,
    List<Integer> writeOrder,
    Set<Integer> conflictTableIds,
    boolean mayViolateRestriction) {
  /** The plans of a {@link BoundStatement.Step}. */
  record Step(BoundStatement.Step bound, StatementPlan plan, @Nullable Points points) {}

  /** The plans of point updates, whose {@code update} can be deferred. */
  record Points(
      OperatorFactory arguments,
      List<Integer> parameterIndexes,
      RowProjector primaryKey,
      StatementPlan update,
      RowProjector returning) {}

  /** Returns null if {@code action} needs no steps. */
  static @Nullable StepPlans create(BoundStatement.Action action, StatementPlanner planner) {
    if (action instanceof BoundStatement.Update update) {
      Points points = planPoints(update, planner);
      return points == null
          ? null
          : new StepPlans(
              List.of(
                  new Step(
                      new BoundStatement.Step(update, 0), planner.planStep(update, false), points)),
              List.of(0),
              Set.of(),
              false);
    }
    if (!(action instanceof BoundStatement.ModifyingWith with)) {
      return null;
    }
    Set<Integer> newKeyTableIds = new HashSet<>();
    Set<Integer> conflictTableIds = new HashSet<>();
    for (BoundStatement.Step step : with.steps()) {
      if (step.action() instanceof BoundStatement.Update update
          && update.assignments().stream()
              .anyMatch(entry -> update.table().primaryKey().contains(entry.columnIndex()))) {
        newKeyTableIds.add(update.table().id());
      }
      if (step.action() instanceof BoundStatement.Insert insert) {
        newKeyTableIds.add(insert.table().id());
        if (insert.onConflict() != null) {
          conflictTableIds.add(insert.table().id());
        }
      }
    }
    List<Step> steps = new ArrayList<>();
    for (BoundStatement.Step step : with.steps()) {
      BoundStatement.Update update =
          step.action() instanceof BoundStatement.Update found ? found : null;
      // A point update finds its row only when it is written, and so would see a new key.
      steps.add(
          new Step(
              step,
              planner.planStep(
                  step.action(), update != null && conflictTableIds.contains(update.table().id())),
              update == null || newKeyTableIds.contains(update.table().id())
                  ? null
                  : planPoints(update, planner)));
    }
    return new StepPlans(steps, with.writeOrder(), conflictTableIds, mayViolateRestriction(with));
  }

  private static boolean mayViolateRestriction(BoundStatement.ModifyingWith with) {
    Set<Integer> tableIds = new HashSet<>();
    for (BoundStatement.Step step : with.steps()) {
      if (step.action() instanceof BoundStatement.Modification change
          && !(change instanceof BoundStatement.Delete)) {
        change.table().foreignKeys().stream()
            .filter(
                key ->
                    key.restrictsDelete() || key.restrictsUpdate() || key.getRules().isSuspended())
            .map(ForeignKey::referencedTableId)
            .forEach(tableIds::add);
      }
    }
    return with.steps().stream()
        .anyMatch(
            step ->
                step.action() instanceof BoundStatement.Modification change
                    && tableIds.contains(change.table().id())
                    && (change instanceof BoundStatement.Delete
                        || !change.assignments().isEmpty()));
  }

  private static @Nullable Points planPoints(
      BoundStatement.Update update, StatementPlanner planner) {
    BoundStatement.PointUpdates points = update.points();
    if (points == null) {
      return null;
    }
    StatementPlan plan = planner.planStep(points.update(), false);
    return plan.getDeferredUpdate() == null
        ? null
        : new Points(
            planner.planStep(new BoundStatement.Query(points.arguments(), true), false).getRoot(),
            points.parameterIndexes(),
            new RowProjector(points.primaryKey()),
            plan,
            new RowProjector(points.returning()));
  }
}
