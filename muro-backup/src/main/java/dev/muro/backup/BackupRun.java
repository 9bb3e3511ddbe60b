package dev.muro.backup;

import dev.muro.backup.repository.BackupLocation;
import dev.muro.backup.repository.BackupRepository;
import dev.muro.backup.repository.DataFile;
import dev.muro.backup.repository.Manifest;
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
import dev.muro.jobs.Timers;
import dev.muro.schema.store.SystemKeys;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.ReadRequest;
import java.time.Duration;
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
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

  /** A stalled archive holds back version collection, so it fails after this long. */
  private static final Duration MAX_STALL = Duration.ofMinutes(15);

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
  private Checkpoint checkpoint;
  private long progressNanos;

  /** The round of changes that is being exported, with its remaining spans. */
  private BackupTask.@Nullable Export round;

  private final List<DataFile> roundFiles = new ArrayList<>();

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
      if (checkpoint.timestamp() == 0) {
        beginSnapshot();
      } else if (checkpoint.hasSnapshot()) {
        continueRound();
      } else {
        continueSnapshot();
      }
    } catch (ExportScheduler.VersionsCollectedException e) {
      LOG.error("backup job {}: {}", job.getJob().id(), e.getMessage());
      checkpoint = createStart(0);
      round = null;
    } catch (MuroException e) {
      // A client waits for the snapshot, and should learn of a wrong location.
      if (!JobError.isTransient(e)
          && !(checkpoint.hasSnapshot() && e.getSqlState() == SqlState.IO_ERROR)) {
        throw e;
      }
      Timers.sleepFor(node.environment(), RETRY_INTERVAL);
      trySaveError(e);
    }
    if (node.getNowNanos() - progressNanos > MAX_STALL.toNanos()) {
      throw new MuroException(
          SqlState.IO_ERROR,
          "the backup to %s has made no progress for %d minutes"
              .formatted(location, MAX_STALL.toMinutes()));
    }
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
  private void beginSnapshot() {
    repository.acquireLock(BackupJob.formatLockName(node, job));
    saveCheckpoint(checkpoint, node.catalogs().getCache().getCatalog().version());
    saveCheckpoint(createStart(node.findFreshTimestamp()), 0);
  }

  private void continueSnapshot() {
    if (checkpoint.remainingSpans().isEmpty()) {
      repository.writeManifest(
          new Manifest(
              node.getClusterId(),
              0,
              checkpoint.timestamp(),
              List.of(),
              checkpoint.fileLists(),
              new GroupPlacer(node).describeGroups()));
      repository.releaseLock(BackupJob.formatLockName(node, job));
      saveCheckpoint(new Checkpoint(checkpoint.timestamp(), true, List.of(), List.of()), 0);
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
          0);
    }
  }

  private void continueRound() {
    BackupTask.Export current = round;
    if (current == null) {
      Timers.sleepFor(node.environment(), ROUND_INTERVAL);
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
    if (!current.spans().isEmpty()) {
      round = current.withSpans(scheduler.exportStep(current, roundFiles));
      return;
    }
    repository.writeManifest(
        new Manifest(
            node.getClusterId(),
            current.afterTimestamp(),
            current.timestamp(),
            roundFiles,
            List.of(),
            List.of()));
    saveCheckpoint(
        new Checkpoint(current.timestamp(), true, List.of(), List.of()),
        readCatalogVersion(current.timestamp()));
    round = null;
  }

  private long readCatalogVersion(long timestamp) {
    try (KvSnapshot snapshot = node.openSnapshot(timestamp)) {
      Bytes version =
          Futures.await(snapshot.read(List.of(new ReadRequest.Get(SystemKeys.CATALOG_VERSION))))
              .getFirst()
              .getValue();
      return version == null ? 0 : new BytesReader(version).readLong();
    }
  }

  /**
   * Also keeps the key spaces of {@code heldVersion} and later catalogs from being cleared, unless
   * that is 0.
   */
  private void saveCheckpoint(Checkpoint next, long heldVersion) {
    job.saveCheckpoint(
        Checkpoint.CODEC.encode(next),
        1 - (double) countSegments(next.remainingSpans()) / countSegments(BackupContext.SPANS),
        transaction -> {
          if (heldVersion > 0) {
            transaction.put(
                SystemKeys.createHoldKey(job.getJob().id()),
                new BytesWriter().writeLong(heldVersion).toBytes());
          }
        });
    checkpoint = next;
    progressNanos = next.timestamp() == 0 ? progressNanos : node.getNowNanos();
  }

  private int countSegments(List<Span> spans) {
    return spans.stream()
        .mapToInt(span -> node.directory().getLayout().partitionSpan(span).size())
        .sum();
  }
}
