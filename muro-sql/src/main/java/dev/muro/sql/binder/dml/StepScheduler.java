package dev.muro.sql.binder.dml;

import dev.muro.catalog.TableDescriptor;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.sql.plan.BoundStatement.Modification;
import dev.muro.sql.plan.BoundStatement.Step;
import dev.muro.sql.plan.LogicalPlan;
import dev.muro.sql.plan.LogicalPlans;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Orders the evaluation and the writes of a statement with data-modifying WITH items. */
final class StepScheduler {

  private final Map<Integer, Step> unscheduledItems = new LinkedHashMap<>();
  private final List<Step> steps = new ArrayList<>();

  StepScheduler(List<Step> items) {
    items.forEach(item -> unscheduledItems.put(item.parameterIndex(), item));
  }

  /**
   * Follows PostgreSQL, since the first of two changes to a row wins: {@code main} first, then the
   * other items from last to first, each after those that it reads.
   */
  BoundStatement.ModifyingWith scheduleSteps(BoundStatement.Action main) {
    addStep(new Step(main, 0));
    List.copyOf(unscheduledItems.keySet()).reversed().forEach(this::addItem);
    List<Integer> remaining = new ArrayList<>();
    for (int index = 0; index < steps.size(); index++) {
      if (steps.get(index).action() instanceof Modification) {
        remaining.add(index);
      }
    }

    List<Integer> writeOrder = new ArrayList<>();
    while (!remaining.isEmpty()) {
      Integer next =
          remaining.stream()
              .filter(index -> remaining.stream().noneMatch(other -> mustPrecede(other, index)))
              .findFirst()
              .orElse(remaining.getFirst());
      remaining.removeIf(next::equals);
      writeOrder.add(next);
    }
    return new BoundStatement.ModifyingWith(List.copyOf(steps), List.copyOf(writeOrder));
  }

  private void addItem(int parameterIndex) {
    Step item = unscheduledItems.remove(parameterIndex);
    if (item != null) {
      addStep(item);
    }
  }

  private void addStep(Step step) {
    addInputs(
        step.action() instanceof Modification modification
            ? modification.source()
            : ((BoundStatement.Query) step.action()).plan());
    steps.add(step);
  }

  private void addInputs(LogicalPlan plan) {
    if (plan instanceof LogicalPlan.ReturnedRows rows) {
      addItem(rows.parameterIndex());
    }
    for (LogicalPlan input : LogicalPlans.getInputs(plan)) {
      addInputs(input);
    }
  }

  private Modification getModification(int stepIndex) {
    return (Modification) steps.get(stepIndex).action();
  }

  private boolean mustPrecede(int firstIndex, int secondIndex) {
    Modification first = getModification(firstIndex);
    Modification second = getModification(secondIndex);
    if (first.table().id() == second.table().id()) {
      return firstIndex < secondIndex;
    }
    boolean createsKeys =
        first instanceof BoundStatement.Insert
            || first.assignments().stream()
                .anyMatch(entry -> first.table().primaryKey().contains(entry.columnIndex()));
    return (createsKeys
            && !(second instanceof BoundStatement.Delete)
            && hasForeignKey(second.table(), first.table()))
        || (!(first instanceof BoundStatement.Insert)
            && second instanceof BoundStatement.Delete
            && hasForeignKey(first.table(), second.table()));
  }

  private static boolean hasForeignKey(TableDescriptor source, TableDescriptor target) {
    return source.foreignKeys().stream().anyMatch(key -> key.referencedTableId() == target.id());
  }
}
