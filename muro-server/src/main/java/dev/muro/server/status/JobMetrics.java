package dev.muro.server.status;

import dev.muro.backup.BackupService;
import dev.muro.backup.RecoveryPoints;
import dev.muro.common.Clock;
import dev.muro.common.resource.Metrics;
import dev.muro.jobs.JobRecord;
import dev.muro.jobs.JobService;
import dev.muro.jobs.JobState;
import java.util.List;

/**
 * Publishes the state of the cluster's jobs. Only the leader of the system group reads them, so the
 * cost does not grow with the cluster. The other nodes publish 0. Thread-safe.
 */
public final class JobMetrics {
  private final JobService jobs;
  private final BackupService backups;
  private volatile List<JobRecord> records = List.of();

  public JobMetrics(JobService jobs, BackupService backups, Clock clock, Metrics metrics) {
    this.jobs = jobs;
    this.backups = backups;
    metrics.registerGauge(
        "muro.archive.lag.seconds",
        () -> RecoveryPoints.computeArchiveLagNanos(records, clock.getWallNanos()) / 1e9);
    metrics.registerGauge(
        "muro.stalled.jobs",
        () ->
            records.stream()
                .filter(job -> !job.state().isFinished() && job.progress().error() != null)
                .count());
    metrics.registerGauge(
        "muro.job.failure.timestamp.seconds",
        () ->
            records.stream()
                    .filter(job -> job.state() == JobState.FAILED)
                    .mapToLong(JobRecord::finishedAtNanos)
                    .max()
                    .orElse(0)
                / 1e9);
  }

  /** Reads the jobs again. Call it every few seconds. Blocks. */
  public void refreshMetrics() {
    records = jobs.isScheduler() ? backups.describeJobs() : List.of();
  }
}
