package dev.muro.catalog;

import static java.util.Objects.requireNonNull;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.RowType;
import dev.muro.types.SqlType;
import dev.muro.types.expr.Expressions;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Adds and drops user-defined types, and changes the copies of their definitions in a catalog. */
public final class UserTypes {
  private UserTypes() {}

  /** Adds {@code type}, or fails with 42710. */
  public static <T extends SchemaObject & UserType> Catalog addType(Catalog catalog, T type) {
    if (UserType.findType(catalog, type.name()).isPresent()
        || catalog.containsSettledName(type.name())) {
      throw new MuroException(
          SqlState.DUPLICATE_OBJECT, "type \"" + type.name() + "\" already exists");
    }
    return SchemaObjects.replaceObjects(catalog, _ -> false, List.of(type));
  }

  /** Removes a composite type or a domain, or fails with 2BP01 if another object uses it. */
  static Catalog dropType(Catalog catalog, UserType dropped) {
    Catalog result =
        SchemaObjects.replaceObjects(
            catalog,
            object -> object instanceof UserType type && type.name().equals(dropped.name()),
            List.of());
    List<SqlType> usedTypes = new ArrayList<>();
    UnaryOperator<SqlType> collector =
        type -> {
          usedTypes.add(type);
          return type;
        };
    for (TableDescriptor table : result.tables().values()) {
      for (TableDescriptor form :
          table.shadow() == null ? List.of(table) : List.of(table, table.shadow().table())) {
        usedTypes.add(RowTypes.describeRow(form).toSqlType());
        var _ =
            form.mapDefinitions(
                UnaryOperator.identity(),
                expression -> Expressions.mapTypes(expression, collector));
      }
    }
    var _ = mapOtherTypes(result, collector);
    if (usedTypes.stream().anyMatch(type -> RowTypes.containsType(type, dropped.name()))
        || !RowTypes.listRoutinesUsing(result, dropped.name()).isEmpty()) {
      throw Views.createDependencyError("type " + dropped.name(), "another object");
    }
    return result;
  }

  /**
   * Applies {@code mapper} to every type. Fails with 55006 if that changes a table in a rewrite.
   */
  static Catalog mapTypes(Catalog catalog, UnaryOperator<SqlType> mapper) {
    UnaryOperator<TableDescriptor> tableMapper =
        table ->
            table.mapDefinitions(mapper, expression -> Expressions.mapTypes(expression, mapper));
    Catalog result = mapOtherTypes(catalog, mapper);
    for (TableDescriptor table : catalog.tables().values()) {
      if (Stream.concat(Stream.of(table), Stream.ofNullable(table.shadow()).map(Shadow::table))
          .anyMatch(form -> !tableMapper.apply(form).equals(form))) {
        result = result.putTable(tableMapper.apply(catalog.getIdleTable(table.name())));
      }
    }
    return result;
  }

  /** Applies {@code mapper} to the types outside tables. */
  private static Catalog mapOtherTypes(Catalog catalog, UnaryOperator<SqlType> mapper) {
    return SchemaObjects.mapObjects(
        Views.mapColumnTypes(catalog, mapper),
        object ->
            switch (object) {
              case EnumDescriptor type ->
                  EnumDescriptor.of(requireNonNull(mapper.apply(type.toSqlType()).enumType()));
              case DomainDescriptor type ->
                  new DomainDescriptor(requireNonNull(mapper.apply(type.toSqlType()).domain()));
              case RoutineDescriptor routine -> routine.mapTypes(mapper);
              case CompositeDescriptor(RowType rowType) ->
                  new CompositeDescriptor(rowType.mapTypes(mapper));
              case TriggerDescriptor trigger ->
                  trigger.mapCondition(expression -> Expressions.mapTypes(expression, mapper));
              default -> object;
            });
  }
}
