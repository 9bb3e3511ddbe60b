package dev.muro.types.function;

import static dev.muro.types.TypeKind.BOOLEAN;
import static dev.muro.types.TypeKind.INT4;
import static dev.muro.types.TypeKind.NAME;
import static dev.muro.types.TypeKind.TEXT;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.CurrentRole;
import dev.muro.types.EvaluationContext;
import dev.muro.types.RoutineSearchPath;
import dev.muro.types.SearchPath;
import dev.muro.types.SessionAccess;
import dev.muro.types.SessionValues;
import dev.muro.types.SqlArray;
import dev.muro.types.TypeKind;
import dev.muro.types.Values;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Functions that describe the session, and functions that apply to every type. */
final class SystemFunctions {
  private SystemFunctions() {}

  static void register(FunctionList functions) {
    functions.addStable(
        "version",
        List.of(),
        TEXT,
        (_, _) -> "PostgreSQL " + SessionValues.SERVER_VERSION + " (Muro Ledger)");
    functions.addStable(
        "current_schema",
        List.of(),
        NAME,
        (_, context) ->
            CatalogFunctions.listExistingSchemas(getSearchPath(context), false, context).stream()
                .findFirst()
                .orElse(null));
    functions.addStable(
        "current_schemas",
        List.of(BOOLEAN),
        NAME.findArrayKind().orElseThrow(),
        (values, context) ->
            SqlArray.of(
                CatalogFunctions.listExistingSchemas(
                    getSearchPath(context), (Boolean) values[0], context)));
    functions.addStable(
        "session_user", List.of(), NAME, (_, context) -> getSetting(SessionValues.USER, context));
    for (String name : List.of("current_user", "current_role", "user")) {
      functions.addStable(name, List.of(), NAME, (_, context) -> getCurrentUser(context));
    }
    for (String name : List.of("current_database", "current_catalog")) {
      functions.addStable(
          name, List.of(), NAME, (_, context) -> getSetting(SessionValues.DATABASE, context));
    }
    functions.addStable(
        "pg_backend_pid",
        List.of(),
        INT4,
        (_, context) -> Long.valueOf(getSetting(SessionValues.PROCESS_ID, context)));
    functions.addStable("pg_is_in_recovery", List.of(), BOOLEAN, (_, _) -> false);
    functions.addStable(
        "current_setting",
        List.of(TEXT),
        TEXT,
        (values, context) -> getSetting((String) values[0], context));
    functions.addStable(
        "current_setting",
        List.of(TEXT, BOOLEAN),
        TEXT,
        (values, context) ->
            (Boolean) values[1]
                ? findSetting((String) values[0], context)
                : getSetting((String) values[0], context));

    for (String name : List.of("gen_random_uuid", "uuidv4")) {
      functions.addVolatile(name, List.of(), TypeKind.UUID, (_, _) -> UUID.randomUUID());
    }
    for (TypeKind kind : TypeKind.values()) {
      if (kind != TypeKind.UNKNOWN && kind.isComparable() && !kind.isPseudoType()) {
        functions.addVariadic(
            "greatest", List.of(kind), kind, (values, _) -> findExtremum(values, 1));
        functions.addVariadic(
            "least", List.of(kind), kind, (values, _) -> findExtremum(values, -1));
      }
    }
  }

  private static String getCurrentUser(EvaluationContext context) {
    CurrentRole definer = context.findAttachment(CurrentRole.class);
    String role = definer != null ? definer.name() : findSetting(SessionValues.ROLE, context);
    return role == null || role.equals(SessionValues.NO_ROLE)
        ? getSetting(SessionValues.USER, context)
        : role;
  }

  private static SearchPath getSearchPath(EvaluationContext context) {
    return SearchPath.parse(getSetting(SearchPath.SETTING_NAME, context), getCurrentUser(context))
        .withRole(SearchPath.of(context).roleId());
  }

  static @Nullable String findSetting(String name, EvaluationContext context) {
    RoutineSearchPath routinePath = context.findAttachment(RoutineSearchPath.class);
    if (routinePath != null && name.equalsIgnoreCase(SearchPath.SETTING_NAME)) {
      return routinePath.getText();
    }
    // A call of set_config may have followed the start of the statement.
    SessionAccess session = context.findAttachment(SessionAccess.class);
    String value =
        (session == null ? context : session.refreshSettings(context))
            .getSettings()
            .get(name.toLowerCase(Locale.ROOT));
    if (value == null && !context.getSettings().containsKey(SessionValues.USER)) {
      // A shipped read lacks the session's settings. Its failure makes the gateway run the query.
      throw new MuroException(
          SqlState.INTERNAL_ERROR, "setting " + name + " is not available here");
    }
    return value;
  }

  static String getSetting(String name, EvaluationContext context) {
    String value = findSetting(name, context);
    if (value == null) {
      throw UnsupportedBuiltIns.createUndefinedSettingError(name);
    }
    return value;
  }

  /** Returns the greatest ({@code sign} 1) or least ({@code sign} -1) value that is not NULL. */
  private static @Nullable Object findExtremum(@Nullable Object[] values, int sign) {
    Object extremum = null;
    for (Object value : values) {
      if (value != null
          && (extremum == null || Integer.signum(Values.compare(value, extremum)) == sign)) {
        extremum = value;
      }
    }
    return extremum;
  }
}
