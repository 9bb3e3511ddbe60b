package dev.muro.catalog;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.EnumType;
import dev.muro.types.SqlType;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Creates, extends and drops the enum types of a catalog. */
public final class EnumTypes {
  private EnumTypes() {}

  public static Optional<EnumDescriptor> findEnum(Catalog catalog, String name) {
    return catalog.listObjects(EnumDescriptor.class).stream()
        .filter(type -> type.name().equals(name))
        .findFirst();
  }

  /** Adds a type with a random identifier, which differs from that of a dropped namesake. */
  public static Catalog createEnum(Catalog catalog, String name, List<String> labels) {
    if (UserType.findType(catalog, name).isPresent() || catalog.findTable(name).isPresent()) {
      throw new MuroException(SqlState.DUPLICATE_OBJECT, "type \"" + name + "\" already exists");
    }
    List<Integer> usedOids =
        catalog.listObjects(EnumDescriptor.class).stream().map(EnumDescriptor::oid).toList();
    int oid = EnumType.FIRST_OID + 2 * ThreadLocalRandom.current().nextInt(EnumType.FIRST_OID / 4);
    while (usedOids.contains(oid)) {
      oid += 2;
    }
    EnumType type = new EnumType(oid, name, List.of());
    for (String label : labels) {
      type = type.addLabel(type.labels().size(), label);
    }
    return SchemaObjects.replaceObjects(catalog, _ -> false, List.of(EnumDescriptor.of(type)));
  }

  /** Gives the labels of {@code type} to all its uses. */
  public static Catalog replaceLabels(Catalog catalog, EnumType type) {
    return UserTypes.mapTypes(catalog, old -> old.refreshLabels(type));
  }

  /**
   * Removes a type, or fails with 2BP01 if a table, a view's result or a routine's signature or
   * default uses it.
   */
  public static Catalog dropEnum(Catalog catalog, EnumDescriptor descriptor) {
    EnumType type = descriptor.toEnumType();
    Stream<SqlType> otherTypes =
        Stream.concat(
            catalog.views().values().stream().flatMap(view -> view.columnTypes().stream()),
            catalog.listObjects(RoutineDescriptor.class).stream()
                .flatMap(
                    routine ->
                        Stream.concat(
                            routine.parameters().stream().map(RoutineDescriptor.Parameter::type),
                            routine.resultColumns().stream().map(RoutineDescriptor.Column::type))));
    if (!listTablesUsing(catalog, type).isEmpty()
        || otherTypes.anyMatch(type::isUsedBy)
        || !Triggers.listByCondition(catalog, node -> type.isUsedBy(node.type())).isEmpty()
        || UserType.listTypes(catalog).stream()
            .filter(other -> !(other instanceof EnumDescriptor))
            .map(UserType::toSqlType)
            .anyMatch(type::isUsedBy)
        || catalog.listObjects(RoutineDescriptor.class).stream()
            .anyMatch(routine -> routine.containsDefaultNode(node -> type.isUsedBy(node.type())))) {
      throw new MuroException(
          SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
          "cannot drop type " + type.name() + " because other objects depend on it");
    }
    return SchemaObjects.replaceObjects(catalog, descriptor::equals, List.of());
  }

  /** Returns {@code catalog} with the labels of each enum only in its descriptor, for storage. */
  public static Catalog omitRepeatedLabels(Catalog catalog) {
    return mapEnumUses(
        catalog,
        (use, declared) ->
            use.equals(declared) ? new EnumType(use.oid(), use.name(), List.of()) : use);
  }

  /** Undoes {@link #omitRepeatedLabels}. All uses of an enum then share its labels. */
  public static Catalog restoreLabels(Catalog catalog) {
    return mapEnumUses(
        catalog,
        (use, declared) -> (use.labels().isEmpty() || use.equals(declared)) ? declared : use);
  }

  private static Catalog mapEnumUses(Catalog catalog, BinaryOperator<EnumType> mapper) {
    Map<Integer, EnumType> declaredTypes =
        catalog.listObjects(EnumDescriptor.class).stream()
            .collect(Collectors.toMap(EnumDescriptor::oid, EnumDescriptor::toEnumType));
    if (declaredTypes.isEmpty()) {
      return catalog;
    }
    UnaryOperator<SqlType> typeMapper =
        type -> {
          EnumType use = type.enumType();
          EnumType declared = use == null ? null : declaredTypes.get(use.oid());
          return (use == null || declared == null)
              ? type
              : type.refreshLabels(mapper.apply(use, declared));
        };
    Map<Integer, TableDescriptor> tables = new LinkedHashMap<>(catalog.tables());
    tables.replaceAll((_, table) -> mapTypes(table, typeMapper));
    return SchemaObjects.mapObjects(
            Views.mapColumnTypes(catalog, typeMapper),
            object ->
                object instanceof RoutineDescriptor routine ? routine.mapTypes(typeMapper) : object)
        .withTables(Collections.unmodifiableMap(tables))
        .withVersion(catalog.version());
  }

  static TableDescriptor mapTypes(TableDescriptor table, UnaryOperator<SqlType> mapper) {
    Shadow shadow = table.shadow();
    return table
        .mapDefinitions(mapper, expression -> Expressions.mapTypes(expression, mapper))
        .withShadow(shadow == null ? null : shadow.withTable(mapTypes(shadow.table(), mapper)));
  }

  static List<TableDescriptor> listTablesUsing(Catalog catalog, EnumType type) {
    Predicate<Expression> usesType =
        expression -> Expressions.containsNode(expression, node -> type.isUsedBy(node.type()));
    return Stream.concat(
            SchemaObjects.listTablesWithColumn(
                catalog,
                column ->
                    (!column.hidden() && type.isUsedBy(column.type()))
                        || (column.defaultValue() != null && usesType.test(column.defaultValue())))
                .stream(),
            catalog.tables().values().stream()
                .filter(
                    table ->
                        Stream.concat(
                                table.checks().stream().map(CheckConstraint::condition),
                                table.indexes().stream()
                                    .flatMap(
                                        index ->
                                            Stream.concat(
                                                index.expressions().stream(),
                                                Stream.ofNullable(index.predicate()))))
                            .anyMatch(usesType)))
        .distinct()
        .toList();
  }
}
