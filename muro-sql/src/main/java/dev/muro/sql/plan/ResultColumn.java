package dev.muro.sql.plan;

import dev.muro.types.SqlType;
import org.jspecify.annotations.Nullable;

/** The name and type of a column that a client receives. */
public record ResultColumn(String name, SqlType type, @Nullable Source source) {
  /** The column of a table or view that it repeats unchanged. Numbers start at 1. */
  public record Source(String relationName, int columnNumber) {}

  public ResultColumn(String name, SqlType type) {
    this(name, type, null);
  }
}
