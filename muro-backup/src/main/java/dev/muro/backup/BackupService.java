package dev.muro.backup;

import dev.muro.backup.repository.BackupIndex;
import dev.muro.backup.repository.BackupLocation;
import dev.muro.backup.repository.BackupRepository;
import dev.muro.backup.repository.RestorePoint;
import dev.muro.backup.repository.SnapshotLock;
import dev.muro.catalog.Catalog;
import dev.muro.common.Bytes;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.jobs.JobRecord;
import dev.muro.jobs.JobService;
import dev.muro.jobs.JobState;
import dev.muro.jobs.Timers;
import dev.muro.schema.lease.CatalogLease;
import dev.muro.schema.store.SystemKeys;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Starts backups and restores, and waits for them. No job starts unless all of the caller's {@code
 * fenceKeys} exist. Thread-safe; every method blocks.
 */
public final class BackupService {
  static final String SNAPSHOT_KIND = "backup";
  static final String ARCHIVE_KIND = "archive";
  private static final String RESTORE_KIND = "restore";
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** Among the options of a restore job's location, marks a restore that named no time. */
  private static final String NEWEST_TIME_OPTION = "restores_newest_time";

  private final BackupContext node;
  private final JobService jobs;
  private final VersionPin pin;
  private final RestoreJob restores;

  /** Lets this node own the jobs and work for them. */
  public BackupService(BackupContext node, Executor taskExecutor) {
    this.node = node;
    jobs = node.jobs();
    pin = new VersionPin(node);
    TaskService tasks = new TaskService(node, taskExecutor);
    jobs.registerType(SNAPSHOT_KIND, new BackupJob(node, tasks, pin, false));
    jobs.registerType(ARCHIVE_KIND, new BackupJob(node, tasks, pin, true));
    restores = new RestoreJob(node, tasks);
    jobs.registerType(RESTORE_KIND, restores);
  }

  static boolean isBackupJob(JobRecord job) {
    return job.kind().equals(SNAPSHOT_KIND) || job.kind().equals(ARCHIVE_KIND);
  }

  /**
   * Keeps the versions that interrupted jobs need, and undoes a lost restore. Call it every few
   * seconds.
   */
  public void refreshPin() {
    pin.refreshPin();
    undoOrphanedRestore();
  }

  /**
   * A recovery can keep the catalog's mark of a restore, and lose its job. A job without a payload
   * then fails, which empties the cluster and removes the mark.
   */
  private void undoOrphanedRestore() {
    if (jobs.isScheduler()
        && node.catalogs().getCache().getCatalog().nextKeySpaceId() == Catalog.RESTORING_KEY_SPACE
        && findUnfinishedJob(RESTORE_KIND, RESTORE_KIND).isEmpty()
        && restores.isClusterClaimed()) {
      var _ = jobs.startJob(RESTORE_KIND, RESTORE_KIND, Bytes.EMPTY);
    }
  }

  /** Returns all jobs as operators see them; see {@link RecoveryPoints#describeJobs}. */
  public List<JobRecord> describeJobs() {
    return RecoveryPoints.describeJobs(node);
  }

  /**
   * Returns once {@code location} has a snapshot with every commit that was acknowledged before
   * this call.
   */
  public void takeSnapshot(BackupLocation location, Set<Bytes> fenceKeys) {
    checkNoRestore();
    findUnfinishedJob(SNAPSHOT_KIND, location.path()).ifPresent(earlier -> awaitEnd(earlier.id()));
    Bytes payload = BackupJob.PAYLOAD_CODEC.encode(node.secrets().encryptSecrets(location));
    while (true) {
      JobRecord job = getJob(jobs.startJob(SNAPSHOT_KIND, location.path(), payload, fenceKeys));
      // A concurrent call may have started the job with another key.
      if (job.payload().equals(payload)
          || (job.state().isFinished() && job.state() != JobState.SUCCEEDED)) {
        jobs.awaitJob(job.id());
        return;
      }
      awaitEnd(job.id());
    }
  }

  /**
   * As {@link #takeSnapshot}, and leaves the cluster's one archiving job running. A running one
   * continues with the credentials of {@code location}. Fails with 55000 if it is paused.
   */
  public void startArchive(BackupLocation location, Set<Bytes> fenceKeys) {
    checkNoRestore();
    findUnfinishedJob(ARCHIVE_KIND, ARCHIVE_KIND)
        .filter(earlier -> earlier.state() == JobState.REVERTING)
        .ifPresent(earlier -> awaitEnd(earlier.id()));
    Optional<JobRecord> running = findUnfinishedJob(ARCHIVE_KIND, ARCHIVE_KIND);
    Bytes payload = BackupJob.PAYLOAD_CODEC.encode(node.secrets().encryptSecrets(location));
    if (running.isEmpty()) {
      awaitArchive(startOwnJob(ARCHIVE_KIND, payload, fenceKeys), 0);
      return;
    }
    if (!canContinueArchive(BackupJob.PAYLOAD_CODEC.decode(running.get().payload()), location)) {
      throw new MuroException(
          SqlState.OBJECT_IN_USE,
          "job "
              + running.get().id()
              + " archives with another location or encryption key; cancel it first");
    }
    checkNotPaused(running.get());
    if (!running.get().payload().equals(payload)) {
      // Before the snapshot, during which the job's credentials could expire.
      checkAccess(location);
      jobs.replacePayload(running.get().id(), payload);
    }
    long timestamp = node.findFreshTimestamp();
    takeSnapshot(location, fenceKeys);
    awaitArchive(running.get().id(), timestamp);
  }

