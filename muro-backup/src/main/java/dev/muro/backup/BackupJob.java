package dev.muro.backup;

import dev.muro.backup.repository.BackupLocation;
import dev.muro.backup.repository.BackupRepository;
import dev.muro.common.Bytes;
import dev.muro.common.Codec;
import dev.muro.jobs.JobContext;
import dev.muro.jobs.JobType;
import dev.muro.schema.store.SystemKeys;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a snapshot, and if {@code isContinuous} then archives the changes until it is cancelled.
 */
record BackupJob(BackupContext node, TaskService tasks, boolean isContinuous) implements JobType {
  static final Codec<BackupLocation> PAYLOAD_CODEC = Codec.ofStored(BackupLocation.class);
  private static final Logger LOG = LoggerFactory.getLogger(BackupJob.class);

  @Override
  public void runJob(JobContext job) {
    BackupLocation location = PAYLOAD_CODEC.decode(job.getJob().payload());
    try (BackupRepository repository = new BackupRepository(location)) {
      new BackupRun(node, job, repository, new ExportScheduler(node, tasks), location, isContinuous)
          .runToEnd();
    }
    releaseHold(job);
  }

  @Override
  public void revertJob(JobContext job) {
    releaseHold(job);
    try (BackupRepository repository =
        new BackupRepository(PAYLOAD_CODEC.decode(job.getJob().payload()))) {
      repository.releaseLock(formatLockName(node, job));
    } catch (RuntimeException e) {
      LOG.warn("backup job {} cannot delete its lock: {}", job.getJob().id(), e.getMessage());
    }
  }

  static String formatLockName(BackupContext node, JobContext job) {
    return "%016x-%d".formatted(node.getClusterId(), job.getJob().id());
  }

  /** Also discards the checkpoint, which is valid only while the hold exists. */
  private static void releaseHold(JobContext job) {
    job.saveCheckpoint(
        Bytes.EMPTY,
        0,
        transaction -> transaction.delete(SystemKeys.createHoldKey(job.getJob().id())));
  }
}
