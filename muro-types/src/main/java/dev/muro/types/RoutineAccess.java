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
   * As above, with the role and search path of {@code caller}. A statement may evaluate one of its
   * expressions while one of its routines is running. {@code mayWrite} tells whether it was planned
   * for the writes of this call.
   */
  @Nullable Object callRoutine(
      String routineKey, @Nullable Object[] arguments, boolean mayWrite, EvaluationContext caller);

  /** Returns the number of trigger functions and referential actions that are running. */
  int getTriggerDepth();

  /** Executes SET CONSTRAINTS. Empty {@code constraintNames} stand for ALL. */
  void setConstraints(List<String> constraintNames, ConstraintMode mode);
}
