package dev.muro.types;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** A value of {@code search_path}. */
public record SearchPath(String text) {
  public static final String SETTING_NAME = "search_path";

  private static final List<String> SCHEMAS = List.of("public", "pg_catalog", "information_schema");

  /** Returns the named schemas that exist, in their order. */
  public List<String> listSchemas() {
    return Arrays.stream(text.split(",", -1))
        .map(String::strip)
        .map(name -> name.startsWith("\"") ? name.replace("\"", "") : name.toLowerCase(Locale.ROOT))
        .filter(SCHEMAS::contains)
        .distinct()
        .toList();
  }

  /** Fails with 0A000 if a user's function or relation would replace the built-in {@code name}. */
  public void checkBuiltInPrecedence(String name) {
    List<String> schemas = listSchemas();
    if (schemas.contains("public") && schemas.indexOf("public") < schemas.indexOf("pg_catalog")) {
      throw new MuroException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "replacing the built-in %1$s through search_path is not supported; write public.%1$s or pg_catalog.%1$s"
              .formatted(name));
    }
  }
}
