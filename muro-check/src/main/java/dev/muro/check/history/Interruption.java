package dev.muro.check.history;

import org.jspecify.annotations.Nullable;

/** How a client gives up a statement that is running. */
public enum Interruption {
  STATEMENT_TIMEOUT("57014"),
  LOCK_TIMEOUT("55P03"),
  CANCEL("57014"),
  DISCONNECT("08");

  private final String sqlStatePrefix;

  Interruption(String sqlStatePrefix) {
    this.sqlStatePrefix = sqlStatePrefix;
  }

  /** Returns whether the server says with {@code sqlState} that it gave a statement up. */
  public static boolean isRefusal(@Nullable String sqlState) {
    return sqlState != null && (CANCEL.canCause(sqlState) || LOCK_TIMEOUT.canCause(sqlState));
  }

  public boolean canCause(String sqlState) {
    return sqlState.startsWith(sqlStatePrefix);
  }
}
