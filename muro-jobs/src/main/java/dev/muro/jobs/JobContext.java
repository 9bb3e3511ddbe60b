package dev.muro.jobs;

import dev.muro.common.Bytes;
import dev.muro.common.CancellationScope;
import dev.muro.common.Codec;
import dev.muro.common.Environment;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.txn.api.KvTransaction;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A job during one period of ownership by this node. Only the job's thread may use its public
 * methods.
 */
public final class JobContext {
  private final Environment environment;
  private final JobStore store;
  private final CancellationScope scope = new CancellationScope(this::checkNotStopped);
  private final FailureLog failures;
  private final CompletableFuture<MuroException> stopped = new CompletableFuture<>();
  private volatile JobRecord job;
  private volatile @Nullable MuroException blockingError;

  JobContext(Environment environment, JobStore store, JobRecord job) {
    this.environment = environment;
    this.store = store;
    this.job = job;
    failures =
        new FailureLog(
            "a step of " + job.kind() + " job " + job.id(), environment.clock()::getMonotonicNanos);
  }

  /** Returns the record, with the last committed checkpoint. */
  public JobRecord getJob() {
    return job;
  }

  /** Returns the last committed checkpoint, or empty before the first. */
  public <T> Optional<T> findCheckpoint(Codec<T> codec) {
    return Optional.of(job.progress().checkpoint())
        .filter(bytes -> !bytes.isEmpty())
        .map(codec::decode);
  }

  /** Commits {@code checkpoint}. Fails with 57014 if this node no longer owns the job. */
  public void saveCheckpoint(Bytes checkpoint, double fractionCompleted) {
    saveCheckpoint(checkpoint, fractionCompleted, _ -> {});
  }

  /**
   * As above, atomically with {@code writes}, which runs once per attempt. They take effect exactly
   * once if the caller lets every error propagate out of {@link JobType#runJob}.
   */
  public void saveCheckpoint(
      Bytes checkpoint, double fractionCompleted, Consumer<KvTransaction> writes) {
    updateOwnedJob(
        (stored, transaction) -> {
          writes.accept(transaction);
          return stored.withCheckpoint(checkpoint, fractionCompleted);
        });
    reportProgress();
  }

  /**
   * Logs {@code error}, which the job retries by itself, and shows it in the record until the next
   * checkpoint.
   */
  public void saveError(MuroException error) {
    recordFailure(error);
    updateOwnedJob((stored, _) -> stored.withError(JobError.of(error)));
  }

  /** Declares that an earlier 57P03 no longer blocks this owner. A checkpoint implies it. */
  public void reportProgress() {
    blockingError = null;
  }

  /**
   * Ends the job if {@code transaction} commits, which requires this ownership. That saves the
   * commit after {@link JobType#runJob}, which must return next. The job is not reverted.
   */
  public void finishJob(KvTransaction transaction, @Nullable JobError error) {
    job.getFence().guardTransaction(transaction);
    JobStore.writeJob(
        transaction, job.getFence(), job.toFinished(error, environment.clock().getWallNanos()));
  }

  /**
   * Locks the record, and replaces the checkpoint if {@code transaction} commits. Fails with 57014
   * unless the record has this epoch and {@code expected}, so the transaction's other writes take
   * effect exactly once. Call {@link #adoptCheckpoint} after the commit.
   */
  public void replaceCheckpoint(KvTransaction transaction, Bytes expected, Bytes checkpoint) {
    JobRecord stored = JobStore.lockJob(transaction, job.id());
    if (stored.epoch() != job.epoch() || !stored.progress().checkpoint().equals(expected)) {
      throw createOwnershipError();
    }
    JobStore.writeJob(transaction, stored.getFence(), stored.withCheckpoint(checkpoint, 0));
  }

  public void adoptCheckpoint(Bytes checkpoint) {
    job = job.withCheckpoint(checkpoint, 0);
    reportProgress();
  }

  /**
   * Pauses the job, and shows {@code error} until its next checkpoint. The job must return next.
   */
  public void pauseJob(MuroException error) {
    logFailure(error);
    updateOwnedJob(
        (stored, _) ->
            stored.withError(JobError.of(error)).startEpoch(JobState.PAUSED, stored.owner()));
  }

  /** Commits {@code change} if the stored epoch is this context's, and returns the new record. */
  JobRecord updateOwnedJob(BiFunction<JobRecord, KvTransaction, JobRecord> change) {
    JobRecord updated =
        store
            .updateJob(
                job.id(),
                (stored, transaction) -> {
                  if (stored.epoch() != job.epoch()) {
                    throw createOwnershipError();
                  }
                  return change.apply(stored, transaction);
                })
            .current();
    adoptRecord(updated);
    return updated;
  }

  /**
   * Reads whether this node still owns the job. That can change at once, so it only orders the
   * caller's earlier reads, such as that of the version with which it fences an effect.
   */
  public boolean isOwner() {
    verifyOwnership();
    return !isStopped();
  }

  /** Fails with 57014 unless {@link #isOwner}. */
  public void checkOwnership() {
    verifyOwnership();
    checkNotStopped();
  }

  /** Passes an error to {@code action} once this node learns that the epoch has ended. */
  public void addStopListener(Consumer<MuroException> action) {
    var _ = stopped.thenAccept(action);
  }

  /** Stops this context if the stored record has another epoch. Blocks. */
  void verifyOwnership() {
    if (store.findJob(job.id()).filter(stored -> stored.epoch() == job.epoch()).isEmpty()) {
      stopExecution();
    }
  }

  private void adoptRecord(JobRecord stored) {
    if (stored.epoch() == job.epoch()) {
      job = stored;
    } else {
      stopExecution();
    }
  }

  /**
   * Fails the current and all later waits of the job's thread. Call it only once the epoch has
   * ended.
   */
  void stopExecution() {
    stopped.complete(createOwnershipError());
    scope.wakeThread();
  }

  boolean isStopped() {
    return stopped.isDone();
  }

  CancellationScope getScope() {
    return scope;
  }

  /** Returns the 57P03 of the last attempt, or null if the job has made progress since. */
  @Nullable MuroException getBlockingError() {
    return blockingError;
  }

  void logFailure(MuroException error) {
    failures.logFailure(error);
  }

  void recordFailure(MuroException error) {
    logFailure(error);
    blockingError = error.getSqlState() == SqlState.CANNOT_CONNECT_NOW ? error : null;
  }

  private void checkNotStopped() {
    if (isStopped()) {
      throw createOwnershipError();
    }
  }

  private MuroException createOwnershipError() {
    return job.getFence().createEndedError();
  }
}
