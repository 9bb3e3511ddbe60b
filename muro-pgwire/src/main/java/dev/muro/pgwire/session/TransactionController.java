package dev.muro.pgwire.session;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.pgwire.engine.EngineSavepoint;
import dev.muro.pgwire.engine.EngineTransaction;
import dev.muro.pgwire.engine.PreparedStatement;
import dev.muro.pgwire.engine.RetryTransactionException;
import dev.muro.pgwire.engine.TransactionOptions;
import dev.muro.pgwire.protocol.MessageWriter;
import dev.muro.pgwire.settings.Settings;
import dev.muro.sql.BindException;
import dev.muro.sql.ast.Statement;
import dev.muro.types.SearchPath;
import dev.muro.types.SqlType;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Owns a session's transaction: its block status, the engine's transaction and the replay.
 *
 * <p>The engine's transaction begins with the first statement that needs it. A checkpoint precedes
 * the transaction's first message in the batch, so that a replay repeats Parse and Bind too. It
 * stays valid until the transaction ends or any output is released to the client.
 */
final class TransactionController {

  /** This many consecutive writes in one batch of an open transaction are checked together. */
  private static final int MIN_DEFERRED_WRITE_COUNT = 3;

  private final SessionServices services;
  private final Batch batch;
  private final SessionObjects objects;
  private final MessageWriter writer;
  private final TransactionLookahead lookahead;

  private final SessionAdmission admission;
  private SessionState state;
  private @Nullable Instant startTime;

  // Both are null until the first statement, and after the transaction.
  private @Nullable EngineTransaction transaction;
  private @Nullable TransactionOptions options;

  private AttemptOutcome attempt = new AttemptOutcome();

  /**
   * Precedes the first buffered row or tag that depends on a deferred check, on the commit of an
   * implicit transaction, or on reads that may not be one durable snapshot.
   */
  private @Nullable Checkpoint unconfirmedStart;

  private long outputNumber;
  private boolean hasConfirmationFailed;

  private @Nullable Checkpoint checkpoint;
  private long checkpointNumber;

  /** The start of the writes that are not verified yet, if any. */
  private @Nullable Checkpoint deferralStart;

  private @Nullable EngineTransaction lastAttempt;
  private final ReplayPolicy replays = new ReplayPolicy();

  /** Whether the transaction's last statement ran without {@code muro.confirm_reads}. */
  private boolean hasLeasedReads;

  /** Stands for the savepoints that precede the engine's transaction. */
  private @Nullable EngineSavepoint initialSavepoint;

  /** Whether the failure of this block has discarded its savepoints. */
  private boolean hasLostSavepoints;

  /**
   * The error of all later statements, once a ROLLBACK TO has had no effect. That command itself
   * succeeds, since frameworks hide its failure and then end the block with a silent ROLLBACK.
   */
  private @Nullable MuroException abortError;

  /** Everything that the steps of a batch change outside the engine. */
  private record Checkpoint(
      int stepPosition, int outputBytes, SessionState state, SessionObjects.Version objects) {}

  TransactionController(
      SessionServices services,
      Batch batch,
      SessionObjects objects,
      MessageWriter writer,
      Settings settings) {
    this.services = services;
    this.batch = batch;
    this.admission = new SessionAdmission(services.controls(), batch, settings);
    this.objects = objects;
    this.writer = writer;
    this.lookahead = new TransactionLookahead(batch, objects, services.statementCache());
    this.state = SessionState.createIdle(settings);
  }

  SessionObjects getObjects() {
    return objects;
  }

  SessionState getState() {
    return state;
  }

  void setState(SessionState newState) {
    state = newState;
  }

  /** Binds {@code parsed} to the schema of the open transaction, if that has changed the schema. */
  Optional<PreparedStatement> prepareForOwnSchema(
      ParsedStatement parsed, List<SqlType> declaredTypes, SearchPath searchPath) {
    return transaction == null
        ? Optional.empty()
        : transaction.prepareForOwnSchema(parsed.getSource(), declaredTypes, searchPath);
  }

