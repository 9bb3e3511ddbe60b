package dev.muro.exec.modify;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.TriggerDescriptor;
import dev.muro.catalog.TriggerFunctions;
import dev.muro.types.EvaluationContext;
import dev.muro.types.RoutineAccess;
import dev.muro.types.SqlArray;
import dev.muro.types.expr.Evaluator;
import dev.muro.types.expr.ExpressionCompiler;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A trigger that is ready to fire for one event. Thread-safe. */
final class CompiledTrigger {
  private final TriggerDescriptor descriptor;
  private final String routineKey;
  private final @Nullable Object[] arguments;
  private final @Nullable Evaluator condition;

  private final Catalog catalog;
  private final TriggerDescriptor.Event event;

  /** Null unless it fires for the rows of a partitioned table. */
  private final @Nullable PartitionRouter router;

  private final Map<String, @Nullable Object[]> argumentsByPartition = new ConcurrentHashMap<>(0);

  CompiledTrigger(
      Catalog catalog,
      TriggerDescriptor descriptor,
      TriggerDescriptor.Event event,
      @Nullable PartitionRouter router) {
    this.catalog = catalog;
    this.event = event;
    this.router = descriptor.isRowLevel() ? router : null;
    this.descriptor = descriptor;
    this.routineKey = TriggerFunctions.formatRoutineKey(descriptor);
    this.arguments = TriggerFunctions.createArguments(catalog, descriptor, event);
    this.condition =
        descriptor.condition() == null ? null : ExpressionCompiler.compile(descriptor.condition());
  }

  TriggerDescriptor getDescriptor() {
    return descriptor;
  }

  TriggerDescriptor.Event getEvent() {
    return event;
  }

  /** Returns whether its mode and WHEN let it fire. {@code conditionRow} is only asked for WHEN. */
  boolean isConditionTrue(Supplier<@Nullable Object[]> conditionRow, EvaluationContext evaluation) {
    return descriptor.isEnabledFor(evaluation.getSettings())
        && (condition == null || condition.isTrue(conditionRow.get(), evaluation));
  }

  /** Calls the function, and returns its record. */
  @Nullable SqlArray callFunction(
      @Nullable Object oldRecord, @Nullable Object newRecord, RoutineAccess routines) {
    String partition =
        router == null
            ? null
            : router.routeRecord(
                (SqlArray) requireNonNull(oldRecord == null ? newRecord : oldRecord));
    @Nullable Object[] values =
        (partition == null
                ? arguments
                : argumentsByPartition.computeIfAbsent(
                    partition,
                    name -> TriggerFunctions.createArguments(catalog, descriptor, event, name)))
            .clone();
    values[0] = newRecord;
    values[1] = oldRecord;
    return (SqlArray) routines.callRoutine(routineKey, values);
  }
}
