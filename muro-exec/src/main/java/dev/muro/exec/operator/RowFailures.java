package dev.muro.exec.operator;

import dev.muro.common.MuroException;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Lets an operator output the rows before one for which an expression fails. As in PostgreSQL, the
 * statement then fails only if it needs a further row.
 */
public final class RowFailures {
  private static final Set<String> ROW_ERROR_CLASSES = Set.of("21", "22", "P0");

  private RowFailures() {}

  /** Returns whether {@code error} is a result of the values of a row. */
  public static boolean isCausedByRow(MuroException error) {
    return ROW_ERROR_CLASSES.contains(error.getSqlState().getCode().substring(0, 2));
  }

  /** Returns {@code error} if it must follow {@code earlierRows}, and otherwise throws it. */
  public static MuroException postponeFailure(MuroException error, RowBatch earlierRows) {
    if (earlierRows.isEmpty() || !isCausedByRow(error)) {
      throw error;
    }
    return error;
  }

  public static void throwIfPresent(@Nullable MuroException failure) {
    if (failure != null) {
      throw failure;
    }
  }
}
