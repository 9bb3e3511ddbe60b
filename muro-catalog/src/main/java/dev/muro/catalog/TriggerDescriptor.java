package dev.muro.catalog;

import dev.muro.types.SessionValues;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A trigger. {@link Triggers} keeps it in step with its table and its function.
 *
 * @param updateColumns those of UPDATE OF; empty if any update fires it
 * @param condition WHEN, over the row that {@link #getConditionColumn} describes
 * @param deferral present for a constraint trigger
 */
public record TriggerDescriptor(
    String name,
    String tableName,
    boolean isBefore,
    boolean isRowLevel,
    List<Event> events,
    List<Integer> updateColumns,
    @Nullable Expression condition,
    String functionName,
    List<String> arguments,
    @Nullable Deferral deferral,
    Mode mode)
    implements SchemaObject {
  /** The column index of a whole row in {@link #getConditionColumn}. */
  public static final int WHOLE_ROW = -1;

  /** The statements that fire triggers, in the order of {@code pg_trigger.tgtype}. */
  public enum Event {
    INSERT,
    DELETE,
    UPDATE,
    TRUNCATE
  }

  /** The state that ALTER TABLE sets. Its first letter is {@code pg_trigger.tgenabled}. */
  public enum Mode {
    ORIGIN,
    ALWAYS,
    /** It fires only for the changes of a subscription. */
    REPLICA,
    DISABLED
  }

  /**
   * Returns the index by which {@link #condition} reads the column {@code columnIndex} of OLD or
   * NEW.
   */
  public static int getConditionColumn(int columnIndex, boolean isNew) {
    return 2 * (columnIndex - WHOLE_ROW) + (isNew ? 1 : 0);
  }

  /**
   * Returns the first argument for which {@link #getConditionColumn} gives {@code conditionColumn}.
   */
  public static int getTableColumn(int conditionColumn) {
    return conditionColumn / 2 + WHOLE_ROW;
  }

  public String getFunctionSignature() {
    return RoutineDescriptor.formatSignature(functionName, List.of());
  }

  /** Returns whether its mode lets it fire in a session with {@code settings}. */
  public boolean isEnabledFor(Map<String, String> settings) {
    return mode == (settings.containsKey(SessionValues.SUBSCRIPTION) ? Mode.REPLICA : Mode.ORIGIN)
        || mode == Mode.ALWAYS;
  }

  /**
   * Returns whether a statement of {@code event} that assigns {@code assignedColumns} may fire it.
   */
  boolean firesOn(Event event, Collection<Integer> assignedColumns) {
    return mode != Mode.DISABLED
        && events.contains(event)
        && (event != Event.UPDATE
            || updateColumns.isEmpty()
            || !Collections.disjoint(updateColumns, assignedColumns));
  }

  /** Returns whether UPDATE OF or WHEN names the column {@code columnIndex}. */
  public boolean usesColumn(int columnIndex) {
    return updateColumns.contains(columnIndex)
        || (condition != null
            && Expressions.getReferencedColumns(condition).stream()
                .anyMatch(column -> getTableColumn(column) == columnIndex));
  }

  public TriggerDescriptor withNames(String newName, String newTableName) {
    return new TriggerDescriptor(
        newName,
        newTableName,
        isBefore,
        isRowLevel,
        events,
        updateColumns,
        condition,
        functionName,
        arguments,
        deferral,
        mode);
  }

  public TriggerDescriptor withMode(Mode newMode) {
    return withFiringRule(condition, newMode);
  }

  TriggerDescriptor mapCondition(UnaryOperator<Expression> mapper) {
    return condition == null ? this : withFiringRule(mapper.apply(condition), mode);
  }

  private TriggerDescriptor withFiringRule(@Nullable Expression newCondition, Mode newMode) {
    return new TriggerDescriptor(
        name,
        tableName,
        isBefore,
        isRowLevel,
        events,
        updateColumns,
        newCondition,
        functionName,
        arguments,
        deferral,
        newMode);
  }
}