  boolean hasEngineTransaction() {
    return transaction != null;
  }

  EngineTransaction getEngineTransaction() {
    return Objects.requireNonNull(transaction);
  }

  boolean defersWrites() {
    return lastAttempt != null && lastAttempt.defersWrites();
  }

  boolean isSingleStatement() {
    return options != null && options.singleStatement();
  }

  /** Returns the error of a COMMIT, if the transaction was aborted with its savepoints. */
  @Nullable MuroException findAbortError() {
    return abortError != null || !hasLostSavepoints
        ? abortError
        : new MuroException(
            SqlState.SERIALIZATION_FAILURE,
            "an earlier error aborted the whole transaction, including its savepoints");
  }

  /**
   * Takes the checkpoint, if the running step is the first of a transaction that can be replayed.
   */
  void startStep() {
    if (checkpoint == null && transaction == null && !hasLostSavepoints) {
      checkpoint = createCheckpoint();
      checkpointNumber++;
      objects.getLocks().beginReplayScope();
    }
  }

  long getCheckpointNumber() {
    return checkpointNumber;
  }

  /** Returns whether a replay repeats the step in which the checkpoint had {@code number}. */
  boolean canReplayFrom(long number) {
    return checkpoint != null && number == checkpointNumber;
  }

  /** Returns the value of {@code now()}: the time of the first call in this transaction. */
  Instant getStartTime() {
    Instant time = startTime;
    if (time == null) {
      time = services.readClock();
      startTime = time;
    }
    return time;
  }

  /** Fails with 25P02 in a failed block, unless {@code syntax} is empty or ends the failure. */
  void checkNotFailed(@Nullable Statement syntax) {
    if (state.status() == SessionState.Status.FAILED_BLOCK
        && !(syntax == null
            || syntax instanceof Statement.Commit
            || syntax instanceof Statement.Rollback
            || syntax instanceof Statement.RollbackToSavepoint
            || (abortError != null && syntax instanceof Statement.ReleaseSavepoint))) {
      if (abortError != null) {
        throw abortError;
      }
      throw new MuroException(
          SqlState.IN_FAILED_SQL_TRANSACTION,
          "current transaction is aborted, commands ignored until end of transaction block");
    }
  }

  /** Blocks until the node admits the transaction of {@code prepared}, or fails with 53000. */
  void awaitAdmission(PreparedStatement prepared) {
    if (prepared.needsAdmission()) {
      boolean mayWriteLater = state.status() != SessionState.Status.NO_BLOCK && !state.readOnly();
      admission.acquirePermit(prepared.isReadOnly() && !mayWriteLater);
    }
  }

