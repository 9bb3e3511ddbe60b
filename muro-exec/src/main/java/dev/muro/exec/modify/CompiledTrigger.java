package dev.muro.exec.modify;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.TriggerDescriptor;
import dev.muro.catalog.TriggerFunctions;
import dev.muro.types.EvaluationContext;
import dev.muro.types.RoutineAccess;
import dev.muro.types.SqlArray;
import dev.muro.types.expr.Evaluator;
import dev.muro.types.expr.ExpressionCompiler;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A trigger that is ready to fire for one event. Thread-safe. */
final class CompiledTrigger {
  private final TriggerDescriptor descriptor;
  private final String routineKey;
  private final @Nullable Object[] arguments;
  private final @Nullable Evaluator condition;

  CompiledTrigger(Catalog catalog, TriggerDescriptor descriptor, TriggerDescriptor.Event event) {
    this.descriptor = descriptor;
    this.routineKey = TriggerFunctions.formatRoutineKey(descriptor);
    this.arguments = TriggerFunctions.createArguments(catalog, descriptor, event);
    this.condition =
        descriptor.condition() == null ? null : ExpressionCompiler.compile(descriptor.condition());
  }

  TriggerDescriptor getDescriptor() {
    return descriptor;
  }

  /** Returns whether WHEN holds. {@code conditionRow} is only asked if the trigger has one. */
  boolean isConditionTrue(Supplier<@Nullable Object[]> conditionRow, EvaluationContext evaluation) {
    return condition == null || condition.isTrue(conditionRow.get(), evaluation);
  }

  /** Calls the function, and returns its record. */
  @Nullable SqlArray callFunction(
      @Nullable Object oldRecord, @Nullable Object newRecord, RoutineAccess routines) {
    @Nullable Object[] values = arguments.clone();
    values[0] = newRecord;
    values[1] = oldRecord;
    return (SqlArray) routines.callRoutine(routineKey, values);
  }
}
