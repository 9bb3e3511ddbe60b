package dev.muro.catalog;

import dev.muro.catalog.access.AccessControl;
import dev.muro.catalog.access.SecuredObject;
import dev.muro.types.DomainType;
import dev.muro.types.EnumType;
import dev.muro.types.Identifiers;
import dev.muro.types.RowType;
import dev.muro.types.SqlType;
import java.util.stream.IntStream;

/**
 * Makes permanent the temporary types that tables still use when their schema is dropped.
 * PostgreSQL drops those columns, and {@code pg_dump} omits every temporary schema.
 */
public record RetainedTypes(String oldName, String newName) {
  /**
   * Moves the type {@code name} to {@code public}, unless a routine's signature or a stored text
   * names it.
   */
  public static Catalog moveToPublic(Catalog catalog, String name) {
    if (RowTypes.listRoutinesUsing(catalog, name).isEmpty()
        && catalog.listObjects(RoutineDescriptor.class).stream()
            .flatMap(routine -> routine.parameters().stream())
            .noneMatch(parameter -> parameter.type().getUserTypeName().equals(name))
        && Views.listDefinitions(catalog).stream()
            .noneMatch(definition -> definition.dependencies().contains(name))) {
      return new RetainedTypes(name, chooseName(catalog, name)).renameIn(catalog);
    }
    return catalog;
  }

  private static String chooseName(Catalog catalog, String storedName) {
    String suffix = Schemas.splitName(catalog, storedName).name().replace('.', '_');
    return IntStream.iterate(1, number -> number + 1)
        .mapToObj(number -> Identifiers.truncateName("retained_" + number + "_" + suffix))
        .filter(name -> !catalog.containsName(name) && UserType.findType(catalog, name).isEmpty())
        .findFirst()
        .orElseThrow();
  }

  private Catalog renameIn(Catalog catalog) {
    AccessControl access = AccessControl.of(catalog);
    SecuredObject original = new SecuredObject(SecuredObject.Kind.TYPE, oldName);
    return SchemaObjects.mapObjects(
        UserTypes.mapTypes(
            access
                .putAcl(original, null)
                .putAcl(new SecuredObject(original.kind(), newName), access.getAcl(original))
                .storeIn(catalog),
            this::renameInType),
        object ->
            object instanceof CompositeDescriptor(RowType row)
                ? new CompositeDescriptor(new RowType(replaceName(row.name()), row.fields()))
                : object);
  }

  private SqlType renameInType(SqlType type) {
    EnumType labels = type.enumType();
    RowType row = type.rowType();
    DomainType domain = type.domain() == null ? null : type.domain().mapTypes(this::renameInType);
    return new SqlType(
        type.kind(),
        type.precision(),
        type.scale(),
        labels == null || !labels.name().equals(oldName)
            ? labels
            : new EnumType(labels.oid(), newName, labels.labels()),
        row == null
            ? null
            : new RowType(replaceName(row.name()), row.mapTypes(this::renameInType).fields()),
        domain == null || !domain.name().equals(oldName)
            ? domain
            : new DomainType(
                newName,
                domain.baseType(),
                domain.notNull(),
                domain.checks(),
                domain.defaultValue()));
  }

  private String replaceName(String name) {
    return name.equals(oldName) ? newName : name;
  }
}
