package dev.muro.backup;

import dev.muro.jobs.JobRecord;
import dev.muro.jobs.JobState;
import java.util.List;
import java.util.OptionalLong;

/** Tells from the job records how recent the backups are. */
public final class RecoveryPoints {
  private RecoveryPoints() {}

  /**
   * Returns the latest wall time, in nanoseconds, up to which one of {@code jobs} has saved all
   * commits.
   */
  public static OptionalLong findLatestNanos(List<JobRecord> jobs) {
    return jobs.stream().mapToLong(RecoveryPoints::getSavedNanos).filter(nanos -> nanos > 0).max();
  }

  private static long getSavedNanos(JobRecord job) {
    if (job.kind().equals(BackupService.ARCHIVE_KIND) && !job.progress().checkpoint().isEmpty()) {
      BackupRun.Checkpoint checkpoint =
          BackupRun.Checkpoint.CODEC.decode(job.progress().checkpoint());
      return checkpoint.hasSnapshot() ? checkpoint.timestamp() : 0;
    }
    return job.kind().equals(BackupService.SNAPSHOT_KIND) && job.state() == JobState.SUCCEEDED
        ? job.startedAtNanos()
        : 0;
  }
}
