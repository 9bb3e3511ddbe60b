package dev.muro.backup;

import dev.muro.backup.repository.BackupLocation;
import dev.muro.backup.repository.BackupRepository;
import dev.muro.backup.repository.RestoreChain;
import dev.muro.common.Bytes;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.jobs.JobRecord;
import dev.muro.jobs.JobService;
import dev.muro.jobs.Timers;
import dev.muro.schema.lease.CatalogLease;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Starts backups and restores, and waits for them. No job starts unless all of the caller's {@code
 * fenceKeys} exist. Thread-safe; every method blocks.
 */
public final class BackupService {
  /** Tasks compute and wait for files, which would occupy the few carriers of virtual threads. */
  public static final Executor TASK_THREADS =
      task -> Thread.ofPlatform().name("backup").daemon().start(task);

  static final String SNAPSHOT_KIND = "backup";
  static final String ARCHIVE_KIND = "archive";
  private static final String RESTORE_KIND = "restore";
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final BackupContext node;
  private final JobService jobs;

  /** Lets this node own the jobs and work for them. {@code tracker} must observe its store. */
  public BackupService(BackupContext node, ChangeTracker tracker, Executor taskExecutor) {
    this.node = node;
    jobs = node.jobs();
    TaskService tasks = new TaskService(node, tracker, taskExecutor);
    jobs.registerType(SNAPSHOT_KIND, new BackupJob(node, tasks, false));
    jobs.registerType(ARCHIVE_KIND, new BackupJob(node, tasks, true));
    jobs.registerType(RESTORE_KIND, new RestoreJob(node, tasks));
  }

  /**
   * Returns once {@code location} has a snapshot with every commit that was acknowledged before
   * this call.
   */
  public void takeSnapshot(BackupLocation location, Set<Bytes> fenceKeys) {
    findUnfinishedJob(SNAPSHOT_KIND, location.path())
        .ifPresent(earlier -> jobs.awaitJob(earlier.id()));
    jobs.awaitJob(
        jobs.startJob(
            SNAPSHOT_KIND, location.path(), BackupJob.PAYLOAD_CODEC.encode(location), fenceKeys));
  }

  /** As {@link #takeSnapshot}, and leaves the cluster's one archiving job running. */
  public void startArchive(BackupLocation location, Set<Bytes> fenceKeys) {
    Optional<JobRecord> running = findUnfinishedJob(ARCHIVE_KIND, ARCHIVE_KIND);
    if (running.isPresent()) {
      if (!BackupJob.PAYLOAD_CODEC.decode(running.get().payload()).equals(location)) {
        throw new MuroException(
            SqlState.OBJECT_IN_USE,
            "job "
                + running.get().id()
                + " archives with another location or other secrets; cancel it first");
      }
      takeSnapshot(location, fenceKeys);
      return;
    }
    if (findUnfinishedJob(RESTORE_KIND, RESTORE_KIND).isPresent()) {
      throw new MuroException(SqlState.OBJECT_IN_USE, "archiving cannot start during a restore");
    }
    long jobId = startOwnJob(ARCHIVE_KIND, BackupJob.PAYLOAD_CODEC.encode(location), fenceKeys);
    while (!hasSnapshot(jobs.findJob(jobId).orElseThrow())) {
      Timers.sleepFor(node.environment(), POLL_INTERVAL);
    }
  }

  private boolean hasSnapshot(JobRecord job) {
    if (job.state().isFinished()) {
      jobs.awaitJob(job.id());
    }
    Bytes checkpoint = job.progress().checkpoint();
    return !checkpoint.isEmpty() && BackupRun.Checkpoint.CODEC.decode(checkpoint).hasSnapshot();
  }

  /**
   * Restores the state at {@code time}, or the newest one if that is null. Returns the restored
   * time.
   */
  public Instant restoreBackup(
      BackupLocation location, @Nullable Instant time, Set<Bytes> fenceKeys) {
    long timestamp;
    try (BackupRepository repository = new BackupRepository(location)) {
      timestamp = RestoreChain.resolveTimestamp(repository.listChains(), time);
    }
    jobs.awaitJob(
        startOwnJob(
            RESTORE_KIND,
            RestoreJob.Request.CODEC.encode(new RestoreJob.Request(location, timestamp)),
            fenceKeys));
    // A node may still hold a lease on the empty catalog.
    Timers.sleepFor(node.environment(), CatalogLease.EXPIRY_DELAY);
    return Instant.EPOCH.plusNanos(timestamp);
  }

  /**
   * Starts or joins the cluster's only job of {@code kind}. Fails with 55006 if that has another
   * payload.
   */
  private long startOwnJob(String kind, Bytes payload, Set<Bytes> fenceKeys) {
    long jobId = jobs.startJob(kind, kind, payload, fenceKeys);
    if (jobs.findJob(jobId)
        .filter(job -> !job.state().isFinished() && !job.payload().equals(payload))
        .isPresent()) {
      throw new MuroException(
          SqlState.OBJECT_IN_USE,
          "%s job %d is running with other arguments".formatted(kind, jobId));
    }
    return jobId;
  }

  private Optional<JobRecord> findUnfinishedJob(String kind, String name) {
    return jobs.listJobs().stream()
        .filter(
            job -> job.kind().equals(kind) && job.name().equals(name) && !job.state().isFinished())
        .findFirst();
  }
}
