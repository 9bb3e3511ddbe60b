package dev.muro.catalog;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The keys under which a {@link RelationOid} stores the OID of another object than a table or view.
 */
public final class ObjectKeys {
  /** No name has this character. An index or a sequence has its name as its key. */
  private static final String SEPARATOR = "\0";

  private static final String TYPE_PREFIX = SEPARATOR + "type ";

  private ObjectKeys() {}

  public static String ofType(String name) {
    return TYPE_PREFIX + name;
  }

  public static String ofRoutine(String signature) {
    return SEPARATOR + "routine " + signature;
  }

  public static String ofSchema(String name) {
    return SEPARATOR + "schema " + name;
  }

  public static String ofConstraint(String tableName, String name) {
    return SEPARATOR + "constraint " + tableName + SEPARATOR + name;
  }

  public static String ofTrigger(String tableName, String name) {
    return SEPARATOR + "trigger " + tableName + SEPARATOR + name;
  }

  static boolean isType(String key) {
    return key.startsWith(TYPE_PREFIX);
  }

  /** Returns the keys of {@code catalog}, including those that a running rewrite will add. */
  static Set<String> collectKeys(Catalog catalog) {
    Set<String> keys = new LinkedHashSet<>();
    for (TableDescriptor table : catalog.tables().values()) {
      streamKeys(table, table.name()).forEach(keys::add);
      if (table.shadow() != null) {
        String newName = table.shadow().table().name();
        streamKeys(table.shadow().table(), newName).forEach(keys::add);
        Triggers.listTriggers(catalog, table.name())
            .forEach(trigger -> keys.add(ofTrigger(newName, trigger.name())));
      }
    }
    catalog.views().keySet().forEach(name -> keys.add(ofType(name)));
    for (SchemaObject object : catalog.objects()) {
      switch (object) {
        case SequenceDescriptor sequence -> keys.add(sequence.name());
        case RoutineDescriptor routine -> keys.add(ofRoutine(routine.getSignature()));
        case CompositeDescriptor type -> keys.add(ofType(type.name()));
        case DomainDescriptor type -> keys.add(ofType(type.name()));
        case SchemaObject.Schema schema -> keys.add(ofSchema(schema.name()));
        case TriggerDescriptor trigger -> keys.add(ofTrigger(trigger.tableName(), trigger.name()));
        default -> {}
      }
    }
    return keys;
  }

  private static Stream<String> streamKeys(TableDescriptor table, String tableName) {
    Stream<String> constraintNames =
        Stream.of(
                table.indexes().stream()
                    .filter(IndexDescriptor::constraint)
                    .map(IndexDescriptor::name),
                table.checks().stream().map(CheckConstraint::name),
                table.foreignKeys().stream().map(ForeignKey::name))
            .flatMap(names -> names);
    return Stream.of(
            Stream.of(ofType(tableName)),
            table.indexes().stream().map(IndexDescriptor::name),
            constraintNames.map(name -> ofConstraint(tableName, name)))
        .flatMap(keys -> keys);
  }

  /**
   * Returns by key in {@code after} the former key, for renamed indexes and for renamed tables'
   * objects.
   */
  static Map<String, String> mapFormerKeys(Catalog before, Catalog after) {
    Map<String, String> formerKeys = new HashMap<>();
    for (TableDescriptor table : after.tables().values()) {
      TableDescriptor old = before.tables().get(table.id());
      if (old == null || old.equals(table)) {
        continue;
      }
      var oldKeys = streamKeys(table, old.name()).iterator();
      streamKeys(table, table.name()).forEach(key -> formerKeys.put(key, oldKeys.next()));
      for (TriggerDescriptor trigger : Triggers.listTriggers(before, old.name())) {
        formerKeys.put(
            ofTrigger(table.name(), trigger.name()), ofTrigger(old.name(), trigger.name()));
      }
      for (IndexDescriptor index : table.indexes()) {
        old.indexes().stream()
            .filter(other -> other.keySpaceId() == index.keySpaceId())
            .forEach(other -> formerKeys.put(index.name(), other.name()));
      }
    }
    return formerKeys;
  }
}