  /** Fails unless {@code location} has the right key, and credentials that may write to it. */
  private void checkAccess(BackupLocation location) {
    try (BackupRepository repository =
        node.openRepository(node.secrets().encryptSecrets(location))) {
      // No job has this identifier, so the next snapshot releases the lock if this call cannot.
      SnapshotLock lock = new SnapshotLock(node.getClusterId(), 0, node.findFreshTimestamp());
      repository.acquireLock(lock);
      repository.releaseLock(lock);
    }
  }

  private boolean canContinueArchive(BackupLocation running, BackupLocation requested) {
    try {
      return node.secrets()
          .decryptSecrets(running)
          .omitCredentials()
          .equals(requested.omitCredentials());
    } catch (MuroException _) {
      // The password has changed. The location has a file that checks the key.
      return running.path().equals(requested.path());
    }
  }

  /** Returns once the job runs, and its archive has reached {@code timestamp}. */
  private void awaitArchive(long jobId, long timestamp) {
    while (true) {
      JobRecord job = getJob(jobId);
      if (job.state().isFinished()) {
        jobs.awaitJob(jobId);
      }
      long archivedTimestamp = RecoveryPoints.getSavedNanos(job);
      if (archivedTimestamp > 0) {
        checkNotPaused(job);
        if (job.state() == JobState.RUNNING && archivedTimestamp >= timestamp) {
          return;
        }
      }
      Timers.sleepFor(node.environment(), POLL_INTERVAL);
    }
  }

  private static void checkNotPaused(JobRecord archive) {
    if (archive.state() == JobState.PAUSED) {
      throw new MuroException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "archive job " + archive.id() + " is paused; resume or cancel it first");
    }
  }

  /** {@link BackupRun} refuses a snapshot during a restore that begins after this check. */
  private void checkNoRestore() {
    if (findUnfinishedJob(RESTORE_KIND, RESTORE_KIND).isPresent()) {
      throw createRestoreConflict();
    }
  }

  static MuroException createRestoreConflict() {
    return new MuroException(SqlState.OBJECT_IN_USE, "a backup cannot start during a restore");
  }

  /**
   * Restores the state at {@code time}, or the newest one if that is null. Returns the restored
   * time.
   */
  public Instant restoreBackup(
      BackupLocation location, @Nullable Instant time, Set<Bytes> fenceKeys) {
    BackupLocation source =
        node.secrets()
            .encryptSecrets(time == null ? location.withOption(NEWEST_TIME_OPTION, "") : location);
    RestoreJob.Request request =
        findUnfinishedJob(RESTORE_KIND, RESTORE_KIND)
            .filter(
                job ->
                    time == null && !job.payload().isEmpty() && job.state() != JobState.REVERTING)
            .map(job -> RestoreJob.Request.CODEC.decode(job.payload()))
            .filter(running -> isSameSource(running.location(), source))
            .orElseGet(() -> createRequest(source, time));
    jobs.awaitJob(startOwnJob(RESTORE_KIND, RestoreJob.Request.CODEC.encode(request), fenceKeys));
    // A node may still hold a lease on the empty catalog.
    Timers.sleepFor(node.environment(), CatalogLease.EXPIRY_DELAY);
    return Instant.EPOCH.plusNanos(request.timestamp());
  }

  /** Describes the placement constraints that the last restore has omitted or reduced. */
  public List<String> listRestoreWarnings() {
    return node.catalogs()
        .readFresh(SystemKeys.RESTORE_WARNINGS)
        .value()
        .map(value -> RestoredConstraints.Warnings.CODEC.decode(value).messages())
        .orElse(List.of());
  }

  private static boolean isSameSource(BackupLocation running, BackupLocation requested) {
    return running.equals(
        requested
            .findSourceClusterId()
            .or(running::findSourceClusterId)
            .map(requested::withSourceCluster)
            .orElse(requested));
  }

  private RestoreJob.Request createRequest(BackupLocation location, @Nullable Instant time) {
    try (BackupRepository repository = node.openRepository(location)) {
      BackupIndex index = repository.readIndex();
      RestorePoint point = RestorePoint.choosePoint(index, time);
      // A scheduled backup may have saved this cluster while it was waiting for its restore.
      if (time == null && point.getClusterId() == node.getClusterId()) {
        for (long clusterId : index.listClusterIds()) {
          if (clusterId != point.getClusterId()) {
            throw RestorePoint.createAmbiguityError(point.getClusterId(), clusterId);
          }
        }
      }
      return new RestoreJob.Request(
          location.withSourceCluster(point.getClusterId()), point.timestamp());
    }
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

  private JobRecord getJob(long jobId) {
    return jobs.findJob(jobId).orElseThrow();
  }

  /** Waits for the job of another call, whose error is not this one's. */
  private void awaitEnd(long jobId) {
    while (jobs.findJob(jobId).filter(job -> !job.state().isFinished()).isPresent()) {
      Timers.sleepFor(node.environment(), POLL_INTERVAL);
    }
  }

  private Optional<JobRecord> findUnfinishedJob(String kind, String name) {
    return jobs.listJobs().stream()
        .filter(
            job -> job.kind().equals(kind) && job.name().equals(name) && !job.state().isFinished())
        .findFirst();
  }
}
