package dev.muro.catalog.postgres;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.LongNames;
import dev.muro.catalog.RoutineDescriptor;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.ViewDescriptor;
import dev.muro.catalog.access.AccessControl;
import dev.muro.catalog.access.Grant;
import dev.muro.catalog.access.ObjectHistory;
import dev.muro.catalog.access.Privilege;
import dev.muro.catalog.access.SecuredObject;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.NamedOid;
import dev.muro.types.SearchPath;
import dev.muro.types.SessionValues;
import dev.muro.types.SqlArray;
import dev.muro.types.TypeKind;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Answers {@code has_table_privilege} and its like. An argument is a name or an OID in {@code
 * catalog}, and {@code newest} has the roles and grants.
 */
record PrivilegeInquiry(
    Catalog catalog,
    Catalog newest,
    Map<String, String> settings,
    CatalogRows rows,
    Function<BaseTable, Stream<SqlArray>> rowReader,
    SearchPath path,
    BiFunction<TypeKind, String, @Nullable NamedOid> finder) {
  private static final String OPTION_SUFFIX = " with (grant|admin) option$";

  @Nullable Boolean evaluateCall(String functionName, List<Object> arguments) {
    AccessControl access = AccessControl.of(newest);
    int roleId =
        arguments.getFirst().equals("public")
            ? Grant.PUBLIC_ID
            : resolveRoleId(arguments.getFirst());
    List<String> names =
        Stream.of(((String) arguments.getLast()).toLowerCase(Locale.ROOT).split(",", -1))
            .map(String::strip)
            .toList();
    if (functionName.equals("pg_has_role")) {
      return names.stream()
          .map(name -> hasRole(roleId, resolveRoleId(arguments.get(1)), name))
          .toList()
          .contains(true);
    }
    SecuredObject object = findObject(functionName, arguments.get(1));
    if (object == null) {
      return null;
    }
    IntPredicate columns = _ -> functionName.equals("has_any_column_privilege");
    if (functionName.equals("has_column_privilege")) {
      Long number = findColumnNumber(object, arguments.get(1), arguments.get(2)).orElse(null);
      if (number == null) {
        return null;
      }
      columns = index -> catalog.computeColumnNumber(object.name(), index) == number;
    }
    if (functionName.equals("has_sequence_privilege")
        && object.kind() != SecuredObject.Kind.SEQUENCE) {
      throw new MuroException(
          SqlState.WRONG_OBJECT_TYPE, "\"" + object.name() + "\" is not a sequence");
    }
    // The functions of tables take any relation.
    SecuredObject.Kind namedKind =
        functionName.equals("has_sequence_privilege")
            ? SecuredObject.Kind.SEQUENCE
            : object.kind() == SecuredObject.Kind.SEQUENCE
                ? SecuredObject.Kind.TABLE
                : object.kind();
    boolean hasAny = false;
    for (String name : names) {
      String plainName = name.replaceFirst(OPTION_SUFFIX, "");
      Privilege privilege =
          Privilege.findByName(plainName)
              .filter(
                  found ->
                      object.kind() == SecuredObject.Kind.SYSTEM
                          || namedKind.listPrivileges().contains(found))
              .orElseThrow(() -> createUnknownPrivilege(name));
      boolean needsOption = !plainName.equals(name);
      hasAny |=
          (object.kind() == SecuredObject.Kind.SYSTEM
                  && (functionName.equals("has_function_privilege")
                      ? name.equals("execute")
                      : (name.equals("select") || name.equals("usage"))))
              || access.isSuperuser(roleId)
              || ObjectHistory.findNewestAcl(catalog, newest, object)
                  .hasGrant(access.collectGroups(roleId, true), privilege, columns, needsOption);
    }
    return hasAny;
  }

  private int resolveRoleId(Object argument) {
    return argument instanceof Long oid
        ? oid.intValue()
        : AccessControl.of(newest)
            .findRole((String) argument, settings)
            .orElseGet(() -> AccessControl.of(catalog).getRole((String) argument, settings))
            .id();
  }

  private boolean hasRole(int roleId, int groupId, String name) {
    AccessControl access = AccessControl.of(newest);
    if (name.matches("(usage|member)" + OPTION_SUFFIX)) {
      return access.hasAdminOption(roleId, groupId);
    }
    return switch (name) {
      case "usage" -> access.hasPrivilegesOf(roleId, groupId);
      case "member" -> access.isMemberOf(roleId, groupId);
      default -> throw createUnknownPrivilege(name);
    };
  }

  /** The system's schemas, relations and functions have the kind {@code SYSTEM}. */
  private @Nullable SecuredObject findObject(String functionName, Object argument) {
    SecuredObject systemObject = new SecuredObject(SecuredObject.Kind.SYSTEM, argument.toString());
    return switch (functionName) {
      case "has_database_privilege" ->
          requireNamedObject(
              Optional.of(SecuredObject.DATABASE)
                  .filter(
                      _ ->
                          argument instanceof Long
                              || argument.equals(settings.get(SessionValues.DATABASE))),
              argument,
              SqlState.INVALID_CATALOG_NAME);
      case "has_schema_privilege" ->
          requireNamedObject(
              findOid(TypeKind.REGNAMESPACE, argument)
                  .map(
                      oid ->
                          rows.getSchemaOids().entrySet().stream()
                              .filter(
                                  entry ->
                                      entry.getValue().equals(oid)
                                          && !SearchPath.isBuiltInSchema(entry.getKey()))
                              .map(entry -> SecuredObject.ofSchema(entry.getKey()))
                              .findFirst()
                              .orElse(systemObject)),
              argument,
              SqlState.INVALID_SCHEMA_NAME);
      case "has_function_privilege" ->
          requireNamedObject(
              findRoutineOid(argument)
                  .map(
                      oid ->
                          catalog.listObjects(RoutineDescriptor.class).stream()
                              .filter(routine -> rows.getRoutineOid(routine.getSignature()) == oid)
                              .findFirst()
                              .map(SecuredObject::of)
                              .orElse(systemObject)),
              argument,
              SqlState.UNDEFINED_FUNCTION);
      default ->
          requireNamedObject(
              findOid(TypeKind.REGCLASS, argument)
                  .flatMap(
                      oid ->
                          BuiltInRows.isRelationOid(oid)
                              ? Optional.of(systemObject)
                              : rows.getRelationOids().entrySet().stream()
                                  .filter(entry -> entry.getValue().equals(oid))
                                  .findFirst()
                                  .map(entry -> SecuredObject.ofRelation(catalog, entry.getKey()))),
              argument,
              SqlState.UNDEFINED_TABLE);
    };
  }

  private Optional<Long> findOid(TypeKind kind, Object argument) {
    return Optional.ofNullable(finder.apply(kind, argument.toString())).map(NamedOid::oid);
  }

  private Optional<Long> findRoutineOid(Object argument) {
    Stream<SqlArray> routines = rowReader.apply(BaseTable.ROUTINES);
    if (argument instanceof Long) {
      return routines.map(PrivilegeInquiry::getOid).filter(argument::equals).findFirst();
    }
    RoutineSignature signature = RoutineSignature.parse(argument.toString());
    String name = new LongNames(catalog).resolveIdentifier(signature.name().name());
    List<Long> typeOids =
        signature.typeNames().stream()
            .map(type -> findOid(TypeKind.REGTYPE, type).orElse(0L))
            .toList();
    int typesIndex = BaseTable.ROUTINES.getColumnIndex("input_types");
    Map<String, Long> oidsBySchema = new HashMap<>();
    routines
        .filter(row -> name.equals(row.get(1)))
        .filter(
            row ->
                row.get(typesIndex) instanceof SqlArray types
                    && types.getElements().equals(typeOids))
        .forEach(row -> oidsBySchema.put(String.valueOf(row.get(row.size() - 1)), getOid(row)));
    String schema = signature.name().schema();
    return (schema == null
            ? path.listSearchedSchemas().stream()
                .filter(each -> !SearchPath.isTemporarySchema(each))
            : Stream.of(path.resolveAlias(schema)))
        .filter(oidsBySchema::containsKey)
        .findFirst()
        .map(oidsBySchema::get);
  }

  /** Fails with 42703 for a missing name. A missing number gives no result. */
  private Optional<Long> findColumnNumber(SecuredObject object, Object relation, Object column) {
    TableDescriptor table = catalog.findTable(object.name()).orElse(null);
    ViewDescriptor view = catalog.views().get(object.name());
    if (object.kind() != SecuredObject.Kind.SYSTEM && (table != null || view != null)) {
      // A scan of all columns for each call would make information_schema quadratic.
      IntStream indexes =
          column instanceof String name
              ? IntStream.of(object.getColumnIndex(catalog, name))
              : view != null
                  ? IntStream.range(0, view.columnNames().size())
                  : IntStream.range(0, Objects.requireNonNull(table).columns().size())
                      .filter(index -> !table.columns().get(index).hidden());
      return indexes
          .mapToObj(index -> (long) catalog.computeColumnNumber(object.name(), index))
          .filter(number -> column instanceof String || number.equals(column))
          .findFirst();
    }
    Long relationOid = findOid(TypeKind.REGCLASS, relation).orElse(0L);
    int valueIndex =
        BaseTable.COLUMNS.getColumnIndex(column instanceof Long ? "attnum" : "attname");
    Optional<Long> number =
        rowReader
            .apply(BaseTable.COLUMNS)
            .filter(row -> relationOid.equals(row.get(0)) && column.equals(row.get(valueIndex)))
            .findFirst()
            .map(row -> (Long) row.get(1));
    if (number.isEmpty() && column instanceof String) {
      throw new MuroException(
          SqlState.UNDEFINED_COLUMN,
          "column \"%s\" of relation \"%s\" does not exist".formatted(column, relation));
    }
    return number;
  }

  private static Long getOid(SqlArray row) {
    return (Long) Objects.requireNonNull(row.get(0));
  }

  private static @Nullable SecuredObject requireNamedObject(
      Optional<SecuredObject> object, Object argument, SqlState state) {
    if (object.isEmpty() && argument instanceof String) {
      throw new MuroException(state, "\"" + argument + "\" does not exist");
    }
    return object.orElse(null);
  }

  private static MuroException createUnknownPrivilege(String name) {
    return new MuroException(
        SqlState.INVALID_PARAMETER_VALUE, "unrecognized privilege type: \"" + name + "\"");
  }
}
