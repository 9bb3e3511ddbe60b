package dev.muro.pgwire.engine;

import dev.muro.catalog.access.AccessControl;
import dev.muro.common.Bytes;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.ast.Statement;
import dev.muro.sql.parser.SourceStatement;
import dev.muro.types.EvaluationContext;
import dev.muro.types.ExportedSnapshot;
import dev.muro.types.SearchPath;
import dev.muro.types.SqlType;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * One attempt of a transaction, used by one thread. The session ends it with exactly one call of
 * {@link #commit} or {@link #rollback}, after it has closed all results.
 */
public interface EngineTransaction {
  /**
   * Executes {@code statement}. All of its writes are done when this method returns. Other
   * statements may execute while the result is still open, and it must not see their writes.
   */
  StatementResult execute(PreparedStatement statement, StatementContext context);

  /**
   * Binds {@code statement} to the schema that this transaction has changed, or to that of its
   * snapshot. The result is never current, so it is not shared. Returns empty if the newest schema
   * applies.
   */
  default Optional<PreparedStatement> prepareForOwnSchema(
      SourceStatement statement, List<SqlType> declaredParameterTypes, SearchPath searchPath) {
    return Optional.empty();
  }

  /**
   * Locks the rows of further {@code executions} of {@code statement}, an upsert that has just run
   * with {@code context}. The transaction has no savepoint.
   */
  default void lockAhead(
      PreparedStatement statement, StatementContext context, List<EvaluationContext> executions) {}

  /** Returns the roles with this transaction's changes, or empty if it has changed no schema. */
  default Optional<AccessControl> findOwnAccessControl() {
    return Optional.empty();
  }

  /** Starts a prepared {@link Statement.CopyFrom}. If the copy fails, the session rolls back. */
  CopySink beginCopy(PreparedStatement statement, StatementContext context);

  /**
   * Waits until everything that the transaction has read is durable. The session calls it before
   * rows or an error of an uncommitted transaction go to the client.
   */
  default void confirmReads() {}

  /** Reports that a statement has failed with {@code error}, perhaps before its execution. */
  default void recordStatementError(MuroException error) {}

  /** Returns whether the transaction neither locks nor has a snapshot yet. */
  default boolean lacksSnapshot() {
    return false;
  }

  /** Opens the snapshot without a statement, if {@link #lacksSnapshot} holds. */
  default void openSnapshot() {}

  /** See {@link ExportedSnapshot.Source#exportSnapshot}. */
  default ExportedSnapshot exportSnapshot() {
    throw new MuroException(SqlState.FEATURE_NOT_SUPPORTED, "this engine exports no snapshots");
  }

  /** Makes a read-only transaction that has run no statement read an exported snapshot. */
  default void importSnapshot(String snapshotId) {
    throw new MuroException(
        SqlState.FEATURE_NOT_SUPPORTED, "a session with temporary tables cannot import a snapshot");
  }

  /** As {@link #confirmReads}, but waits only briefly, and returns false instead of failing. */
  default boolean tryConfirmReads() {
    return true;
  }

  /**
   * Ends the waits and requests of a statement that has failed. Returns false if the transaction
   * cannot continue from a savepoint.
   */
  default boolean abandonStatement() {
    return true;
  }

  /**
   * Returns whether a constraint check is waiting for the commit. If so, the session answers a
   * failed statement with a replay, because an earlier statement may have been the first to fail.
   */
  default boolean hasDeferredChecks() {
    return false;
  }

  /** Creates a savepoint. The session never undoes one in a transaction that may defer checks. */
  default EngineSavepoint createSavepoint() {
    return EngineSavepoint.NONE;
  }

  /** Lets the following writes leave their checks to {@link #verifyDeferredWrites}. */
  default void beginDeferredWrites() {}

  /** Runs those checks in one round. A failed one throws {@link RetryTransactionException}. */
  default void verifyDeferredWrites() {}

  /** Returns whether the writes of several statements wait for their locks together. */
  default boolean defersWrites() {
    return false;
  }

  /** Undoes the unverified writes. Returns false if the whole transaction must be rolled back. */
  default boolean undoDeferredWrites() {
    return false;
  }

  /**
   * Returns whether a read-only transaction has locked a table, which {@link #confirmReads} checks.
   */
  default boolean hasTableLocks() {
    return false;
  }

  /**
   * Gives up the row locks, which the holder of an awaited advisory lock may need. Explicit ones
   * stay, and make this fail with 40001 if another transaction waits for them.
   */
  default void releaseRowLocks(int processId) {}

  /** Lets later statements see the commits of the previous holder of an advisory lock. */
  default void recordAdvisoryLock() {}

  /** Fires the triggers that {@link #commit} would. After a failure, a rollback must follow. */
  default void runDeferredTriggers() {}

  /** Makes a commit with writes fail unless {@code keys} exist. */
  default void requireFenceKeys(Set<Bytes> keys) {}

  /** Commits. The transaction is finished even if this throws: no rollback follows. */
  void commit();

  /** Discards the transaction. It must not throw. */
  void rollback();
}
