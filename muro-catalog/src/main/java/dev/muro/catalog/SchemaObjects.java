package dev.muro.catalog;

import dev.muro.catalog.access.Ownership;
import dev.muro.types.aggregate.AggregateBuilder;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import dev.muro.types.function.FunctionRegistry;
import dev.muro.types.function.SetFunctions;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Adds and removes the {@link SchemaObject}s of a catalog, and keeps them valid when its tables
 * change.
 */
public final class SchemaObjects {
  private SchemaObjects() {}

  /**
   * Returns {@code catalog} without the objects that match {@code isRemoved}, and with {@code
   * added}.
   */
  public static Catalog replaceObjects(
      Catalog catalog, Predicate<SchemaObject> isRemoved, List<? extends SchemaObject> added) {
    return catalog.withObjects(
        Stream.concat(catalog.objects().stream().filter(isRemoved.negate()), added.stream())
            .toList());
  }

  public static Catalog createSequence(Catalog catalog, SequenceDescriptor sequence) {
    catalog.checkNameIsFree(sequence.name());
    return replaceObjects(catalog, _ -> false, List.of(sequence));
  }

  /**
   * Removes {@code sequence}, and with {@code cascade} the defaults, checks, triggers, views and
   * routines that use it.
   */
  public static Catalog dropSequence(
      Catalog catalog, SequenceDescriptor sequence, boolean cascade) {
    // A shadow may be the only user.
    listTablesUsing(catalog, sequence).forEach(user -> catalog.getIdleTable(user.name()));
    Catalog result = Views.dropDefinitions(catalog, List.of(sequence.name()), cascade);
    for (RoutineDescriptor routine : listRoutinesUsing(catalog, sequence)) {
      if (!cascade) {
        throw Views.createDependencyError("sequence " + sequence.name(), routine.getSignature());
      }
      result = Views.dropDefinitions(result, List.of(routine.getSignature()), true);
    }
    return replaceObjects(result, sequence::equals, List.of());
  }

  /** Applies {@link #dropSequence} to the sequences that the dropped {@code tableNames} owned. */
  public static Catalog dropOwnedSequences(
      Catalog catalog, List<String> tableNames, boolean cascade) {
    Catalog result = catalog;
    for (SequenceDescriptor sequence : catalog.listObjects(SequenceDescriptor.class)) {
      if (sequence.owner() != null && tableNames.contains(sequence.owner().tableName())) {
        result = dropSequence(result, sequence, cascade);
      }
    }
    return result;
  }

  /**
   * Restarts the sequences of the tables whose identifiers differ between {@code before} and {@code
   * truncated}.
   */
  public static Catalog restartIdentities(Catalog before, Catalog truncated) {
    return mapObjects(
        truncated,
        object ->
            object instanceof SequenceDescriptor sequence
                    && sequence.owner() != null
                    && before.getTable(sequence.owner().tableName()).id()
                        != truncated.getTable(sequence.owner().tableName()).id()
                ? sequence.restartAt(sequence.startValue())
                : object);
  }

  /**
   * Removes the sequences and comments whose owners no longer exist. A sequence that another
   * default, a view or a routine uses only loses its owner.
   */
  public static Catalog removeOrphans(Catalog catalog) {
    Map<String, TableDescriptor> tablesByName = new HashMap<>();
    catalog.tables().values().forEach(table -> tablesByName.put(table.name(), table));
    Catalog result = catalog;
    for (SequenceDescriptor sequence : catalog.listObjects(SequenceDescriptor.class)) {
      SequenceDescriptor.Owner owner = sequence.owner();
      if (owner != null && !hasColumn(tablesByName.get(owner.tableName()), owner.columnIndex())) {
        result =
            replaceObjects(
                result,
                sequence::equals,
                listTablesUsing(catalog, sequence).isEmpty()
                        && listRoutinesUsing(catalog, sequence).isEmpty()
                        && Views.listDefinitions(catalog).stream()
                            .noneMatch(
                                definition -> definition.dependencies().contains(sequence.name()))
                    ? List.of()
                    : List.of(sequence.withOwner(null)));
      }
    }
    Catalog targets = result;
    return replaceObjects(
        Ownership.removeOrphans(PublishedTables.removeOrphans(result)),
        object ->
            object instanceof RelationOid
                || (object instanceof TriggerDescriptor trigger
                    && !tablesByName.containsKey(trigger.tableName()))
                || (object instanceof SchemaObject.DroppedAtCommit(String tableName)
                    && !tablesByName.containsKey(tableName))
                || (object instanceof RowRewrite rewrite && !rewrite.hasTableIn(targets))
                || (object instanceof ObjectComment comment && !comment.hasTargetIn(targets)),
        ObjectIdentifiers.listIrregularOids(result));
  }

