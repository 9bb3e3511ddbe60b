package dev.muro.exec.program;

import dev.muro.table.read.SeekExecution;
import dev.muro.types.EvaluationContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One plan node of a {@link ReadProgram}, which computes all of its rows at once. Thread-safe. */
@FunctionalInterface
interface ProgramStep {
  /**
   * Returns a new list with the node's rows, or null if the program gives up.
   *
   * @param rowLimit the caller needs only this many first rows
   */
  @Nullable List<@Nullable Object[]> computeRows(
      SeekExecution execution, EvaluationContext evaluation, long rowLimit);
}
