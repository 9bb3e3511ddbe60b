package dev.muro.pgwire.engine;

import dev.muro.types.SqlType;

/**
 * One column of a statement's result. For a computed one, {@code tableOid} and {@code columnNumber}
 * are 0.
 */
public record ResultColumn(String name, SqlType type, int tableOid, int columnNumber) {
  public ResultColumn(String name, SqlType type) {
    this(name, type, 0, 0);
  }

  public ResultColumn withoutTable() {
    return new ResultColumn(name, type);
  }
}
