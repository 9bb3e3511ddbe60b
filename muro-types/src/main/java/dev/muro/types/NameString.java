package dev.muro.types;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The name of an object inside a string, such as the argument of {@code nextval}. */
public record NameString(@Nullable String schema, String name) {
  /** Parses {@code [schema.]name}, or fails with 42602. */
  public static NameString parse(String text) {
    NameString parsed = tryParse(text);
    if (parsed == null) {
      throw new MuroException(SqlState.INVALID_NAME, "invalid name syntax: \"" + text + "\"");
    }
    return parsed;
  }

  /** Parses {@code [schema.]name}, or returns null. */
  public static @Nullable NameString tryParse(String text) {
    List<String> parts = Identifiers.trySplitList(text, '.');
    return parts == null || parts.isEmpty() || parts.size() > 2
        ? null
        : new NameString(parts.size() == 2 ? parts.getFirst() : null, parts.getLast());
  }

  /**
   * Returns {@code text} without the database of {@code database.schema.name}. Fails with 0A000 if
   * that is not {@code currentDatabase}.
   */
  public static String removeDatabase(String text, @Nullable String currentDatabase) {
    List<String> parts = Identifiers.trySplitList(text, '.');
    if (parts == null || parts.size() != 3) {
      return text;
    }
    if (!parts.getFirst().equals(currentDatabase)) {
      throw new MuroException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "cross-database references are not implemented: \"" + text + "\"");
    }
    return new NameString(parts.get(1), parts.getLast()).toSql();
  }

  public String toSql() {
    return (schema == null ? "" : Identifiers.quoteIfNeeded(schema) + ".")
        + Identifiers.quoteIfNeeded(name);
  }
}
