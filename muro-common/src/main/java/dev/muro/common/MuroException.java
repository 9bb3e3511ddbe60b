package dev.muro.common;

import org.jspecify.annotations.Nullable;

/** A failure that reaches the client with a SQLSTATE. */
public class MuroException extends RuntimeException {
  private final SqlState sqlState;
  private final String code;

  public MuroException(SqlState sqlState, String message) {
    this(sqlState, message, null);
  }

  public MuroException(SqlState sqlState, String message, @Nullable Throwable cause) {
    this(sqlState, sqlState.getCode(), message, cause);
  }

  public MuroException(SqlState sqlState, String code, String message, @Nullable Throwable cause) {
    super(message, cause);
    this.sqlState = sqlState;
    this.code = code;
  }

  /** Returns the client's SQLSTATE. It differs from {@link #getSqlState} only after a RAISE. */
  public String getCode() {
    return code;
  }

  public SqlState getSqlState() {
    return sqlState;
  }

  @Override
  public String getMessage() {
    return String.valueOf(super.getMessage());
  }
}
