package dev.muro.types;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs user-defined functions and procedures in the transaction of the calling statement. */
public interface RoutineAccess {
  /**
   * Returns the result of the routine with {@code routineKey}. A row of several columns is a {@link
   * SqlArray}, and so is a set.
   */
  @Nullable Object callRoutine(String routineKey, @Nullable Object[] arguments);

  /**
   * As {@link #callRoutine}, for a trigger function.
   *
   * @param roleId the role that runs it, or null for the current one
   */
  @Nullable Object callTrigger(
      String routineKey, @Nullable Object[] arguments, @Nullable Integer roleId);

  /** Returns the number of trigger functions that are running. */
  int getTriggerDepth();

  /** Executes SET CONSTRAINTS. Empty {@code constraintNames} stand for ALL. */
  void setConstraints(List<String> constraintNames, ConstraintMode mode);
}
