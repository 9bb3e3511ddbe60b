package dev.muro.sql.plan;

import dev.muro.types.SqlType;
import java.util.List;

/**
 * A built-in procedure that CALL runs.
 *
 * @param requiredCount how many of the {@code parameters} a call must give; the others are NULL
 * @param columns the columns of its result; empty if it has none
 */
public record SystemProcedure(
    String schema,
    String name,
    List<Parameter> parameters,
    int requiredCount,
    List<ResultColumn> columns) {
  /** A positional parameter. */
  public record Parameter(String name, SqlType type) {}
}
