package dev.muro.types;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;

/**
 * A value that a type or function can't take, such as a numeric NaN. Its code is 0A000, but {@code
 * WHEN OTHERS} catches it like any invalid input.
 */
public final class UnsupportedValueException extends MuroException {
  private static final long serialVersionUID = 1L;

  public UnsupportedValueException(String message) {
    super(SqlState.FEATURE_NOT_SUPPORTED, message);
  }
}