  /** Returns the transaction for {@code statement}. Call it before the step writes any output. */
  EngineTransaction getOrBeginTransaction(
      ClientStatement statement, PreparedStatement prepared, boolean hasArgumentQuery) {
    if (options != null && options.readOnly() && !state.readOnly() && !prepared.isReadOnly()) {
      throw lookahead.recordUnpredictedWrite();
    }
    // A routine's statements are checked when they run.
    if (!prepared.isReadOnly() && !prepared.isRoutineCall() && !prepared.writesWhenFetched()) {
      if ((state.readOnly() && !prepared.writesOnlyTemporaryTables())
          || (options != null && options.readOnly())) {
        throw new MuroException(
            SqlState.READ_ONLY_SQL_TRANSACTION,
            "cannot execute a write in a read-only transaction");
      }
    }
    if (options != null && hasLeasedReads && state.settings().confirmsReads()) {
      throw new MuroException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          "muro.confirm_reads cannot be turned on after the first query of a transaction");
    }
    hasLeasedReads = !state.settings().confirmsReads();
    if (options != null
        && options.maxStaleness().compareTo(state.settings().getMaxStaleness()) > 0) {
      throw new MuroException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          "muro.max_staleness cannot be lowered after the first query of a transaction");
    }
    EngineTransaction current =
        transaction != null
            ? transaction
            : beginTransaction(
                lookahead.predictOptions(
                    statement,
                    prepared,
                    hasArgumentQuery,
                    state,
                    replays.needsImmediateChecks(),
                    lastAttempt));
    statement.recordExecution(attempt);
    if (!prepared.isReadOnly()) {
      batch.setHoldsLocks(true);
    }
    if (canDeferWrites()
        && lookahead.countConsecutiveWrites(statement) >= MIN_DEFERRED_WRITE_COUNT) {
      deferralStart = createCheckpoint();
      unconfirmedStart = deferralStart;
      current.beginDeferredWrites();
    }
    return current;
  }

  private EngineTransaction beginTransaction(TransactionOptions newOptions) {
    attempt = new AttemptOutcome();
    EngineTransaction current = services.engine().begin(newOptions);
    transaction = current;
    lastAttempt = current;
    options = newOptions;
    initialSavepoint = state.savepoint() == null ? null : current.createSavepoint();
    return current;
  }

  /** Returns whether the block can outlast {@code error}, which a later snapshot may contradict. */
  boolean needsSnapshotFor(Throwable error) {
    return error instanceof BindException failure
        && failure.dependsOnCatalog()
        && state.savepoint() != null
        && (transaction == null || transaction.lacksSnapshot());
  }

  /** Returns the transaction of a block, which it begins even though no statement executes. */
  EngineTransaction getOrBeginOpenTransaction() {
    if (transaction == null) {
      hasLeasedReads = !state.settings().confirmsReads();
      beginTransaction(lookahead.createOpenOptions(state, lastAttempt));
    }
    return getEngineTransaction();
  }

  /**
   * Returns whether writes may run before their checks. A failed check rewinds the transaction,
   * which would restart other portals.
   */
  private boolean canDeferWrites() {
    return options != null
        && !options.readOnly()
        && !options.mayDeferChecks()
        && replays.isFirstAttempt()
        && state.savepoint() == null
        && unconfirmedStart == null
        && objects.getPortalCount() == 1;
  }

  /** Verifies the deferred writes, if any. Call it before any statement of another kind. */
  void verifyDeferredWrites() {
    if (deferralStart != null && transaction != null) {
      transaction.verifyDeferredWrites();
    }
    deferralStart = null;
  }

  /** Returns whether the batch was rewound to repeat the deferred writes one at a time. */
  private boolean replayDeferredWrites(MuroException error) {
    Checkpoint start = deferralStart;
    deferralStart = null;
    if (start == null
        || transaction == null
        || (FailureKind.of(error) != FailureKind.DATA
            && !(error instanceof RetryTransactionException))
        || !transaction.undoDeferredWrites()) {
      return false;
    }
    rewind(start);
    return true;
  }

  void createSavepoint(String name) {
    state =
        state.withSavepoint(
            new Savepoint(
                name,
                state,
                transaction == null ? null : transaction.createSavepoint(),
                objects.allocatePortalNumber(),
                objects.getLocks().getTransactionLockCount()));
  }

  void releaseSavepoint(String name) {
    if (hasLostSavepoints) {
      return;
    }
    Savepoint savepoint = Savepoint.findByName(state, name);
    if (savepoint.engineSavepoint != null) {
      savepoint.engineSavepoint.release();
    }
    state =
        state.withSavepoint(savepoint.state.savepoint()).withReadOnly(savepoint.state.readOnly());
  }

  void rollbackToSavepoint(String name) {
    if (hasLostSavepoints) {
      abortError = findAbortError();
      return;
    }
    Savepoint savepoint = Savepoint.findByName(state, name);
    EngineSavepoint engineSavepoint =
        savepoint.engineSavepoint == null ? initialSavepoint : savepoint.engineSavepoint;
    if (transaction != null && engineSavepoint != null) {
      try {
        engineSavepoint.undoChanges();
      } catch (MuroException failure) {
        if (unconfirmedStart != null) {
          // An earlier statement of the batch gets the error.
          throw failure;
        }
        failTransaction(failure);
        abortError =
            new MuroException(
                failure.getSqlState(),
                "ROLLBACK TO aborted the whole transaction: " + failure.getMessage());
        return;
      }
    }
    objects.rollbackTo(savepoint);
    state =
        state
            .withSettingsOf(savepoint.state)
            .withStatus(SessionState.Status.IN_BLOCK)
            .withSavepoint(savepoint);
  }

  /** Declares that the output from here on depends on what the transaction has read or assumed. */
  void recordUnconfirmedRows() {
    if (unconfirmedStart == null
        && options != null
        && (!options.readOnly() || getEngineTransaction().hasTableLocks())) {
      unconfirmedStart = createCheckpoint();
      outputNumber++;
    }
  }

  /** Identifies the latest run of output that is confirmed or discarded as a whole. */
  long getOutputNumber() {
    return outputNumber;
  }

  /** Makes the buffered output final, after which no replay is possible. */
  void releaseOutput() {
    if (checkpoint != null && options != null && options.mayDeferChecks()) {
      throw new RetryTransactionException("the output is too large to defer constraint checks");
    }
    verifyDeferredWrites();
    confirmRows();
    discardCheckpoint();
  }

  /** Commits. The block ends even if that fails. */
  void commit() {
    verifyDeferredWrites();
    boolean wasInBlock = state.status() != SessionState.Status.NO_BLOCK;
    state = wasInBlock ? state.withStatus(SessionState.Status.NO_BLOCK) : state;
    objects.prepareCommit();
    if (wasInBlock && transaction != null && !transaction.hasDeferredChecks()) {
      // The earlier results then stand, and a failure is reported at COMMIT.
      confirmRows();
    }
    if (transaction != null) {
      // A trigger can take an advisory lock or send notices, as a statement can.
      transaction.runDeferredTriggers();
      transaction.requireFenceKeys(objects.getLocks().listFenceKeys());
    }
    if (options != null && !options.readOnly()) {
      // The batch may have waited in the socket for longer than its client did.
      batch.pollDisconnect();
    }
    EngineTransaction committing = detachTransaction();
    if (committing != null) {
      attempt.commitTransaction(committing);
    }
    objects.recordCommit();
    endTransaction(state.settingsAfterCommit());
  }

  /** Executes ROLLBACK. */
  void rollback() {
    confirmRows();
    abort();
    endTransaction(state.settingsAfterRollback());
  }

  /** Discards the engine's transaction and the portals. */
  void abort() {
    try {
      objects.removeAllPortals();
    } finally {
      EngineTransaction aborting = detachTransaction();
      if (aborting != null) {
        aborting.rollback();
      }
    }
  }

  /**
   * Aborts the transaction after {@code error}. Returns the error for the client, or null if the
   * batch was rewound to replay the transaction.
   *
   * @param keepsSavepoints false if the client may no longer know what its savepoints stand for
   */
  @Nullable MuroException handleFailure(MuroException error, boolean keepsSavepoints) {
    boolean hasDeferredWrites = deferralStart != null;
    if (replayDeferredWrites(error)) {
      return null;
    }
    if (transaction != null) {
      transaction.recordStatementError(error);
    }
    boolean canContinue =
        transaction == null || (state.savepoint() != null && transaction.abandonStatement());
    boolean hasDeferredChecks = transaction != null && transaction.hasDeferredChecks();
    MuroException cause = confirmError(error);
    FailureKind kind = FailureKind.of(cause);
    Checkpoint target = checkpoint;

    if (target != null && replays.permitsReplay(kind, hasDeferredChecks)) {
      abort();
      replays.recordFailure(error, cause);
      rewind(target);
      return null;
    }
    if (unconfirmedStart != null
        && transaction != null
        && !(hasDeferredChecks || hasDeferredWrites || hasConfirmationFailed)
        && transaction.tryConfirmReads()) {
      unconfirmedStart = null;
    }
    Savepoint savepoint = state.savepoint();
    if (savepoint != null
        && state.status() != SessionState.Status.NO_BLOCK
        && (kind == FailureKind.DATA || kind == FailureKind.INTERRUPTION)
        && canContinue
        && !hasDeferredChecks
        && (unconfirmedStart == null
            ? keepsSavepoints
            : savepoint.equals(unconfirmedStart.state().savepoint()))) {
      if (unconfirmedStart != null) {
        // The client can continue only by undoing the statements whose results are discarded.
        Checkpoint start = unconfirmedStart;
        objects.discardOutput(outputNumber, () -> restoreCheckpoint(start));
      }
      hasConfirmationFailed = false;
      EngineSavepoint innermost =
          savepoint.engineSavepoint == null ? initialSavepoint : savepoint.engineSavepoint;
      if (kind == FailureKind.INTERRUPTION && transaction != null && innermost != null) {
        objects.getCursorLocks().releaseLocks(savepoint, innermost);
      }
      objects.getLocks().releaseTransactionLocks(savepoint.advisoryLockCount);
      // The engine's transaction stays open for ROLLBACK TO.
      discardCheckpoint();
      state = state.withSettingsOf(savepoint.state).withStatus(SessionState.Status.FAILED_BLOCK);
    } else {
      failTransaction(cause);
    }
    return cause;
  }

  /** Aborts, and makes {@code cause} precede the unconfirmed output as if no later step had run. */
  void failTransaction(MuroException cause) {
    if (unconfirmedStart != null) {
      restoreCheckpoint(unconfirmedStart);
    }
    abort();
    // A ROLLBACK must not seem to undo a commit whose outcome is unknown.
    boolean staysInBlock =
        state.status() != SessionState.Status.NO_BLOCK
            && !(attempt.isCommitRequested()
                && cause.getSqlState() == SqlState.STATEMENT_COMPLETION_UNKNOWN);
    boolean hadSavepoints = hasLostSavepoints || state.savepoint() != null;
    MuroException earlierError = abortError;
    endTransaction(state.settingsAfterRollback());
    if (staysInBlock) {
      abortError = earlierError;
      hasLostSavepoints = hadSavepoints;
      state = state.withStatus(SessionState.Status.FAILED_BLOCK);
    }
  }

  /**
   * An error may describe an unreplicated write; if that write is lost, its failure replaces it.
   */
  private MuroException confirmError(MuroException error) {
    if (transaction != null && FailureKind.of(error) == FailureKind.DATA) {
      try {
        confirmReads(transaction);
      } catch (MuroException confirmationError) {
        return confirmationError;
      }
    }
    return error;
  }

  private void confirmRows() {
    if (unconfirmedStart != null && transaction != null) {
      confirmReads(transaction);
    }
  }

  private void confirmReads(EngineTransaction current) {
    hasConfirmationFailed = true;
    current.confirmReads();
    hasConfirmationFailed = false;
    unconfirmedStart = null;
  }

  private Checkpoint createCheckpoint() {
    return new Checkpoint(
        batch.getPosition(), writer.getBufferedBytes(), state, objects.saveVersion());
  }

  private void restoreCheckpoint(Checkpoint target) {
    objects.restoreVersion(target.objects());
    writer.truncate(target.outputBytes());
    state = target.state();
    unconfirmedStart = null;
    hasConfirmationFailed = false;
  }

  private void rewind(Checkpoint target) {
    restoreCheckpoint(target);
    batch.setPosition(target.stepPosition());
    replays.awaitReplay();
  }

  private @Nullable EngineTransaction detachTransaction() {
    EngineTransaction detached = transaction;
    transaction = null;
    options = null;
    return detached;
  }

  private void endTransaction(Settings settings) {
    admission.releasePermit();
    batch.setHoldsLocks(false);
    objects.endTransaction();
    discardCheckpoint();
    state = SessionState.createIdle(settings.withNamesOf(state.settings()));
    unconfirmedStart = null;
    hasConfirmationFailed = false;
    startTime = null;
    lastAttempt = null;
    initialSavepoint = null;
    hasLostSavepoints = false;
    abortError = null;
    replays.reset();
  }

  private void discardCheckpoint() {
    checkpoint = null;
    objects.clearUndoLogs();
  }
}
