package dev.muro.exec.modify;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ColumnDescriptor;
import dev.muro.catalog.GeneratedColumns;
import dev.muro.catalog.RowTypes;
import dev.muro.catalog.TriggerDescriptor;
import dev.muro.catalog.TriggeredActions;
import dev.muro.types.EvaluationContext;
import dev.muro.types.SqlArray;
import dev.muro.types.expr.Evaluator;
import dev.muro.types.expr.ExpressionCompiler;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The executable form of {@link TriggeredActions}, with the conversions of its rows. Thread-safe.
 */
final class CompiledActions {
  /** PostgreSQL's triggers of foreign keys sort among a table's triggers like this name. */
  private static final String KEY_TRIGGER_NAME = "RI_ConstraintTrigger_a";

  final TriggeredActions definition;
  final List<CompiledTrigger> beforeStatement;
  final List<CompiledTrigger> beforeRow;
  final List<QueuedEvent.RowTrigger> afterRowBeforeKeys;
  final List<QueuedEvent.KeyRemoval> keyRemovals;
  final List<QueuedEvent.KeyCheck> keyChecks;
  final List<QueuedEvent.RowTrigger> afterRowAfterKeys;
  final List<QueuedEvent.StatementTrigger> afterStatement;

  /** Null unless the table is partitioned. The lists of row triggers then cover moves too. */
  final @Nullable PartitionRouter router;

  /** The table's column for each field of NEW and OLD. */
  final int[] visibleColumns;

  private final List<String> fieldNames;

  /** By column. Empty unless the event computes the generated columns. */
  private final Map<Integer, Evaluator> generators = new LinkedHashMap<>(0);

  CompiledActions(Catalog catalog, TriggeredActions definition) {
    this.definition = definition;
    this.router = PartitionRouter.create(definition.table());
    this.beforeStatement = compileTriggers(catalog, definition, true, false);
    this.beforeRow = compileTriggers(catalog, definition, true, true);
    List<QueuedEvent.RowTrigger> afterRow =
        compileTriggers(catalog, definition, false, true).stream()
            .map(QueuedEvent.RowTrigger::new)
            .toList();
    this.afterRowBeforeKeys =
        afterRow.stream()
            .filter(event -> event.trigger().getDescriptor().name().compareTo(KEY_TRIGGER_NAME) < 0)
            .toList();
    this.afterRowAfterKeys =
        afterRow.stream().filter(event -> !afterRowBeforeKeys.contains(event)).toList();
    this.keyRemovals =
        definition.incomingKeys().stream()
            .map(
                reference ->
                    new QueuedEvent.KeyRemoval(
                        definition.table(),
                        reference,
                        definition.event() == TriggerDescriptor.Event.DELETE))
            .toList();
    this.keyChecks =
        definition.table().foreignKeys().stream()
            .map(key -> new QueuedEvent.KeyCheck(definition.table(), key))
            .toList();
    this.afterStatement =
        compileTriggers(catalog, definition, false, false).stream()
            .map(trigger -> new QueuedEvent.StatementTrigger(trigger, definition))
            .toList();
    List<ColumnDescriptor> columns = definition.table().columns();
    this.visibleColumns =
        IntStream.range(0, columns.size()).filter(index -> !columns.get(index).hidden()).toArray();
    this.fieldNames = RowTypes.describeRow(definition.table()).listFieldNames();
    if (definition.generatesColumns()) {
      for (int column : GeneratedColumns.listColumns(definition.table())) {
        generators.put(
            column, ExpressionCompiler.compile(requireNonNull(columns.get(column).defaultValue())));
      }
    }
  }

  /** Returns whether a new row can differ from what the statement has assigned. */
  boolean changesNewRows() {
    return !beforeRow.isEmpty() || !generators.isEmpty();
  }

  /** Makes the generated columns of {@code row} NULL, as BEFORE triggers see them. */
  void clearGeneratedColumns(@Nullable Object[] row) {
    generators.keySet().forEach(column -> row[column] = null);
  }

  void computeGeneratedColumns(@Nullable Object[] row, EvaluationContext evaluation) {
    generators.forEach((column, generator) -> row[column] = generator.evaluate(row, evaluation));
  }

  boolean hasBeforeTriggers() {
    return !beforeStatement.isEmpty() || !beforeRow.isEmpty();
  }

  boolean hasAfterRowTriggers() {
    return !afterRowBeforeKeys.isEmpty() || !afterRowAfterKeys.isEmpty();
  }

  /** Returns the value of NEW or OLD for the table row at the start of {@code row}. */
  @Nullable SqlArray toRecord(@Nullable Object @Nullable [] row) {
    if (row == null) {
      return null;
    }
    List<@Nullable Object> values = new ArrayList<>(visibleColumns.length);
    for (int column : visibleColumns) {
      values.add(row[column]);
    }
    return SqlArray.of(fieldNames, values);
  }

  /** Returns the row that the WHEN conditions read. */
  @Nullable Object[] createConditionRow(
      @Nullable Object @Nullable [] oldRow, @Nullable Object @Nullable [] newRow) {
    @Nullable Object[] result =
        new Object
            [TriggerDescriptor.getConditionColumn(definition.table().columns().size(), false)];
    for (boolean isNew : List.of(false, true)) {
      @Nullable Object[] row = isNew ? newRow : oldRow;
      result[TriggerDescriptor.getConditionColumn(TriggerDescriptor.WHOLE_ROW, isNew)] =
          toRecord(row);
      for (int column : visibleColumns) {
        result[TriggerDescriptor.getConditionColumn(column, isNew)] =
            row == null ? null : row[column];
      }
    }
    return result;
  }

  private List<CompiledTrigger> compileTriggers(
      Catalog catalog, TriggeredActions actions, boolean isBefore, boolean isRowLevel) {
    return Stream.of(
            actions.event(), TriggerDescriptor.Event.DELETE, TriggerDescriptor.Event.INSERT)
        .distinct()
        .flatMap(
            event ->
                actions.listTriggers(event).stream()
                    .filter(
                        trigger ->
                            trigger.isBefore() == isBefore && trigger.isRowLevel() == isRowLevel)
                    .map(trigger -> new CompiledTrigger(catalog, trigger, event, router)))
        .toList();
  }
}
