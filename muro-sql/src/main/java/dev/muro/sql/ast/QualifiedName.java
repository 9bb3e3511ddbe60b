package dev.muro.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The name of a relation or function, with its schema if the statement gave one. */
public record QualifiedName(@Nullable String schema, String name) {
  /** Returns the table in {@code parts}, which are those of {@code [schema.]table.column}. */
  public static QualifiedName ofColumnOwner(List<String> parts) {
    return new QualifiedName(
        parts.size() > 2 ? parts.getFirst() : null, parts.get(parts.size() - 2));
  }

  @Override
  public String toString() {
    return schema == null ? name : schema + "." + name;
  }
}
