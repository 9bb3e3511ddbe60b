package dev.muro.types;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;

/**
 * A time unit that a function cannot take. PostgreSQL raises 0A000 too, so {@code WHEN OTHERS}
 * catches it.
 */
public final class UnsupportedUnitException extends MuroException {
  private static final long serialVersionUID = 1L;

  public UnsupportedUnitException(String message) {
    super(SqlState.FEATURE_NOT_SUPPORTED, message);
  }
}
