package dev.muro.catalog.postgres;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.RoutineDescriptor;
import dev.muro.catalog.access.AccessControl;
import dev.muro.catalog.access.Grant;
import dev.muro.catalog.access.ObjectHistory;
import dev.muro.catalog.access.Privilege;
import dev.muro.catalog.access.SecuredObject;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.NameString;
import dev.muro.types.NamedOid;
import dev.muro.types.SearchPath;
import dev.muro.types.SessionValues;
import dev.muro.types.TypeKind;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.IntPredicate;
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
      long number =
          arguments.get(2) instanceof String name
              ? catalog.computeColumnNumber(object.name(), object.getColumnIndex(catalog, name))
              : (Long) arguments.get(2);
      columns = index -> catalog.computeColumnNumber(object.name(), index) == number;
    }
    // The functions of tables and of sequences take any relation.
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
              catalog.listObjects(RoutineDescriptor.class).stream()
                  .filter(routine -> isDenotedBy(routine, argument))
                  .findFirst()
                  .map(SecuredObject::of)
                  .or(
                      () ->
                          Optional.of(systemObject)
                              .filter(
                                  _ ->
                                      argument instanceof Long oid
                                          && BuiltInRows.isFunctionOid(oid))),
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

  private boolean isDenotedBy(RoutineDescriptor routine, Object argument) {
    if (argument instanceof Long oid) {
      return rows.getRoutineOid(routine.getSignature()) == oid;
    }
    List<String> parts =
        Stream.of(argument.toString().split("[(,)]", -1)).filter(part -> !part.isBlank()).toList();
    return !parts.isEmpty()
        && NameString.parse(parts.getFirst()).name().equals(routine.name())
        && parts.stream()
            .skip(1)
            .map(type -> findOid(TypeKind.REGTYPE, type.strip()).orElse(0L))
            .toList()
            .equals(
                routine.parameters().stream()
                    .filter(RoutineDescriptor.Parameter::isInput)
                    .map(parameter -> (long) rows.getTypeOid(parameter.type()))
                    .toList());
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
