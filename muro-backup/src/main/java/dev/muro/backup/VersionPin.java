package dev.muro.backup;

import dev.muro.common.Bytes;
import dev.muro.common.MuroException;
import dev.muro.jobs.JobRecord;
import dev.muro.jobs.JobState;
import dev.muro.jobs.StallPolicy;
import dev.muro.schema.store.SystemKeys;
import dev.muro.txn.api.KvSnapshot;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the versions that the checkpoints of backup jobs need while no owner does: during a pause,
 * and during an outage of the system group in which the owner restarts.
 *
 * <p>The system group's leader, a job's owner and a node that has just started read the job
 * records, and go on doing so while a backup job is unfinished. If the last two cannot, they keep
 * all versions, for at most {@link BackupRun#MAX_STALL}. The {@link StallPolicy} ends the other
 * pins.
 */
final class VersionPin {
  private static final long OLDEST_TIMESTAMP = 1;

  private record Observation(Bytes checkpoint, long firstNanos, boolean isReleased) {}

  private final BackupContext node;
  private final AtomicBoolean hasUnknownJob = new AtomicBoolean(true);
  private Map<Long, Observation> observationsByJob = Map.of();
  private boolean needsJobs;
  private long lastReadNanos;
  private @Nullable KvSnapshot snapshot;

  VersionPin(BackupContext node) {
    this.node = node;
  }

  /** Makes this node pin for the job that it has begun to run. Thread-safe. */
  void noteExecution() {
    hasUnknownJob.set(true);
  }

  /** Must be called every few seconds, by one thread at a time. Blocks. */
  void refreshPin() {
    if (hasUnknownJob.getAndSet(false)) {
      needsJobs = true;
      lastReadNanos = node.getNowNanos();
      pinTimestamp(OLDEST_TIMESTAMP);
    }
    if (!needsJobs && !node.jobs().isScheduler()) {
      return;
    }
    try {
      pinCheckpoints(node.jobs().listJobs());
    } catch (MuroException _) {
      // The maintenance of jobs logs an outage of the system group.
      if (snapshot != null
          && (snapshot.getTimestamp() == OLDEST_TIMESTAMP
              ? node.getNowNanos() - lastReadNanos > BackupRun.MAX_STALL.toNanos()
              : node.stalls().shouldReleaseData(lastReadNanos))) {
        pinTimestamp(0);
      }
    }
  }

  private void pinCheckpoints(List<JobRecord> jobs) {
    lastReadNanos = node.getNowNanos();
    Map<Long, Observation> observations = new LinkedHashMap<>();
    for (JobRecord job : jobs) {
      if (BackupService.isBackupJob(job) && !job.state().isFinished()) {
        observations.put(job.id(), observeJob(job));
      }
    }
    observationsByJob = observations;
    needsJobs = !observations.isEmpty();
    pinTimestamp(
        observations.values().stream()
            .filter(each -> !each.checkpoint().isEmpty() && !each.isReleased())
            .map(each -> BackupRun.Checkpoint.CODEC.decode(each.checkpoint()).timestamp())
            .filter(timestamp -> timestamp > 0)
            .min(Comparator.naturalOrder())
            .orElse(0L));
  }

  private Observation observeJob(JobRecord job) {
    Bytes checkpoint = job.progress().checkpoint();
    Observation previous = observationsByJob.get(job.id());
    if (previous == null || !previous.checkpoint().equals(checkpoint)) {
      return new Observation(checkpoint, lastReadNanos, false);
    }
    if (previous.isReleased() || !node.stalls().shouldReleaseData(previous.firstNanos())) {
      return previous;
    }

    if (job.state() == JobState.PAUSED) {
      releaseHold(job);
    }
    return new Observation(checkpoint, previous.firstNanos(), true);
  }

  /** Lets the dropped tables be cleared, unless {@code paused} has been resumed. */
  private void releaseHold(JobRecord paused) {
    node.catalogs()
        .writeSystemKeys(
            transaction -> {
              if (node.jobs().listJobs(transaction).stream()
                  .anyMatch(job -> job.getFence().equals(paused.getFence()))) {
                transaction.delete(SystemKeys.createHoldKey(paused.id()));
              }
            });
  }

  /** Pins nothing for 0. A snapshot is announced only after some seconds, so an equal one stays. */
  private void pinTimestamp(long timestamp) {
    KvSnapshot previous = snapshot;
    if (previous == null || previous.getTimestamp() != timestamp) {
      snapshot = timestamp == 0 ? null : node.openSnapshot(timestamp);
      if (previous != null) {
        previous.close();
      }
    }
  }
}
