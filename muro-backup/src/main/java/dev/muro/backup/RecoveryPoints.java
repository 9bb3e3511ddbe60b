package dev.muro.backup;

import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import dev.muro.common.SqlState;
import dev.muro.jobs.JobError;
import dev.muro.jobs.JobRecord;
import dev.muro.jobs.JobState;
import dev.muro.txn.api.Transactions;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Tells from the job records how recent the backups are. */
public final class RecoveryPoints {
  /** A copy of an archive's last checkpoint with a snapshot, which outlasts its job. */
  static final Bytes LAST_CHECKPOINT_KEY = StorageKeys.createKey(1, Bytes.ofUtf8("archived"));

  private static final Duration MAX_HEALTHY_LAG = Duration.ofSeconds(30);

  private RecoveryPoints() {}

  /**
   * Returns the latest wall time, in nanoseconds, up to which one of {@code jobs} has saved all
   * commits.
   */
  public static OptionalLong findLatestNanos(List<JobRecord> jobs) {
    return jobs.stream().mapToLong(RecoveryPoints::getSavedNanos).filter(nanos -> nanos > 0).max();
  }

  /**
   * Returns the age at {@code nowNanos} of the newest time that an unfinished archive among {@code
   * jobs} can restore, or of its start during its first snapshot. Returns 0 without such a job.
   */
  public static long computeArchiveLagNanos(List<JobRecord> jobs, long nowNanos) {
    return jobs.stream()
        .filter(job -> job.kind().equals(BackupService.ARCHIVE_KIND) && !job.state().isFinished())
        .mapToLong(
            job -> Math.max(0, nowNanos - Math.max(job.startedAtNanos(), getSavedNanos(job))))
        .sum();
  }

  static long getSavedNanos(JobRecord job) {
    if (job.kind().equals(BackupService.ARCHIVE_KIND) && !job.progress().checkpoint().isEmpty()) {
      BackupRun.Checkpoint checkpoint =
          BackupRun.Checkpoint.CODEC.decode(job.progress().checkpoint());
      return checkpoint.hasSnapshot() ? checkpoint.timestamp() : 0;
    }
    return job.kind().equals(BackupService.SNAPSHOT_KIND) && job.state() == JobState.SUCCEEDED
        ? job.startedAtNanos()
        : 0;
  }

  /**
   * Returns all jobs. A running archive has an error unless its newest time is recent; the reader
   * decides that, since a stalled owner cannot. A finished one has the last archived checkpoint.
   */
  static List<JobRecord> describeJobs(BackupContext node) {
    Transactions.Committed<Optional<Bytes>> last = node.catalogs().readFresh(LAST_CHECKPOINT_KEY);
    return node.jobs().listJobs().stream()
        .map(
            job ->
                job.kind().equals(BackupService.ARCHIVE_KIND)
                    ? describeArchive(job, last.value().orElse(Bytes.EMPTY), last.timestamp())
                    : job)
        .toList();
  }

  private static JobRecord describeArchive(JobRecord job, Bytes lastCheckpoint, long nowTimestamp) {
    JobRecord.Progress stored = job.progress();
    return new JobRecord(
        job.id(),
        job.kind(),
        job.name(),
        job.payload(),
        job.state(),
        job.owner(),
        job.epoch(),
        new JobRecord.Progress(
            getSavedNanos(job) > 0 ? stored.checkpoint() : lastCheckpoint,
            stored.fractionCompleted(),
            job.state() == JobState.RUNNING && stored.error() == null
                ? findLagError(getSavedNanos(job), nowTimestamp)
                : stored.error()),
        job.startedAtNanos(),
        job.finishedAtNanos());
  }

  private static @Nullable JobError findLagError(long savedTimestamp, long nowTimestamp) {
    if (savedTimestamp == 0) {
      return new JobError(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "the archive's snapshot is not complete yet");
    }
    return nowTimestamp - savedTimestamp <= MAX_HEALTHY_LAG.toNanos()
        ? null
        : new JobError(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "the archive lags: its newest time is " + Instant.EPOCH.plusNanos(savedTimestamp));
  }
}
