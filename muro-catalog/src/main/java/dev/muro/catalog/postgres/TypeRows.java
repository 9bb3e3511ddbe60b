package dev.muro.catalog.postgres;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.DomainDescriptor;
import dev.muro.catalog.EnumDescriptor;
import dev.muro.catalog.ObjectIdentifiers;
import dev.muro.catalog.Schemas;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.UserType;
import dev.muro.catalog.access.SecuredObject;
import dev.muro.types.DomainType;
import dev.muro.types.RowType;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Adds to {@code rows} the types, with the labels of enums and the constraints of domains. */
record TypeRows(Catalog catalog, CatalogRows rows, AccessRows access, ObjectIdentifiers oids) {
  private static final int SUPERUSER_OID = 10;

  void addRows() {
    listNamedTypes(catalog).forEach(this::addUserType);
    catalog.listObjects(EnumDescriptor.class).forEach(this::addLabels);
    catalog.listObjects(DomainDescriptor.class).forEach(this::addChecks);
    Arrays.stream(TypeKind.values())
        .filter(kind -> !kind.hasEnumType() && kind != TypeKind.RECORD)
        .forEach(kind -> addType(kind.getCatalogName(), SqlType.of(kind)));
  }

  /** Returns the users' types, and the row types of tables and views without their fields. */
  static List<SqlType> listNamedTypes(Catalog catalog) {
    // Drivers look up the reserved names without a current catalog.
    Stream<SqlType> rowTypes =
        Stream.concat(
                catalog.tables().values().stream().map(TableDescriptor::name),
                catalog.views().keySet().stream())
            .filter(name -> !isReservedName(Schemas.splitName(catalog, name).name()))
            .map(name -> new RowType(name, List.of()).toSqlType());
    return Stream.concat(UserType.listTypes(catalog).stream().map(UserType::toSqlType), rowTypes)
        .toList();
  }

  private static boolean isReservedName(String name) {
    return SqlType.isBuiltInName(name) || UserType.EXTENSION_TYPE_NAMES.contains(name);
  }

  /** Returns the modifier of a use of {@code type}. That of a domain is part of its definition. */
  static int getModifier(SqlType type) {
    return type.domain() == null ? type.getTypeModifier() : -1;
  }

  private void addChecks(DomainDescriptor type) {
    for (DomainType.Check check : type.domain().checks()) {
      String definition =
          "CHECK ("
              + rows.getDefinitions().formatExpression(check.condition(), _ -> "VALUE")
              + (check.isNotValid() ? ") NOT VALID" : ")");
      rows.addRow(
          BaseTable.CONSTRAINTS,
          oids.assignOid(type.name() + " " + check.name()),
          check.name(),
          "c",
          0,
          null,
          definition,
          0,
          0,
          null,
          " ",
          " ",
          null,
          false,
          false,
          !check.isNotValid(),
          rows.getTypeOid(type.toSqlType()));
    }
  }

  private void addUserType(SqlType type) {
    String name = type.getUserTypeName();
    addType(name, type);
    if (type.kind().isArray()) {
      return;
    }
    addType(
        Schemas.toSiblingName(catalog, name, "_" + Schemas.splitName(catalog, name).name()),
        type.getArrayType());
  }

  private void addLabels(EnumDescriptor type) {
    for (int index = 0; index < type.labels().size(); index++) {
      String label = type.labels().get(index).name();
      rows.addRow(
          BaseTable.ENUM_LABELS,
          oids.assignOid(type.name() + " " + label),
          type.oid(),
          index + 1f,
          label);
    }
  }

  private void addType(String name, SqlType type) {
    TypeKind kind = type.kind();
    DomainType domain = type.isDomain() ? type.domain() : null;
    boolean isUserType = !type.getUserTypeName().isEmpty();
    String userName = type.getUserTypeName();
    boolean isRelation =
        catalog.findTable(userName).isPresent() || catalog.views().containsKey(userName);
    String category =
        switch (kind) {
          case BOOLEAN -> "B";
          case DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> "D";
          case ENUM -> "E";
          case INTERVAL -> "T";
          case UNKNOWN -> "X";
          case COMPOSITE, COMPOSITE_ARRAY ->
              type.rowType() == null ? "P" : kind.isArray() ? "A" : "C";
          case TRIGGER, VOID, ANY, ANY_ELEMENT, ANY_ARRAY -> "P";
          case UUID, BYTEA, JSON, JSONB -> "U";
          case INET, CIDR -> "I";
          default -> kind.isArray() ? "A" : kind.isCharacter() ? "S" : "N";
        };
    rows.addRow(
        BaseTable.TYPES,
        rows.getTypeOid(type),
        name,
        kind.getLengthBytes(),
        kind.isArray() && domain == null ? rows.getTypeOid(type.getElementType()) : 0,
        kind.findArrayKind().isPresent() ? rows.getTypeOid(type.getArrayType()) : 0,
        category,
        isUserType,
        isUserType
            ? access.getOwnerId(
                isRelation
                    ? SecuredObject.ofTable(userName)
                    : new SecuredObject(SecuredObject.Kind.TYPE, userName))
            : SUPERUSER_OID,
        domain == null ? 0 : rows.getTypeOid(domain.baseType()),
        domain == null ? -1 : getModifier(domain.baseType()),
        domain != null && domain.notNull(),
        domain == null || domain.defaultValue() == null
            ? null
            : rows.getDefinitions().formatDefault(domain.defaultValue()),
        !category.equals("C")
            ? 0
            : isRelation ? oids.getRelationOid(userName) : rows.getTypeOid(type));
  }
}
