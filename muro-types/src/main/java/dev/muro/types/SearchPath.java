package dev.muro.types;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A value of {@code search_path}. Every unqualified name is resolved by {@link #findSchema}.
 *
 * @param schemas the listed schemas that exist, in their order
 */
public record SearchPath(List<String> schemas) {
  public static final String SETTING_NAME = "search_path";
  public static final String USER_SCHEMA = "public";
  public static final String SYSTEM_SCHEMA = "pg_catalog";
  public static final String INFORMATION_SCHEMA = "information_schema";
  public static final SearchPath DEFAULT = new SearchPath(List.of(USER_SCHEMA));

  /** Resolves the relations and types in the definitions that releases up to 0.4.0 have stored. */
  public static final SearchPath USER_SCHEMA_FIRST =
      new SearchPath(List.of(USER_SCHEMA, SYSTEM_SCHEMA));

  /** Has no objects, so it matters only as the first schema, in which they would be created. */
  public static final String TEMPORARY_SCHEMA = "pg_temp";

  private static final String INTROSPECTION_SCHEMA = "muro";

  private static final Set<String> SEARCHABLE_SCHEMAS =
      Set.of(USER_SCHEMA, SYSTEM_SCHEMA, INFORMATION_SCHEMA);

  /** Parses {@code text}, a comma-separated list of identifiers, or fails with 22023. */
  public static SearchPath parse(String text) {
    List<String> names = Identifiers.trySplitList(text, ',');
    if (names == null) {
      throw new MuroException(
          SqlState.INVALID_PARAMETER_VALUE,
          "invalid value for parameter \"%s\": \"%s\"".formatted(SETTING_NAME, text));
    }
    Set<String> schemas = new LinkedHashSet<>();
    for (String name : names) {
      if (SEARCHABLE_SCHEMAS.contains(name)
          || (schemas.isEmpty() && name.equals(TEMPORARY_SCHEMA))) {
        schemas.add(name);
      }
    }
    SearchPath path = new SearchPath(List.copyOf(schemas));
    // Each execution compares paths, which is fastest for identical instances.
    return path.equals(DEFAULT) ? DEFAULT : path;
  }

  /** Returns whether {@code qualifier} is not null and names no schema. */
  public static boolean isMissingSchema(@Nullable String qualifier) {
    return qualifier != null
        && !SEARCHABLE_SCHEMAS.contains(qualifier)
        && !qualifier.equals(INTROSPECTION_SCHEMA);
  }

  /** Fails with 3F000 if {@code qualifier} {@linkplain #isMissingSchema names no schema}. */
  public static void checkSchemaExists(@Nullable String qualifier) {
    if (isMissingSchema(qualifier)) {
      throw new MuroException(
          SqlState.INVALID_SCHEMA_NAME, "schema \"" + qualifier + "\" does not exist");
    }
  }

  /** Returns the path in effect in {@code context}: that of a running routine, or the session's. */
  public static SearchPath of(EvaluationContext context) {
    RoutineSearchPath routinePath = context.findAttachment(RoutineSearchPath.class);
    if (routinePath != null) {
      return routinePath.getPath();
    }
    SessionAccess session = context.findAttachment(SessionAccess.class);
    return session == null
        ? parse(context.getSettings().getOrDefault(SETTING_NAME, USER_SCHEMA))
        : session.getSearchPath();
  }

  /** Returns {@link #schemas}, preceded by {@code pg_catalog} unless they include it. */
  public List<String> listSearchedSchemas() {
    return schemas.contains(SYSTEM_SCHEMA)
        ? schemas
        : Stream.concat(Stream.of(SYSTEM_SCHEMA), schemas.stream()).toList();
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