  /**
   * Returns the tables of {@code before} whose statements may use an object that differs in {@code
   * after}.
   */
  public static Set<TableDescriptor> listAffectedTables(Catalog before, Catalog after) {
    return affectsAllTables(before, after)
        ? new LinkedHashSet<>(before.tables().values())
        : listTablesOfChangedObjects(before, after);
  }

  /** Returns whether a routine or type differs, which a statement on any table can name. */
  public static boolean affectsAllTables(Catalog before, Catalog after) {
    if (after.objects().equals(before.objects())) {
      return false;
    }
    Set<SchemaObject> retained = Set.copyOf(after.objects());
    return before.objects().stream()
            .filter(object -> !retained.contains(object))
            .anyMatch(
                object ->
                    object instanceof RoutineDescriptor
                        || object instanceof InstalledExtension
                        || object instanceof CompositeDescriptor
                        || object instanceof DomainDescriptor)
        // A new overload can take over existing calls.
        || after.listObjects(RoutineDescriptor.class).stream()
            .anyMatch(
                routine ->
                    !before.objects().contains(routine) && hasOverload(before, routine.name()));
  }

  /**
   * Returns the tables of {@code before} whose sequences, enums, triggers or publications differ in
   * {@code after}.
   */
  public static Set<TableDescriptor> listTablesOfChangedObjects(Catalog before, Catalog after) {
    if (after.objects().equals(before.objects())) {
      return Set.of();
    }
    Set<SchemaObject> retained = Set.copyOf(after.objects());
    Set<TableDescriptor> tables = new LinkedHashSet<>();
    for (SchemaObject object : before.objects()) {
      if (!retained.contains(object)) {
        tables.addAll(
            switch (object) {
              case SequenceDescriptor sequence -> listTablesUsing(before, sequence);
              case RoutineDescriptor _,
                  InstalledExtension _,
                  CompositeDescriptor _,
                  DomainDescriptor _,
                  SchemaObject.Access _,
                  SchemaObject.Schema _,
                  SchemaObject.DroppedAtCommit _,
                  SchemaObject.ClearedVersion _,
                  SchemaObject.Replication _,
                  ObjectComment _,
                  RelationOid _,
                  RowRewrite _,
                  DataRemoval _,
                  KeySpacePlacement _,
                  SuspendedCounter _,
                  TriggerDescriptor _,
                  TablePlacement _ ->
                  List.of();
              case EnumDescriptor type -> EnumTypes.listTablesUsing(before, type.toEnumType());
            });
      }
    }
    List<TriggerDescriptor> oldTriggers = before.listObjects(TriggerDescriptor.class);
    Stream.concat(oldTriggers.stream(), after.listObjects(TriggerDescriptor.class).stream())
        .filter(trigger -> !retained.contains(trigger) || !oldTriggers.contains(trigger))
        .forEach(trigger -> before.findTable(trigger.tableName()).ifPresent(tables::add));
    before.tables().values().stream()
        .filter(
            table ->
                !PublishedTables.describeTable(before, table)
                    .equals(PublishedTables.describeTable(after, table)))
        .forEach(tables::add);
    return tables;
  }

  private static boolean hasOverload(Catalog catalog, String functionName) {
    return !catalog.listRoutines(functionName).isEmpty()
        || !FunctionRegistry.listOverloads(functionName).isEmpty()
        || SetFunctions.isSetFunction(functionName)
        || AggregateBuilder.isAggregate(functionName);
  }

