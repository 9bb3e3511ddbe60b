package dev.muro.backup;

import dev.muro.backup.repository.BackupLocation;
import dev.muro.backup.repository.BackupRepository;
import dev.muro.common.Bytes;
import dev.muro.common.Codec;
import dev.muro.common.MuroException;
import dev.muro.jobs.JobContext;
import dev.muro.jobs.JobError;
import dev.muro.jobs.JobType;
import dev.muro.jobs.Timers;
import dev.muro.schema.store.SystemKeys;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a snapshot, and if {@code isContinuous} then archives the changes until it is cancelled.
 */
record BackupJob(BackupContext node, TaskService tasks, VersionPin pin, boolean isContinuous)
    implements JobType {
  static final Codec<BackupLocation> PAYLOAD_CODEC = Codec.ofStored(BackupLocation.class);
  private static final Logger LOG = LoggerFactory.getLogger(BackupJob.class);

  @Override
  public void runJob(JobContext job) {
    pin.noteExecution();
    BackupLocation location = PAYLOAD_CODEC.decode(job.getJob().payload());
    if (isContinuous) {
      checkSecrets(job, location);
    }
    try (BackupRepository repository = node.openRepository(location)) {
      new BackupRun(node, job, repository, new ExportScheduler(node, tasks), location, isContinuous)
          .runToEnd();
    }
    releaseHold(job);
  }

  /** After a change of the password, a repeated command brings the secrets and a new epoch. */
  private void checkSecrets(JobContext job, BackupLocation location) {
    try {
      var _ = node.secrets().decryptSecrets(location);
    } catch (MuroException e) {
      job.saveError(e);
      long startNanos = node.getNowNanos();
      while (!node.stalls().shouldReleaseData(startNanos)) {
        Timers.sleepFor(node.environment(), BackupRun.RETRY_INTERVAL);
      }
      throw e;
    }
  }

  @Override
  public void revertJob(JobContext job) {
    Optional<BackupRun.Checkpoint> checkpoint = job.findCheckpoint(BackupRun.Checkpoint.CODEC);
    try (BackupRepository repository =
        node.openRepository(PAYLOAD_CODEC.decode(job.getJob().payload()))) {
      SnapshotWriter writer = new SnapshotWriter(node, repository, job.getJob().id());
      // A former owner may still write this manifest, whose files must then exist.
      checkpoint
          .filter(last -> !last.hasSnapshot() && last.remainingSpans().isEmpty())
          .filter(last -> writer.hasLock(last.timestamp()))
          .ifPresent(last -> runCleanup(job, () -> writer.completeSnapshot(last)));
      writer.releaseLocks(Long.MAX_VALUE);
    } catch (RuntimeException e) {
      handleCleanupFailure(job, e);
    }
    releaseHold(job);
  }

  private static void runCleanup(JobContext job, Runnable cleanup) {
    try {
      cleanup.run();
    } catch (MuroException e) {
      handleCleanupFailure(job, e);
    }
  }

  /** The job must end without its location. The cluster's next snapshot releases its lock. */
  private static void handleCleanupFailure(JobContext job, RuntimeException failure) {
    if (failure instanceof MuroException error && JobError.isTransient(error)) {
      throw error;
    }
    LOG.warn("backup job {} cannot clean up: {}", job.getJob().id(), failure.getMessage());
  }

  /** Also discards the checkpoint, which is valid only while the hold exists. */
  private static void releaseHold(JobContext job) {
    job.saveCheckpoint(
        Bytes.EMPTY,
        0,
        transaction -> transaction.delete(SystemKeys.createHoldKey(job.getJob().id())));
  }
}
