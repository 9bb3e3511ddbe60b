package dev.muro.types;

import java.util.function.Predicate;

/**
 * The names under which a catalog stores relations, routines and types: {@code name} in the schema
 * {@code public}, and {@code schema.name} in any other. A schema's name has no dot.
 */
public final class StoredNames {
  private StoredNames() {}

  public static String join(String schema, String name) {
    return schema.equals(SearchPath.USER_SCHEMA) ? name : schema + "." + name;
  }

  /**
   * Splits {@code storedName}. It is a name with a dot in {@code public} unless its prefix {@code
   * isSchema}.
   */
  public static NameString split(String storedName, Predicate<String> isSchema) {
    int dotIndex = storedName.indexOf('.');
    String prefix = dotIndex < 0 ? SearchPath.USER_SCHEMA : storedName.substring(0, dotIndex);
    return prefix.equals(SearchPath.USER_SCHEMA) || !isSchema.test(prefix)
        ? new NameString(SearchPath.USER_SCHEMA, storedName)
        : new NameString(prefix, storedName.substring(dotIndex + 1));
  }

  /** Returns {@code storedName} as SQL, for a caller without a catalog. It omits {@code public}. */
  public static String quoteName(String storedName) {
    NameString name = split(storedName, _ -> true);
    return name.name().equals(storedName) ? Identifiers.quoteIfNeeded(storedName) : name.toSql();
  }
}
