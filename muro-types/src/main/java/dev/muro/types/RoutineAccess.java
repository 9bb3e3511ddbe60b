package dev.muro.types;

import org.jspecify.annotations.Nullable;

/** Runs user-defined functions and procedures in the transaction of the calling statement. */
public interface RoutineAccess {
  /**
   * Returns the result of the routine with {@code routineKey}. A row of several columns is a {@link
   * SqlArray}, and so is a set.
   */
  @Nullable Object callRoutine(String routineKey, @Nullable Object[] arguments);
}
