package dev.muro.exec.routine;

import dev.muro.catalog.Catalog;
import dev.muro.common.MuroException;
import dev.muro.exec.ResultCursor;
import dev.muro.exec.operator.memory.MemoryAccount;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.types.EvaluationContext;
import dev.muro.types.SearchPath;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What a routine needs from the statement that calls it. */
public interface RoutineHost {
  /** The rows that a statement returned, and the rows that it wrote or else returned. */
  record Result(List<@Nullable Object[]> rows, long rowCount) {}

  /** Returns the context of an expression or statement whose parameters are {@code values}. */
  EvaluationContext createEvaluation(@Nullable Object[] values);

  /**
   * Runs {@code statement} in the caller's transaction. A query stops after {@code maxRowCount}
   * rows.
   */
  Result runStatement(EmbeddedStatement statement, @Nullable Object[] values, int maxRowCount);

  /** Starts {@code statement}, whose rows the statements between its fetches do not change. */
  ResultCursor openCursor(EmbeddedStatement statement, @Nullable Object[] values);

  /** Returns whether PostgreSQL would forbid the running routine to end its transaction. */
  boolean isAtomic();

  /**
   * Runs {@code body}. If it fails with an error that {@code isHandled}, undoes its writes and
   * returns the error; otherwise returns null or throws.
   */
  @Nullable MuroException runAtomically(Runnable body, Predicate<MuroException> isHandled);

  /** Returns the search path that is in effect now. */
  SearchPath getSearchPath();

  void checkCancellation();

  MemoryAccount getMemory();

  /**
   * Returns the catalog of the running routine's next statement, with the transaction's schema
   * changes.
   */
  Catalog getCatalog();

  /** As {@link SchemaChangeHost#changeSchema}, with the parameters {@code values}. */
  long changeSchema(
      BiFunction<Catalog, EvaluationContext, BoundStatement.SchemaChange> binder,
      @Nullable Object[] values);
}
