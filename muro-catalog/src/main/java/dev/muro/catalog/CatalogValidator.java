package dev.muro.catalog;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Checks the references within a catalog, on which planners, writers and node loops rely. */
public final class CatalogValidator {
  private final Catalog catalog;
  private final Set<String> violations = new LinkedHashSet<>();

  /** The tables and their shadows, by identifier. */
  private final Map<Integer, TableDescriptor> formsById = new HashMap<>();

  private CatalogValidator(Catalog catalog) {
    this.catalog = catalog;
  }

  /**
   * Fails with XX000 if {@code changed} has a violation that the previous catalog lacks. Stored
   * damage must not block the statement that repairs it, nor the restore that brings it.
   */
  public static void checkChange(Supplier<Catalog> previousReader, Catalog changed) {
    Set<String> added = collectViolations(changed);
    if (added.isEmpty()) {
      return;
    }
    Catalog previous = previousReader.get();
    if (previous.nextKeySpaceId() == Catalog.RESTORING_KEY_SPACE) {
      return;
    }
    added.removeAll(collectViolations(previous));
    if (!added.isEmpty()) {
      throw new MuroException(
          SqlState.INTERNAL_ERROR,
          "the schema change was not applied, since it would make the catalog invalid: "
              + added.iterator().next());
    }
  }

  /** Returns a description of each broken invariant of {@code catalog}. */
  public static Set<String> collectViolations(Catalog catalog) {
    CatalogValidator validator = new CatalogValidator(catalog);
    validator.checkIdentifiers();
    catalog.tables().values().forEach(validator::checkReferences);
    validator.checkObjects();
    return validator.violations;
  }

  private static Stream<TableDescriptor> streamForms(TableDescriptor table) {
    return table.shadow() == null ? Stream.of(table) : Stream.of(table, table.shadow().table());
  }

  private void checkIdentifiers() {
    Set<String> names = new HashSet<>(catalog.views().keySet());
    Map<Integer, Integer> tableIdsByKeySpace = new HashMap<>();
    for (TableDescriptor table : catalog.tables().values()) {
      check(names.add(table.name()), table, "has the name of another relation");
      for (TableDescriptor form : streamForms(table).toList()) {
        formsById.putIfAbsent(form.id(), form);
        for (int keySpaceId : form.listKeySpaces()) {
          check(
              tableIdsByKeySpace.computeIfAbsent(keySpaceId, _ -> table.id()) == table.id(),
              table,
              "shares a key space with another table");
          check(
              keySpaceId < catalog.nextKeySpaceId()
                  || keySpaceId >= Catalog.FIRST_RESERVED_KEY_SPACE,
              table,
              "has a key space that is not allocated");
        }
      }
    }
  }

  private void checkReferences(TableDescriptor table) {
    checkKeys(table, catalog.tables());
    if (table.shadow() != null) {
      checkKeys(table.shadow().table(), formsById);
    }
    Set<Integer> pathIds = new HashSet<>();
    TableDescriptor member = table;
    while (member != null && pathIds.add(member.id())) {
      ForeignKey key = member.parentKey();
      member = key == null ? null : catalog.tables().get(key.referencedTableId());
    }
    check(member == null, table, "has a cycle in its clustering path");
  }

  private void checkKeys(TableDescriptor form, Map<Integer, TableDescriptor> targetsById) {
    for (ForeignKey key : form.foreignKeys()) {
      check(
          targetsById.containsKey(key.referencedTableId()),
          form,
          "has a foreign key to a missing table");
    }
    ForeignKey key = form.parentKey();
    if (key != null) {
      TableDescriptor parent = targetsById.get(key.referencedTableId());
      check(parent != null, form, "is clustered under a missing table");
      check(
          parent == null
              || (parent.suffixDepth() == form.getParentDepth()
                  && parent.primaryKey().equals(key.referencedColumns())),
          form,
          "has a clustering path that does not match its parent's");
    }
  }

  private void checkObjects() {
    Set<String> tableNames =
        catalog.tables().values().stream()
            .flatMap(CatalogValidator::streamForms)
            .map(TableDescriptor::name)
            .collect(Collectors.toSet());
    Set<String> signatures =
        catalog.listObjects(RoutineDescriptor.class).stream()
            .map(RoutineDescriptor::getSignature)
            .collect(Collectors.toSet());
    for (TriggerDescriptor trigger : catalog.listObjects(TriggerDescriptor.class)) {
      if (!tableNames.contains(trigger.tableName())
          || !signatures.contains(trigger.getFunctionSignature())) {
        violations.add("trigger \"" + trigger.name() + "\" lacks its table or its function");
      }
    }
    for (SequenceDescriptor sequence : catalog.listObjects(SequenceDescriptor.class)) {
      if (sequence.owner() != null
          && !tableNames.contains(Objects.requireNonNull(sequence.owner()).tableName())) {
        violations.add("sequence \"" + sequence.name() + "\" is owned by a missing table");
      }
    }
  }

  private void check(boolean condition, TableDescriptor table, String problem) {
    if (!condition) {
      violations.add("table \"" + table.name() + "\" " + problem);
    }
  }
}