  static Catalog renameTable(Catalog catalog, String oldName, String newName) {
    Set<ObjectComment.Kind> tableKinds =
        Set.of(
            ObjectComment.Kind.RELATION,
            ObjectComment.Kind.COLUMN,
            ObjectComment.Kind.CONSTRAINT,
            ObjectComment.Kind.TRIGGER);
    return mapObjects(
        replaceObjects(
            TablePlacement.renameTable(
                Ownership.renameTable(
                    PublishedTables.renameTable(catalog, oldName, newName), oldName, newName),
                oldName,
                newName),
            object -> object instanceof RelationOid stored && stored.relationName().equals(oldName),
            List.of(
                new RelationOid(newName, new ObjectIdentifiers(catalog).getRelationOid(oldName)))),
        object -> {
          if (object instanceof SequenceDescriptor sequence
              && sequence.owner()
                  instanceof SequenceDescriptor.Owner(var tableName, var columnIndex, var identity)
              && tableName.equals(oldName)) {
            return sequence.withOwner(new SequenceDescriptor.Owner(newName, columnIndex, identity));
          }
          if (object instanceof TriggerDescriptor trigger && trigger.tableName().equals(oldName)) {
            return trigger.withNames(trigger.name(), newName);
          }
          if (object.equals(new SchemaObject.DroppedAtCommit(oldName))) {
            return new SchemaObject.DroppedAtCommit(newName);
          }
          return object instanceof ObjectComment(var kind, var name, var member, var text)
                  && tableKinds.contains(kind)
                  && name.equals(oldName)
              ? new ObjectComment(kind, newName, member, text)
              : object;
        });
  }

  /**
   * A column of a table that is being rewritten counts as present, since the rewrite may be undone.
   */
  public static boolean hasColumn(Catalog catalog, String tableName, int columnIndex) {
    return hasColumn(catalog.findTable(tableName).orElse(null), columnIndex);
  }

  private static boolean hasColumn(@Nullable TableDescriptor table, int columnIndex) {
    return table != null
        && (table.isBeingRewritten()
            || (columnIndex < table.columns().size()
                && !table.columns().get(columnIndex).hidden()));
  }

  /** Returns the tables with a default, a check or a trigger that uses {@code sequence}. */
  private static List<TableDescriptor> listTablesUsing(
      Catalog catalog, SequenceDescriptor sequence) {
    Predicate<Expression> isUse = createUseFilter(sequence);
    return Stream.of(
            listTablesWithColumn(
                catalog,
                column ->
                    column.defaultValue() != null
                        && Expressions.containsNode(column.defaultValue(), isUse))
                .stream(),
            catalog.tables().values().stream()
                .filter(
                    table ->
                        table.checks().stream()
                            .anyMatch(check -> Expressions.containsNode(check.condition(), isUse))),
            Triggers.listByCondition(catalog, isUse).stream()
                .map(trigger -> catalog.getTable(trigger.tableName())))
        .flatMap(tables -> tables)
        .distinct()
        .toList();
  }

  private static List<RoutineDescriptor> listRoutinesUsing(
      Catalog catalog, SequenceDescriptor sequence) {
    return catalog.listObjects(RoutineDescriptor.class).stream()
        .filter(routine -> routine.containsDefaultNode(createUseFilter(sequence)))
        .toList();
  }

  private static Predicate<Expression> createUseFilter(SequenceDescriptor sequence) {
    Set<String> names = Set.of(sequence.name());
    return node -> RelationLiterals.namesRelation(node, names);
  }

  static List<TableDescriptor> listTablesWithColumn(
      Catalog catalog, Predicate<ColumnDescriptor> predicate) {
    return catalog.tables().values().stream()
        .filter(
            table ->
                table.columns().stream().anyMatch(predicate)
                    || (table.shadow() != null
                        && table.shadow().table().columns().stream().anyMatch(predicate)))
        .toList();
  }

  public static Catalog mapObjects(Catalog catalog, UnaryOperator<SchemaObject> mapper) {
    return catalog.withObjects(catalog.objects().stream().map(mapper).toList());
  }
}
