package dev.muro.pgwire.engine;

import dev.muro.common.MuroException;
import dev.muro.types.EvaluationContext;
import dev.muro.types.RowSink;
import dev.muro.types.SqlType;
import java.util.List;
import java.util.Optional;

/** A bound statement. Many sessions execute one instance concurrently. */
public interface PreparedStatement {
  /** Returns the type of every parameter. */
  List<SqlType> getParameterTypes();

  /** Returns the result's columns, or empty for a statement that returns only a command tag. */
  Optional<List<ResultColumn>> getResultColumns();

  /** Returns whether the statement neither writes, nor changes the schema, nor has FOR UPDATE. */
  boolean isReadOnly();

  /**
   * Returns whether it changes the rows of temporary tables only, as a read-only transaction may.
   */
  default boolean writesOnlyTemporaryTables() {
    return false;
  }

  /**
   * Returns false once the statement must be prepared again, such as after a schema change. The
   * session checks it before every execution and replay, so it must be cheap.
   */
  boolean isCurrent();

  /** Returns whether the statement is a query without a data-modifying WITH. */
  default boolean isQuery() {
    return isReadOnly();
  }

  /** Returns whether it is a query whose functions may write as its rows are fetched. */
  default boolean writesWhenFetched() {
    return false;
  }

  /** Returns whether it or one of its routines may acquire an advisory lock. */
  default boolean acquiresAdvisoryLock() {
    return false;
  }

  /** Returns whether one of its routines may read after it has acquired an advisory lock. */
  default boolean readsAfterLock() {
    return false;
  }

  default boolean usesRelationsOrRoutines() {
    return true;
  }

  /** Returns the estimated heap of this statement and its plans. */
  default long estimateHeapBytes() {
    return 0;
  }

  /** Returns whether it is a DO, or a CALL of a user-defined procedure. */
  default boolean isRoutineCall() {
    return false;
  }

  /**
   * Returns {@code cause}, the rejection of a parameter's value, with the statement's dependencies.
   */
  default MuroException createParameterError(MuroException cause) {
    return cause;
  }

  /**
   * Runs the statement as a whole transaction with fresh, leased reads, if that needs no wait.
   * Otherwise it returns false, has had no effect, and the caller must discard the rows in {@code
   * sink}.
   */
  default boolean tryExecuteDirectly(EvaluationContext evaluation, RowSink sink) {
    return false;
  }

  /** Returns false for a statement that must also run on an overloaded node. */
  default boolean needsAdmission() {
    return true;
  }
}
