package dev.muro.types;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A value of {@code search_path}. Every unqualified name is resolved by {@link #findSchema}.
 *
 * @param schemas the listed schemas, which need not exist
 * @param temporarySchema the session's schema that {@code pg_temp} denotes, once it has one
 * @param roleId the role whose lack of USAGE hides a schema
 */
public record SearchPath(List<String> schemas, @Nullable String temporarySchema, int roleId) {
  public static final String SETTING_NAME = "search_path";
  public static final String USER_SCHEMA = "public";
  public static final String SYSTEM_SCHEMA = "pg_catalog";
  public static final String INFORMATION_SCHEMA = "information_schema";
  public static final SearchPath DEFAULT = new SearchPath(List.of(USER_SCHEMA));

  /** Resolves the relations and types in the definitions that releases up to 0.4.0 have stored. */
  public static final SearchPath USER_SCHEMA_FIRST =
      new SearchPath(List.of(USER_SCHEMA, SYSTEM_SCHEMA));

  public static final String TEMPORARY_SCHEMA = "pg_temp";

  private static final Set<String> BUILT_IN_SCHEMAS =
      Set.of(SYSTEM_SCHEMA, INFORMATION_SCHEMA, "muro", "muro_catalog");

  public SearchPath(List<String> schemas) {
    this(schemas, null);
  }

  /** Creates a path in which no schema is hidden. */
  public SearchPath(List<String> schemas, @Nullable String temporarySchema) {
    this(schemas, temporarySchema, CurrentRole.BOOTSTRAP_ID);
  }

  public SearchPath withTemporarySchema(@Nullable String name) {
    return name == null ? this : new SearchPath(schemas, name, roleId);
  }

  public SearchPath withRole(int newRoleId) {
    return newRoleId == roleId || newRoleId == CurrentRole.UNKNOWN_ID
        ? this
        : new SearchPath(schemas, temporarySchema, newRoleId);
  }

  /** Parses {@code text}, a comma-separated list of identifiers, or fails with 22023. */
  public static SearchPath parse(String text) {
    return parse(text, Map.of());
  }

  /** As above. {@code $user} denotes the current role in {@code settings}. */
  public static SearchPath parse(String text, Map<String, String> settings) {
    return parse(text, CurrentRole.getSessionRoleName(settings))
        .withRole(CurrentRole.parseId(settings, SessionValues.ROLE_ID));
  }

  /** As above. {@code $user} denotes {@code userName}. */
  public static SearchPath parse(String text, String userName) {
    List<String> names = Identifiers.trySplitList(text, ',');
    if (names == null) {
      throw new MuroException(
          SqlState.INVALID_PARAMETER_VALUE,
          "invalid value for parameter \"%s\": \"%s\"".formatted(SETTING_NAME, text));
    }
    Set<String> schemas = new LinkedHashSet<>();
    for (String name : names) {
      if (!name.equals("$user")) {
        schemas.add(name);
      } else if (!isBuiltInSchema(userName)) {
        schemas.add(userName);
      }
    }
    // The objects of these two schemas are always qualified.
    schemas.removeAll(List.of("", "muro", "muro_catalog"));
    SearchPath path = new SearchPath(List.copyOf(schemas));
    // Each execution compares paths, which is fastest for identical instances.
    return path.equals(DEFAULT) ? DEFAULT : path;
  }

  public static boolean isBuiltInSchema(String name) {
    return BUILT_IN_SCHEMAS.contains(name);
  }

  public static boolean isTemporarySchema(String name) {
    return name.startsWith(TEMPORARY_SCHEMA + "_");
  }

  public static MuroException createMissingSchemaError(String name) {
    return new MuroException(
        SqlState.INVALID_SCHEMA_NAME, "schema \"" + name + "\" does not exist");
  }

  /** Returns {@code schema}, or the session's temporary schema for {@code pg_temp}. */
  public String resolveAlias(String schema) {
    return temporarySchema != null && schema.equals(TEMPORARY_SCHEMA) ? temporarySchema : schema;
  }

  /**
   * Returns the path in effect in {@code context}: that of a running routine, or the session's. In
   * both, {@code $user} denotes {@code current_user}.
   */
  public static SearchPath of(EvaluationContext context) {
    RoutineSearchPath routinePath = context.findAttachment(RoutineSearchPath.class);
    SessionAccess session = context.findAttachment(SessionAccess.class);
    CurrentRole definer = context.findAttachment(CurrentRole.class);
    if (session != null && routinePath == null && definer == null) {
      return session.getSearchPath();
    }
    Map<String, String> settings =
        (session == null ? context : session.refreshSettings(context)).getSettings();
    String roleName = definer == null ? CurrentRole.getSessionRoleName(settings) : definer.name();
    SearchPath path =
        routinePath == null
            ? parse(settings.getOrDefault(SETTING_NAME, USER_SCHEMA), roleName)
            : routinePath.getPath(roleName);
    String temporary = session == null ? null : session.getSearchPath().temporarySchema;
    return path.withTemporarySchema(temporary)
        .withRole(
            definer == null ? CurrentRole.parseId(settings, SessionValues.ROLE_ID) : definer.id());
  }

  /**
   * Returns {@link #schemas}, preceded by the temporary schema and {@code pg_catalog} unless they
   * include those.
   */
  public List<String> listSearchedSchemas() {
    Stream<String> implicit =
        Stream.of(TEMPORARY_SCHEMA, SYSTEM_SCHEMA).filter(schema -> !schemas.contains(schema));
    return Stream.concat(implicit, schemas.stream())
        .map(this::resolveAlias)
        .filter(schema -> !schema.equals(TEMPORARY_SCHEMA))
        .toList();
  }

  /** Returns the first searched schema that satisfies {@code containsName}, or null. */
  public @Nullable String findSchema(Predicate<String> containsName) {
    return listSearchedSchemas().stream().filter(containsName).findFirst().orElse(null);
  }

  public boolean includesUserSchema() {
    return schemas.contains(USER_SCHEMA);
  }

  /** Returns a text that {@link #parse} turns into this path. */
  @Override
  public String toString() {
    return schemas.stream().map(Identifiers::quoteIfNeeded).collect(Collectors.joining(", "));
  }
}
