package dev.muro.backup;

import dev.muro.backup.repository.BackupRepository;
import dev.muro.backup.repository.Manifest;
import dev.muro.backup.repository.SnapshotLock;
import dev.muro.common.Membership;
import dev.muro.jobs.JobRecord;
import java.util.List;

/** The lock and the manifest of the snapshots of job {@code jobId}. Methods block. */
record SnapshotWriter(BackupContext node, BackupRepository repository, long jobId) {
  SnapshotLock createLock(long timestamp) {
    return new SnapshotLock(node.getClusterId(), jobId, timestamp);
  }

  /** Also releases the locks that this cluster's earlier snapshots have left. */
  void acquireLock(long timestamp) {
    repository.acquireLock(createLock(timestamp));
    releaseLocks(timestamp);
  }

  /** A snapshot whose lock is gone may lack files. A recovered cluster has none of its locks. */
  boolean hasLock(long timestamp) {
    return repository.listLocks().contains(createLock(timestamp));
  }

  /** Writes the manifest of {@code checkpoint}, which has no remaining spans. */
  void completeSnapshot(BackupRun.Checkpoint checkpoint) {
    repository.writeManifest(
        new Manifest(
            node.getClusterId(),
            0,
            checkpoint.timestamp(),
            List.of(),
            checkpoint.fileLists(),
            new GroupPlacer(node).describeGroups(),
            node.mapSiteNames()));
    repository.releaseLock(createLock(checkpoint.timestamp()));
  }

  /** Releases the locks of finished jobs, and this job's below {@code endTimestamp}. */
  void releaseLocks(long endTimestamp) {
    List<SnapshotLock> locks = repository.listLocks();
    List<Long> unfinishedIds =
        node.jobs().listJobs().stream()
            .filter(job -> !job.state().isFinished())
            .map(JobRecord::id)
            .toList();
    Membership membership = node.catalogs().getTopology().getMembership();
    for (SnapshotLock lock : locks) {
      boolean isObsolete =
          lock.clusterId() == membership.clusterId()
              ? !unfinishedIds.contains(lock.jobId())
                  || (lock.jobId() == jobId && lock.timestamp() < endTimestamp)
              : lock.jobId() == jobId && membership.predecessorIds().contains(lock.clusterId());
      if (isObsolete) {
        repository.releaseLock(lock);
      }
    }
  }
}
