package dev.muro.types;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;

/**
 * A unit of time that a function can't apply to its argument. PostgreSQL reports it with 0A000 too,
 * so it is no missing feature.
 */
public final class UnsupportedUnitException extends MuroException {
  private static final long serialVersionUID = 1L;

  public UnsupportedUnitException(String message) {
    super(SqlState.FEATURE_NOT_SUPPORTED, message);
  }
}
