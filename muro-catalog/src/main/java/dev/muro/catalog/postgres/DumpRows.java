package dev.muro.catalog.postgres;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.CheckConstraint;
import dev.muro.catalog.ColumnDescriptor;
import dev.muro.catalog.CompositeDescriptor;
import dev.muro.catalog.DomainDescriptor;
import dev.muro.catalog.ObjectComment;
import dev.muro.catalog.ObjectIdentifiers;
import dev.muro.catalog.RoutineDescriptor;
import dev.muro.catalog.Schemas;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TablePartition;
import dev.muro.catalog.UserType;
import dev.muro.catalog.ViewDescriptor;
import dev.muro.catalog.access.AccessControl;
import dev.muro.catalog.access.Acl;
import dev.muro.catalog.access.Grant;
import dev.muro.catalog.access.SecuredObject;
import dev.muro.types.RowType;
import dev.muro.types.SqlArray;
import dev.muro.types.SqlType;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import dev.muro.types.function.CatalogFunctions;
import dev.muro.types.function.GatewayFunctions;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Adds to {@code rows} the schemas, default privileges, and what pg_dump needs to order objects.
 */
record DumpRows(
    Catalog catalog,
    CatalogRows rows,
    AccessRows access,
    ObjectIdentifiers oids,
    Function<ViewDescriptor, String> viewFormatter) {
  void addRows() {
    Schemas.listCreatedNames(catalog).forEach(rows::getSchemaOid);
    rows.getSchemaOids().forEach(this::addSchema);
    AccessControl.of(catalog).defaults().forEach(this::addDefaultGrants);
    List<TableDescriptor> tables = new ArrayList<>(catalog.tables().values());
    catalog.tables().values().stream()
        .flatMap(table -> TablePartition.listAll(table).stream())
        .forEach(partition -> tables.add(partition.describeAsTable(catalog)));
    tables.forEach(this::addDefaults);
    tables.forEach(this::addChecks);
    catalog
        .views()
        .values()
        .forEach(
            view ->
                addDependencies("pg_class", oids.getRelationOid(view.name()), view.dependencies()));
    catalog.listObjects(RoutineDescriptor.class).forEach(this::addRoutine);
    catalog
        .listObjects(CompositeDescriptor.class)
        .forEach(
            type ->
                addTypeDependencies(
                    type, type.rowType().fields().stream().map(RowType.Field::type).toList()));
    catalog
        .listObjects(DomainDescriptor.class)
        .forEach(type -> addTypeDependencies(type, type.domain().listUsedTypes()));
  }

  private void addTypeDependencies(UserType type, List<SqlType> usedTypes) {
    Long catalogOid = CatalogRows.SYSTEM_RELATION_OIDS.get("pg_type");
    usedTypes.stream()
        .map(SqlType::getUserTypeName)
        .distinct()
        .flatMap(name -> UserType.findType(catalog, name).stream())
        .forEach(
            used ->
                rows.addRow(
                    BaseTable.DEPENDENCIES,
                    catalogOid,
                    rows.getTypeOid(type.toSqlType()),
                    catalogOid,
                    rows.getTypeOid(used.toSqlType())));
  }

  private void addSchema(String name, long oid) {
    SecuredObject schema = SecuredObject.ofSchema(name);
    Acl acl = AccessControl.of(catalog).getAcl(schema);
    SqlArray grants = null;
    if (schema.equals(SecuredObject.PUBLIC_SCHEMA)) {
      grants = access.formatGrants(acl, Grant.WHOLE_OBJECT);
      if (catalog.listObjects(ObjectComment.class).stream()
          .noneMatch(new ObjectComment(ObjectComment.Kind.SCHEMA, name, "", "")::hasSameTarget)) {
        rows.addRow(
            BaseTable.COMMENTS,
            oid,
            CatalogRows.SYSTEM_RELATION_OIDS.get("pg_namespace"),
            0,
            "standard public schema");
      }
    } else if (Schemas.listCreatedNames(catalog).contains(name)) {
      grants =
          acl.equals(Acl.createForSchema(acl.ownerId()))
              ? null
              : access.formatGrants(acl, Grant.WHOLE_OBJECT);
    }
    rows.addRow(BaseTable.SCHEMAS, oid, name, acl.ownerId(), grants);
  }

  private void addDefaultGrants(AccessControl.DefaultKey key, Acl acl) {
    String code =
        switch (key.kind()) {
          case TABLE -> "r";
          case SEQUENCE -> "S";
          case FUNCTION -> "f";
          case TYPE -> "T";
          case SCHEMA, DATABASE, SYSTEM, PUBLICATION -> "n";
        };
    String schema = key.getSchema();
    rows.addRow(
        BaseTable.DEFAULT_GRANTS,
        oids.assignOid(key.toString()),
        key.ownerId(),
        schema == null ? 0 : rows.getSchemaOid(schema),
        code,
        access.formatGrants(acl, Grant.WHOLE_OBJECT));
  }

  private void addDefaults(TableDescriptor table) {
    long tableOid = oids.getRelationOid(table.name());
    for (int index = 0; index < table.columns().size(); index++) {
      ColumnDescriptor column = table.columns().get(index);
      if (column.defaultValue() != null && !column.hidden()) {
        long oid = oids.assignOid(tableOid + " default " + index);
        rows.addRow(BaseTable.DEFAULTS, oid, tableOid, table.computeColumnNumber(index));
        addDependencies("pg_attrdef", oid, listUsedNames(column.defaultValue()).toList());
      }
    }
  }

  private void addChecks(TableDescriptor table) {
    for (CheckConstraint check : table.checks()) {
      addDependencies(
          "pg_constraint",
          rows.getConstraintOid(table, check.name()),
          listUsedNames(check.condition()).filter(name -> !name.equals(table.name())).toList());
    }
  }

  /** Returns the relations, routine signatures and types that {@code expression} names. */
  private static Stream<String> listUsedNames(Expression expression) {
    Set<String> names = new LinkedHashSet<>(GatewayFunctions.listRoutineKeys(expression));
    Expressions.visit(
        expression,
        node -> {
          Definitions.findSequenceName(node).ifPresent(names::add);
          CatalogFunctions.findLiteralRelation(node).ifPresent(names::add);
          names.add(node.type().getUserTypeName());
        });
    return names.stream();
  }

  private void addRoutine(RoutineDescriptor routine) {
    long oid = rows.getRoutineOid(routine.getSignature());
    ViewDescriptor body = routine.boundBody();
    addDependencies(
        "pg_proc",
        oid,
        Stream.concat(
                Stream.of(routine.getResultType()),
                routine.parameters().stream().map(RoutineDescriptor.Parameter::type))
            .map(SqlType::getUserTypeName)
            .distinct()
            .toList());
    addDependencies("pg_proc", oid, body == null ? List.of() : body.dependencies());
    addDependencies(
        "pg_proc",
        oid,
        routine.parameters().stream()
            .flatMap(parameter -> Stream.ofNullable(parameter.defaultValue()))
            .flatMap(DumpRows::listUsedNames)
            .toList());
    rows.addRow(
        BaseTable.ROUTINE_DETAILS,
        oid,
        rows.getDefinitions().formatArguments(routine, false),
        body == null ? null : viewFormatter.apply(body).replaceFirst("(?i)^\\s*SELECT", "RETURN"),
        routine.searchPath() == null
            ? null
            : SqlArray.of(List.of("search_path=" + routine.searchPath())));
  }

  /** Adds a row for each of the relations and routine signatures among {@code names}. */
  private void addDependencies(String catalogName, long oid, List<String> names) {
    for (String name : names) {
      boolean isRoutine = catalog.findRoutine(name).isPresent();
      if (isRoutine || oids.getRelationOids().containsKey(name)) {
        rows.addRow(
            BaseTable.DEPENDENCIES,
            CatalogRows.SYSTEM_RELATION_OIDS.get(catalogName),
            oid,
            CatalogRows.SYSTEM_RELATION_OIDS.get(isRoutine ? "pg_proc" : "pg_class"),
            isRoutine ? rows.getRoutineOid(name) : oids.getRelationOid(name));
      }
    }
  }
}
