package dev.muro.catalog;

import static java.util.Objects.requireNonNull;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.DomainType;
import dev.muro.types.RowType;
import dev.muro.types.SqlType;
import dev.muro.types.expr.Expressions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Adds and drops user-defined types, and changes the copies of their definitions in a catalog. */
public final class UserTypes {
  /** Types that each use another one twice grow exponentially. */
  private static final int MAX_NESTED_TYPE_COUNT = 20_000;

  private UserTypes() {}

  /** Adds {@code type}, or fails with 42710. */
  public static <T extends SchemaObject & UserType> Catalog addType(Catalog catalog, T type) {
    if (UserType.findType(catalog, type.name()).isPresent()
        || catalog.containsSettledName(type.name())) {
      throw new MuroException(
          SqlState.DUPLICATE_OBJECT, "type \"" + type.name() + "\" already exists");
    }
    checkDefinitionSize(type.name(), type.toSqlType());
    return SchemaObjects.replaceObjects(catalog, _ -> false, List.of(type));
  }

  /** Fails with 54000 if {@code type}, with the copies of the types that it uses, is too large. */
  private static void checkDefinitionSize(String name, SqlType type) {
    Deque<SqlType> pending = new ArrayDeque<>(List.of(type));
    for (int count = 0; !pending.isEmpty(); count++) {
      if (count + pending.size() > MAX_NESTED_TYPE_COUNT) {
        throw new MuroException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "the definition of type %s has more than %d fields and expression nodes, including those of the types that it uses"
                .formatted(name, MAX_NESTED_TYPE_COUNT));
      }
      SqlType next = pending.pop();
      if (next.domain() != null) {
        pending.addAll(next.domain().listUsedTypes());
      } else if (next.rowType() != null) {
        next.getFields().forEach(field -> pending.push(field.type()));
      }
    }
  }

  /**
   * Gives {@code changed} to all uses of its domain. Fails with 54000 or, for a cycle, with 42P17.
   */
  static Catalog replaceDomain(Catalog catalog, DomainType changed) {
    checkDefinitionSize(changed.name(), changed.toSqlType());
    if (changed.listUsedTypes().stream()
        .anyMatch(type -> RowTypes.containsType(type, changed.name()))) {
      throw new MuroException(
          SqlState.INVALID_OBJECT_DEFINITION,
          "a check or the default of domain " + changed.name() + " cannot use that domain");
    }
    UnaryOperator<SqlType> mapper =
        type -> type.mapDomains(old -> old.name().equals(changed.name()) ? changed : old);
    // The types come first, since the tables multiply them.
    for (UserType type : UserType.listTypes(catalog)) {
      checkDefinitionSize(type.name(), mapper.apply(type.toSqlType()));
    }
    return mapTypes(catalog, mapper);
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
    return mapOtherTypes(
        catalog, mapper, domain -> requireNonNull(mapper.apply(domain.toSqlType()).domain()));
  }

  /** As above, but applies {@code definitionMapper} to the definition of each domain. */
  static Catalog mapOtherTypes(
      Catalog catalog, UnaryOperator<SqlType> mapper, UnaryOperator<DomainType> definitionMapper) {
    return SchemaObjects.mapObjects(
        Views.mapColumnTypes(catalog, mapper),
        object ->
            switch (object) {
              case EnumDescriptor type ->
                  EnumDescriptor.of(requireNonNull(mapper.apply(type.toSqlType()).enumType()));
              case DomainDescriptor type ->
                  new DomainDescriptor(definitionMapper.apply(type.domain()));
              case RoutineDescriptor routine -> routine.mapTypes(mapper);
              case CompositeDescriptor(RowType rowType) ->
                  new CompositeDescriptor(rowType.mapTypes(mapper));
              case TriggerDescriptor trigger ->
                  trigger.mapCondition(expression -> Expressions.mapTypes(expression, mapper));
              default -> object;
            });
  }
}
