package dev.muro.pgwire.engine;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.ast.Statement;
import dev.muro.sql.parser.SourceStatement;
import dev.muro.types.Identifiers;
import dev.muro.types.SearchPath;
import dev.muro.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What sessions need from the database. Implementations are thread-safe; all methods are called on
 * a session's virtual thread and may block.
 *
 * <p>Every method here and in the returned objects reports a failure with a {@link MuroException}.
 * After {@link RetryTransactionException}, 40001 or 40P01, the session rolls back and replays the
 * transaction if none of its output has reached the client.
 */
public interface Engine {
  /**
   * Binds a statement other than a {@link Statement.SessionStatement}. Sessions cache the result by
   * SQL text, parameter types and {@code searchPath}, and share it, for as long as it is current.
   *
   * @param declaredParameterTypes the types that the client declared, with {@link SqlType#UNKNOWN}
   *     for those to infer; the statement may have more parameters than this list
   */
  PreparedStatement prepare(
      SourceStatement statement, List<SqlType> declaredParameterTypes, SearchPath searchPath);

  /** Returns a function from an identifier to the possibly truncated name that it denotes. */
  default UnaryOperator<String> createIdentifierResolver() {
    return Identifiers::truncateName;
  }

  /**
   * Reports that the calling session has received a batch of messages, whose deadline starts now.
   */
  default void startBatch(Cancellation cancellation) {}

  /** Sets whether a majority must confirm the calling session's reads, until its next batch. */
  default void setReadConfirmation(boolean isRequired) {}

  /**
   * Like {@link #awaitCurrentSchema}, but reads the schema's version instead of relying on a lease.
   */
  default void refreshSchema() {}

  /** Returns a number that changes when prepared statements stop being current. */
  default long getSchemaVersion() {
    return 0;
  }

  /** Blocks until the schema has every acknowledged change, or fails with 57P03. */
  default void awaitCurrentSchema() {}

  /**
   * Stores {@code text} outside the heap. Returns null if memory is not short, or there is no room.
   */
  default @Nullable SpilledText trySpillText(String text) {
    return null;
  }

  /** Returns the roles for a login or SET ROLE, or fails with 57P03 if they are too old. */
  default CachedRoles awaitRoles() {
    return CachedRoles.BOOTSTRAP_ONLY;
  }

  /** Begins a transaction. The session calls it just before the first statement executes. */
  EngineTransaction begin(TransactionOptions options);

  SessionDirectory getSessionDirectory();

  /** Returns a name for a session's temporary schema that no other session has had. */
  default String allocateTemporarySchema() {
    throw new MuroException(SqlState.FEATURE_NOT_SUPPORTED, "this engine has no temporary objects");
  }

  /** Lets the node drop the objects of {@code schema} in the background. */
  default void discardTemporarySchema(String schema) {}

  default RowStore createRowStore() {
    List<@Nullable Object[]> rows = new ArrayList<>();
    return () -> rows;
  }

  /**
   * Creates the holder of a session. Any thread may run {@code lossListener} if its locks expire.
   */
  default AdvisoryLockHolder createLockHolder(int processId, Runnable lossListener) {
    throw new MuroException(SqlState.FEATURE_NOT_SUPPORTED, "this engine has no advisory locks");
  }

  default ReplicationSession createReplicationSession(int processId) {
    throw new MuroException(SqlState.FEATURE_NOT_SUPPORTED, "this engine has no replication slots");
  }

  default AuditLog getAuditLog() {
    return AuditLog.NONE;
  }
}
