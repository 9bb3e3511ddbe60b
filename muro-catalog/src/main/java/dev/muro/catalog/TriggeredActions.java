package dev.muro.catalog;

import dev.muro.catalog.TriggerDescriptor.Event;
import dev.muro.types.expr.Expression;
import dev.muro.types.function.GatewayFunctions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The triggers and referential actions that one kind of change of {@code table} sets off. Only if
 * it {@link #isEmpty} may rows be written without the gateway's row-by-row pipeline: as a deferred
 * update, by a write program or in a bulk load.
 *
 * @param triggers the enabled ones, in firing order
 * @param moveTriggers those of them that fire only if an UPDATE moves a row to another partition
 * @param incomingKeys the enabled foreign keys whose referenced values the change may remove, in
 *     firing order
 * @param generatesColumns whether the generated columns are computed, after the BEFORE triggers
 */
public record TriggeredActions(
    TableDescriptor table,
    Event event,
    List<TriggerDescriptor> triggers,
    List<TriggerDescriptor> moveTriggers,
    List<Reference> incomingKeys,
    boolean generatesColumns) {
  /**
   * A foreign key of {@code source}. If its {@code action} changes rows, it deletes them or assigns
   * {@code assignedColumns}.
   */
  public record Reference(
      TableDescriptor source,
      ForeignKey key,
      ReferentialAction action,
      List<Integer> assignedColumns) {
    /**
     * Returns the routines in the defaults that the action assigns, and in the updated rows'
     * checks.
     */
    public List<RoutineDescriptor> listRoutines(Catalog catalog) {
      Stream<Expression> defaults =
          assignedColumns.stream()
              .filter(_ -> action == ReferentialAction.SET_DEFAULT)
              .flatMap(column -> Stream.ofNullable(source.columns().get(column).defaultValue()));
      Stream<Expression> conditions =
          CheckConstraint.streamChecks(source)
              .filter(_ -> !assignedColumns.isEmpty())
              .map(CheckConstraint::condition);
      return Stream.concat(defaults, conditions)
          .flatMap(value -> GatewayFunctions.listRoutineKeys(value).stream())
          .map(routineKey -> RoutineDescriptor.resolveKey(catalog, routineKey))
          .toList();
    }

    /** Returns what the action sets off in turn. */
    public TriggeredActions findActions(Catalog catalog) {
      return find(
          catalog,
          source,
          assignedColumns.isEmpty() ? Event.DELETE : Event.UPDATE,
          assignedColumns);
    }
  }

  /**
   * Returns the actions of {@code event}; {@code targets} are the columns that an UPDATE assigns.
   */
  public static TriggeredActions find(
      Catalog catalog, TableDescriptor table, Event event, Collection<Integer> targets) {
    Collection<Integer> assignedColumns = GeneratedColumns.addReaders(table, targets);
    // A statement that names a partition fires none of its table's statement triggers.
    boolean namesPartition = TablePartition.findRestriction(table) != null;
    List<TriggerDescriptor> candidates = Triggers.listTriggers(catalog, table.name());
    List<TriggerDescriptor> triggers =
        candidates.stream()
            .filter(trigger -> trigger.firesOn(event, assignedColumns))
            .filter(trigger -> trigger.isRowLevel() || !namesPartition)
            .toList();
    boolean mayMoveRows =
        event == Event.UPDATE
            && table.layout().partitioning() != null
            && !namesPartition
            && (assignedColumns.contains(table.layout().sliceColumn())
                || hasBeforeRowTrigger(triggers));
    List<TriggerDescriptor> moveTriggers =
        candidates.stream()
            .filter(trigger -> mayMoveRows && trigger.isRowLevel() && !triggers.contains(trigger))
            .filter(
                trigger ->
                    trigger.firesOn(Event.DELETE, List.of())
                        || trigger.firesOn(Event.INSERT, List.of()))
            .toList();
    List<TriggerDescriptor> allTriggers =
        candidates.stream()
            .filter(trigger -> triggers.contains(trigger) || moveTriggers.contains(trigger))
            .toList();
    List<Reference> references = new ArrayList<>(0);
    if (event == Event.DELETE || event == Event.UPDATE) {
      boolean affectsAllKeys = event == Event.DELETE || hasBeforeRowTrigger(allTriggers);
      for (TableDescriptor source : catalog.tables().values()) {
        source.foreignKeys().stream()
            .filter(key -> key.referencedTableId() == table.id() && !key.getRules().skipsActions())
            .filter(
                key ->
                    affectsAllKeys
                        || !Collections.disjoint(assignedColumns, key.referencedColumns()))
            .map(key -> describeReference(source, key, event))
            .forEach(references::add);
      }
    }
    references.sort(
        Comparator.comparingLong(reference -> reference.key().getRules().creationNumber()));
    boolean generatesColumns =
        GeneratedColumns.listColumns(table).stream()
            .anyMatch(
                column ->
                    event == Event.INSERT
                        || (event == Event.UPDATE
                            && (assignedColumns.contains(column)
                                || hasBeforeRowTrigger(allTriggers))));
    return new TriggeredActions(
        table, event, allTriggers, moveTriggers, List.copyOf(references), generatesColumns);
  }

  /** Returns the actions of every INSERT, UPDATE and DELETE of {@code table}. */
  public static List<TriggeredActions> findForAllWrites(Catalog catalog, TableDescriptor table) {
    List<Integer> columns = IntStream.range(0, table.columns().size()).boxed().toList();
    return Stream.of(Event.INSERT, Event.UPDATE, Event.DELETE)
        .map(event -> find(catalog, table, event, columns))
        .toList();
  }

  /**
   * Returns the triggers that fire for {@code rowEvent}: the statement's event, or a half of an
   * UPDATE that moves a row to another partition.
   */
  public List<TriggerDescriptor> listTriggers(Event rowEvent) {
    boolean isMove = event == Event.UPDATE && table.layout().partitioning() != null;
    return triggers.stream()
        .filter(
            trigger ->
                rowEvent == event
                    ? !moveTriggers.contains(trigger)
                    : isMove && trigger.isRowLevel() && trigger.firesOn(rowEvent, List.of()))
        .toList();
  }

  /** Returns those of {@link #incomingKeys} whose action changes rows. */
  public List<Reference> references() {
    return incomingKeys.stream().filter(reference -> reference.action().changesRows()).toList();
  }

  public boolean isEmpty() {
    return triggers.isEmpty() && references().isEmpty() && !generatesColumns;
  }

  /** Returns whether a trigger can skip a row, or change any of its columns. */
  public boolean hasBeforeRowTrigger() {
    return hasBeforeRowTrigger(triggers);
  }

  private static boolean hasBeforeRowTrigger(List<TriggerDescriptor> triggers) {
    return triggers.stream().anyMatch(trigger -> trigger.isBefore() && trigger.isRowLevel());
  }

  /** Returns these actions and all that their referential actions can set off. */
  public Set<TriggeredActions> computeClosure(Catalog catalog) {
    Set<TriggeredActions> closure = new LinkedHashSet<>();
    Deque<TriggeredActions> pending = new ArrayDeque<>(List.of(this));
    while (!pending.isEmpty()) {
      TriggeredActions next = pending.remove();
      if (closure.add(next)) {
        next.references().forEach(reference -> pending.add(reference.findActions(catalog)));
      }
    }
    return closure;
  }

  private static Reference describeReference(TableDescriptor source, ForeignKey key, Event event) {
    ForeignKeyRules rules = key.getRules();
    if (event == Event.UPDATE) {
      return new Reference(source, key, rules.onUpdate(), key.columns());
    }
    List<Integer> columns = rules.deleteColumns().isEmpty() ? key.columns() : rules.deleteColumns();
    return new Reference(
        source,
        key,
        rules.onDelete(),
        rules.onDelete() == ReferentialAction.CASCADE ? List.of() : columns);
  }
}
