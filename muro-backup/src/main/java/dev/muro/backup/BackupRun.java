package dev.muro.backup;

import dev.muro.backup.repository.BackupLocation;
import dev.muro.backup.repository.BackupRepository;
import dev.muro.backup.repository.DataFile;
import dev.muro.backup.repository.Manifest;
import dev.muro.catalog.Catalog;
import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.BytesWriter;
import dev.muro.common.Codec;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.jobs.JobContext;
import dev.muro.jobs.JobError;
import dev.muro.jobs.JobState;
import dev.muro.jobs.StallPolicy;
import dev.muro.jobs.Timers;
import dev.muro.schema.store.StoredCatalog;
import dev.muro.schema.store.SystemKeys;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.SnapshotTooOldException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One attempt of a {@link BackupJob}. */
final class BackupRun {
  private static final Logger LOG = LoggerFactory.getLogger(BackupRun.class);
  private static final Duration ROUND_INTERVAL = Duration.ofSeconds(3);
  static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);
  private static final long SAME_HOLD = -1;

  /**
   * A job for which a client waits fails after this long without progress. An archive continues,
   * and from then on is subject to the {@link StallPolicy}.
   */
  static final Duration MAX_STALL = StallPolicy.MIN_RETENTION;

  /**
   * The progress of a job.
   *
   * @param timestamp that of the snapshot, and once that is complete, the end of the archived
   *     changes
   * @param remainingSpans what the snapshot lacks
   * @param fileLists the snapshot's files so far
   */
  record Checkpoint(
      long timestamp, boolean hasSnapshot, List<Span> remainingSpans, List<String> fileLists) {
    static final Codec<Checkpoint> CODEC = Codec.ofStored(Checkpoint.class);
  }

  private final BackupContext node;
  private final JobContext job;
  private final BackupRepository repository;
  private final ExportScheduler scheduler;
  private final BackupLocation location;
  private final boolean isContinuous;
  private final SnapshotWriter snapshots;
  private final ArchiveAudit audit;
  private Checkpoint checkpoint;
  private long progressNanos;
  private boolean hasCheckedHold;

  /** Whether the last archived time has turned out not to be restorable. */
  private boolean isChainBroken;

  /** The round of changes that is being exported, with its remaining spans. */
  private BackupTask.@Nullable Export round;

  private final List<DataFile> roundFiles = new ArrayList<>();

  /** Whether the round is a repetition, whose exports are no progress. */
  private boolean isRoundRepeated;

  BackupRun(
      BackupContext node,
      JobContext job,
      BackupRepository repository,
      ExportScheduler scheduler,
      BackupLocation location,
      boolean isContinuous) {
    this.node = node;
    this.job = job;
    this.repository = repository;
    this.scheduler = scheduler;
    this.location = location;
    this.isContinuous = isContinuous;
    snapshots = new SnapshotWriter(node, repository, job.getJob().id());
    audit = new ArchiveAudit(node, repository);
    progressNanos = node.getNowNanos();
    checkpoint = job.findCheckpoint(Checkpoint.CODEC).orElse(createStart(0));
  }

  private static Checkpoint createStart(long timestamp) {
    return new Checkpoint(timestamp, false, BackupContext.SPANS, List.of());
  }

  /** Retries by itself, so that the exporters keep their spans and the versions stay pinned. */
  void runToEnd() {
    while (isContinuous || !checkpoint.hasSnapshot()) {
      try (KvSnapshot _ = node.openSnapshot(checkpoint.timestamp())) {
        long pinnedTimestamp = checkpoint.timestamp();
        while (checkpoint.timestamp() == pinnedTimestamp
            && (isContinuous || !checkpoint.hasSnapshot())) {
          tryStep();
        }
      }
    }
  }

  private void tryStep() {
    try {
      runStep();
    } catch (ExportScheduler.VersionsCollectedException e) {
      LOG.error("backup job {}: {}", job.getJob().id(), e.getMessage());
      abandonCheckpoint();
    } catch (MuroException e) {
      if (!isRetryable(e)) {
        throw e;
      }
      if (e.getSqlState() == SqlState.DATA_CORRUPTED && !checkpoint.hasSnapshot()) {
        abandonCheckpoint();
      }
      Timers.sleepFor(node.environment(), RETRY_INTERVAL);
      trySaveError(e);
    }
    if (hasHadSnapshot()) {
      if (checkpoint.timestamp() != 0 && node.stalls().shouldReleaseData(progressNanos)) {
        LOG.error(
            "archive job {} is stalled, and gives up the changes since {} to free their space",
            job.getJob().id(),
            Instant.EPOCH.plusNanos(checkpoint.timestamp()));
        abandonCheckpoint();
      }
    } else if (node.getNowNanos() - progressNanos > MAX_STALL.toNanos()) {
      throw new MuroException(
          SqlState.IO_ERROR,
          "the backup to %s has made no progress for %d minutes"
              .formatted(location, MAX_STALL.toMinutes()));
    }
  }

  /** Unpins its versions. Each attempt to begin the next snapshot advances the hold. */
  private void abandonCheckpoint() {
    checkpoint = createStart(0);
    round = null;
    isRoundRepeated = false;
  }

  private boolean hasHadSnapshot() {
    return isContinuous && job.getJob().progress().fractionCompleted() == 1;
  }

  private void runStep() {
    if (!hasCheckedHold && checkpoint.timestamp() != 0) {
      // A long pause can end the hold, after which an export can miss a dropped table's rows.
      if (node.catalogs()
          .readFresh(SystemKeys.createHoldKey(job.getJob().id()))
          .value()
          .isEmpty()) {
        throw new ExportScheduler.VersionsCollectedException();
      }
      hasCheckedHold = true;
    }
    if (checkpoint.timestamp() == 0) {
      beginFreshSnapshot();
    } else if (!checkpoint.hasSnapshot()) {
      continueSnapshot();
    } else {
      try {
        continueRound();
      } catch (ArchiveAudit.BrokenChainException e) {
        round = null;
        isChainBroken = true;
        job.saveError(e);
        if (e.getSnapshotTimestamp() == 0) {
          beginFreshSnapshot();
        } else {
          // The versions and the hold of the checkpoint leave no further gap.
          beginSnapshot(Math.max(checkpoint.timestamp(), e.getSnapshotTimestamp()) + 1);
        }
      }
    }
  }

  /** A client waits for the first snapshot, and should learn of a wrong location. */
  private boolean isRetryable(MuroException error) {
    return hasHadSnapshot() || JobError.isTransient(error);
  }

  /** An outage of the system group must not end the attempt, which would unpin its versions. */
  private void trySaveError(MuroException error) {
    try {
      job.saveError(error);
    } catch (MuroException e) {
      if (!JobError.isTransient(e) || e.getSqlState() == SqlState.QUERY_CANCELED) {
        throw e;
      }
    }
  }

  /**
   * The hold precedes the timestamp, so no key space that the snapshot's catalog uses can be
   * cleared.
   */
  private void beginFreshSnapshot() {
    if (job.findCheckpoint(Checkpoint.CODEC).isEmpty() && !isLocationArchived()) {
      repository.createLocation();
    }
    saveCheckpoint(createStart(0), node.catalogs().getCache().getCatalog().version());
    beginSnapshot(node.findFreshTimestamp());
  }

  /** The location of a running archive exists, so its absence is an outage. */
  private boolean isLocationArchived() {
    return node.jobs().listJobs().stream()
        .filter(other -> other.kind().equals(BackupService.ARCHIVE_KIND))
        .filter(other -> other.state() == JobState.RUNNING || other.state() == JobState.PAUSED)
        .anyMatch(
            other ->
                !other.progress().checkpoint().isEmpty()
                    && BackupJob.PAYLOAD_CODEC.decode(other.payload()).isSameDirectory(location));
  }

  private void beginSnapshot(long timestamp) {
    Bytes catalog = readSystemKey(SystemKeys.CATALOG, timestamp);
    if (catalog != null
        && StoredCatalog.decode(catalog).catalog().nextKeySpaceId()
            == Catalog.RESTORING_KEY_SPACE) {
      throw BackupService.createRestoreConflict();
    }
    snapshots.acquireLock(timestamp);
    saveCheckpoint(createStart(timestamp), SAME_HOLD);
  }

  private void continueSnapshot() {
    Checkpoint complete = new Checkpoint(checkpoint.timestamp(), true, List.of(), List.of());
    if (!snapshots.hasLock(checkpoint.timestamp())) {
      if (repository.containsManifest(
          snapshots.createLock(checkpoint.timestamp()).getSnapshotName())) {
        saveCheckpoint(complete, SAME_HOLD);
      } else {
        LOG.warn("backup job {} has lost its lock, and takes a new snapshot", job.getJob().id());
        checkpoint = createStart(0);
      }
      return;
    }
    if (checkpoint.remainingSpans().isEmpty()) {
      snapshots.completeSnapshot(checkpoint);
      saveCheckpoint(complete, SAME_HOLD);
      return;
    }
    List<DataFile> files = new ArrayList<>();
    List<Span> remainingSpans =
        scheduler.exportStep(
            new BackupTask.Export(
                location, 0, checkpoint.timestamp(), isContinuous, checkpoint.remainingSpans()),
            files);
    if (!remainingSpans.equals(checkpoint.remainingSpans())) {
      saveCheckpoint(
          new Checkpoint(
              checkpoint.timestamp(),
              false,
              remainingSpans,
              Stream.concat(
                      checkpoint.fileLists().stream(), Stream.of(repository.writeFileList(files)))
                  .toList()),
          SAME_HOLD);
    }
  }

  private void continueRound() {
    BackupTask.Export current = round;
    if (current == null) {
      long startNanos = node.getNowNanos();
      audit.checkLastManifest(checkpoint.timestamp());
      audit.continuePass(checkpoint.timestamp());
      Timers.sleepFor(
          node.environment(),
          Duration.ofNanos(
              Math.max(0, ROUND_INTERVAL.toNanos() - (node.getNowNanos() - startNanos))));
      current =
          new BackupTask.Export(
              location,
              checkpoint.timestamp(),
              Math.max(checkpoint.timestamp() + 1, node.findFreshTimestamp()),
              true,
              BackupContext.SPANS);
      roundFiles.clear();
      round = current;
    }
    audit.checkLastManifest(checkpoint.timestamp());
    if (current.spans().isEmpty()) {
      completeRound(current);
      return;
    }
    round = current.withSpans(scheduler.exportStep(current, roundFiles));
    if (!isRoundRepeated && !round.equals(current)) {
      progressNanos = node.getNowNanos();
    }
  }

  private void completeRound(BackupTask.Export current) {
    // A later owner advances the hold, after which an export can miss a dropped table's changes.
    job.checkOwnership();
    Manifest manifest =
        new Manifest(
            node.getClusterId(),
            current.afterTimestamp(),
            current.timestamp(),
            roundFiles,
            List.of(),
            List.of(),
            node.mapSiteNames());
    try {
      repository.writeManifest(manifest);
    } catch (MuroException e) {
      // A node has written to another storage, or an expiry has passed this round.
      if (e.getSqlState() == SqlState.DATA_CORRUPTED) {
        round = null;
        isRoundRepeated = true;
      }
      throw e;
    }
    audit.appendManifest(manifest.getName());
    Bytes version = readSystemKey(SystemKeys.CATALOG_VERSION, current.timestamp());
    saveCheckpoint(
        new Checkpoint(current.timestamp(), true, List.of(), List.of()),
        version == null ? 0 : new BytesReader(version).readLong());
    round = null;
    isRoundRepeated = false;
  }

  private @Nullable Bytes readSystemKey(Bytes key, long timestamp) {
    try (KvSnapshot snapshot = node.openSnapshot(timestamp)) {
      return Futures.await(snapshot.read(List.of(new ReadRequest.Get(key)))).getFirst().getValue();
    } catch (SnapshotTooOldException _) {
      throw new ExportScheduler.VersionsCollectedException();
    }
  }

  /**
   * Also keeps the key spaces of {@code heldVersion} and later catalogs from being cleared, unless
   * that is {@link #SAME_HOLD}.
   */
  private void saveCheckpoint(Checkpoint next, long heldVersion) {
    job.saveCheckpoint(
        Checkpoint.CODEC.encode(next),
        1 - (double) countSegments(next.remainingSpans()) / countSegments(BackupContext.SPANS),
        transaction -> {
          if (heldVersion != SAME_HOLD) {
            transaction.put(
                SystemKeys.createHoldKey(job.getJob().id()),
                new BytesWriter().writeLong(heldVersion).toBytes());
          }
          if (isContinuous && next.hasSnapshot()) {
            transaction.put(RecoveryPoints.LAST_CHECKPOINT_KEY, Checkpoint.CODEC.encode(next));
          } else if (isChainBroken) {
            transaction.delete(RecoveryPoints.LAST_CHECKPOINT_KEY);
          }
        });
    isChainBroken = false;
    checkpoint = next;
    progressNanos = next.timestamp() == 0 ? progressNanos : node.getNowNanos();
  }

  private int countSegments(List<Span> spans) {
    return spans.stream()
        .mapToInt(span -> node.directory().getLayout().partitionSpan(span).size())
        .sum();
  }
}
