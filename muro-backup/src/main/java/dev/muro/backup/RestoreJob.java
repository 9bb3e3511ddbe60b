package dev.muro.backup;

import dev.muro.backup.repository.BackupLocation;
import dev.muro.backup.repository.BackupRepository;
import dev.muro.backup.repository.DataFile;
import dev.muro.backup.repository.Manifest;
import dev.muro.backup.repository.ManifestName;
import dev.muro.backup.repository.RestoreChain;
import dev.muro.catalog.Catalog;
import dev.muro.catalog.DataRemoval;
import dev.muro.catalog.KeySpacePlacement;
import dev.muro.catalog.RewriteJob;
import dev.muro.catalog.RowRewrite;
import dev.muro.catalog.SchemaObject;
import dev.muro.catalog.SchemaObject.ClearedVersion;
import dev.muro.catalog.SequenceDescriptor;
import dev.muro.catalog.access.AccessControl;
import dev.muro.common.AddedField;
import dev.muro.common.Bytes;
import dev.muro.common.Codec;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.common.SqlState;
import dev.muro.jobs.JobContext;
import dev.muro.jobs.JobRecord;
import dev.muro.jobs.JobType;
import dev.muro.jobs.Timers;
import dev.muro.replica.Layout;
import dev.muro.schema.rewrite.RewriteSteps;
import dev.muro.schema.sequence.RestoredCounters;
import dev.muro.schema.store.StoredCatalog;
import dev.muro.schema.store.SystemKeys;
import dev.muro.storage.mvcc.KeyVersion;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Writes a snapshot and its changes into an empty cluster, and installs their catalog last, so that
 * clients see all or nothing. Each stage writes and clears with a schema version that only the
 * job's owner can obtain. The groups reject earlier versions from then on, so a delayed request of
 * an earlier stage or owner changes nothing.
 */
record RestoreJob(BackupContext node, TaskService tasks) implements JobType {
  /** The changes that are merged in memory, unless a single round has more. */
  private static final long WINDOW_BYTES = 32 << 20;

  private static final String BATCH_KIND = "batch";
  private static final int FILES_PER_NODE_AND_CHECKPOINT = 32;

  record Request(BackupLocation location, long timestamp) {
    static final Codec<Request> CODEC = Codec.ofStored(Request.class);
  }

  /**
   * The first {@code fileCount} files of {@code snapshot}, and all changes up to {@code timestamp},
   * are written to the cluster {@code clusterId}. A recovery changes that, and may lose the rows.
   * It is 0 in protocol version 8.
   */
  record Checkpoint(
      ManifestName snapshot, int fileCount, long timestamp, @AddedField long clusterId) {
    static final Codec<Checkpoint> CODEC = Codec.ofStored(Checkpoint.class);
  }

  @Override
  public void runJob(JobContext job) {
    Bytes failedCheckpoint = Bytes.EMPTY;
    long outageStartNanos = 0;
    while (true) {
      try {
        restoreBackup(job);
        return;
      } catch (MuroException e) {
        JobRecord.Progress progress = job.getJob().progress();
        if (!progress.checkpoint().equals(failedCheckpoint)) {
          failedCheckpoint = progress.checkpoint();
          outageStartNanos = node.getNowNanos();
        }
        // Before the first import, the location is more likely wrong than briefly unavailable.
        if (e.getSqlState() != SqlState.IO_ERROR
            || progress.fractionCompleted() == 0
            || node.getNowNanos() - outageStartNanos > BackupRun.MAX_STALL.toNanos()) {
          throw e;
        }
        job.saveError(e);
        Timers.sleepFor(node.environment(), BackupRun.RETRY_INTERVAL);
      }
    }
  }

  /**
   * A recovery can keep the catalog with which the job has ended, and lose that end. Clients may
   * have written since, so the job must change nothing.
   */
  private boolean hasEndedBeforeRecovery(JobContext job) {
    return job.findCheckpoint(Checkpoint.CODEC)
            .filter(saved -> saved.clusterId() != node.getClusterId())
            .isPresent()
        && !isClusterClaimed();
  }

  /** Returns whether the newest catalog has the mark of a running restore. */
  boolean isClusterClaimed() {
    return node.catalogs()
        .readFresh(SystemKeys.CATALOG)
        .value()
        .map(StoredCatalog::decode)
        .filter(stored -> stored.catalog().nextKeySpaceId() == Catalog.RESTORING_KEY_SPACE)
        .isPresent();
  }

  private void restoreBackup(JobContext job) {
    if (job.getJob().payload().isEmpty()) {
      throw new MuroException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "the restore began in the loss window of a recovery, and was undone; start it again");
    }
    if (hasEndedBeforeRecovery(job)) {
      throw new MuroException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "the restore ended in the loss window of a recovery; its tables may lack rows");
    }
    Request request = Request.CODEC.decode(job.getJob().payload());
    RestoredConstraints constraints;
    try (BackupRepository repository = node.openRepository(request.location())) {
      Optional<Checkpoint> saved = job.findCheckpoint(Checkpoint.CODEC);
      RestoreChain chain =
          RestoreChain.chooseChain(
              repository.listChains().stream()
                  .filter(
                      candidate ->
                          saved.stream()
                              .allMatch(start -> start.snapshot().equals(candidate.snapshot())))
                  .toList(),
              request.timestamp());
      Manifest snapshot = repository.readManifest(chain.snapshot());
      repository.checkPresent(snapshot);
      constraints =
          new RestoredConstraints(
              node.catalogs().getTopology(), repository, chain, request.timestamp());

      Checkpoint start = chooseStart(saved.orElseGet(() -> claimCluster(job, chain.snapshot())));
      if (start.fileCount() == 0 && start.timestamp() == start.snapshot().timestamp()) {
        // An emptied cluster still has its batches and the counters of its sequences. Without a
        // fence, a former owner's clearing could remove the rows that its successor has written.
        clearAllRows(job);
        job.saveCheckpoint(Checkpoint.CODEC.encode(start), 0, RestoreJob::deleteDatabaseKeys);
        new GroupPlacer(node)
            .createGroups(job, snapshot.groups(), constraints.listKeySpaceConstraints());
      }
      enforceConstraints(job, constraints.listKeySpaceConstraints());
      List<DataFile> files =
          ImportOrder.sortFiles(repository.listFiles(snapshot), snapshot.groups());
      List<Span> omittedSpans = constraints.listUncommittedSpans();
      importFiles(job, repository, request.location(), files, omittedSpans, start);

      List<DataFile> window = new ArrayList<>();
      long writtenTimestamp = start.timestamp();
      for (ManifestName change : chain.changes()) {
        if (change.timestamp() > writtenTimestamp && writtenTimestamp < request.timestamp()) {
          window.addAll(repository.readManifest(change).files());
          if (change.timestamp() >= request.timestamp()
              || window.stream().mapToLong(DataFile::byteCount).sum() >= WINDOW_BYTES) {
            long endTimestamp = Math.min(change.timestamp(), request.timestamp());
            VersionWriter writer = new VersionWriter(node.getClient(), beginStage(job));
            new ChangeReplayer(repository, omitSpans(writer, omittedSpans))
                .replayFiles(window, writtenTimestamp, endTimestamp);
            writer.awaitCommits();
            window.clear();
            writtenTimestamp = endTimestamp;
            job.saveCheckpoint(
                Checkpoint.CODEC.encode(
                    new Checkpoint(
                        start.snapshot(), files.size(), writtenTimestamp, start.clusterId())),
                0);
          }
        }
      }
    }
    installCatalog(job, constraints);
  }

  private Checkpoint createInitialCheckpoint(ManifestName snapshot) {
    return new Checkpoint(snapshot, 0, snapshot.timestamp(), node.getClusterId());
  }

  /** Returns {@code saved}, or an initial checkpoint if a recovery may have lost its rows. */
  private Checkpoint chooseStart(Checkpoint saved) {
    return saved.clusterId() == node.getClusterId()
        ? saved
        : createInitialCheckpoint(saved.snapshot());
  }

  /** The allocator keeps the rows at the sites of {@code placements} until the restore ends. */
  private void enforceConstraints(JobContext job, List<KeySpacePlacement> placements) {
    if (!placements.isEmpty()) {
      node.catalogs()
          .changeCatalogAndKeys(
              (stored, transaction) -> {
                job.getJob().getFence().guardTransaction(transaction);
                return stored.withCatalog(
                    KeySpacePlacement.addAll(stored.catalog(), placements).incrementVersion());
              });
      new GroupPlacer(node).moveToAllowedSites(job, placements);
    }
  }

  private Checkpoint claimCluster(JobContext job, ManifestName snapshot) {
    releaseAbandonedReservations(job);
    Checkpoint start = createInitialCheckpoint(snapshot);
    job.saveCheckpoint(
        Checkpoint.CODEC.encode(start),
        0,
        transaction -> {
          StoredCatalog stored = node.catalogs().lockCatalog(transaction);
          checkEmpty(stored.catalog());
          checkNoOtherJob(job, transaction);
          if (hasDroppedSpans(transaction, 0)) {
            throw new MuroException(
                SqlState.SERIALIZATION_FAILURE,
                "the restore waits until the dropped tables are cleared");
          }
          node.catalogs()
              .writeCatalog(
                  transaction,
                  stored.withCatalog(
                      stored
                          .catalog()
                          .raiseNextKeySpaceId(Catalog.RESTORING_KEY_SPACE)
                          .incrementVersion()));
        });
    return start;
  }

  /** The key spaces of a failed bulk load are cleared once the catalog has its next version. */
  private void releaseAbandonedReservations(JobContext job) {
    node.catalogs()
        .changeCatalogAndKeys(
            (stored, transaction) -> {
              job.getJob().getFence().guardTransaction(transaction);
              return hasDroppedSpans(transaction, stored.catalog().version() + 1)
                  ? stored.withCatalog(stored.catalog().incrementVersion())
                  : stored;
            });
  }

  private static boolean hasDroppedSpans(KvTransaction transaction, long minVersion) {
    Span records =
        new Span(SystemKeys.createDroppedSpansKey(minVersion), SystemKeys.DROPPED_SPANS.end());
    return !Futures.await(
            transaction.read(List.of(new ReadRequest.Scan(records, false, 1, Integer.MAX_VALUE))))
        .getFirst()
        .rows()
        .isEmpty();
  }

  private void checkEmpty(Catalog catalog) {
    if (!catalog.tables().isEmpty()
        || !catalog.views().isEmpty()
        || !catalog.objects().stream()
            .allMatch(
                object ->
                    object instanceof DataRemoval
                        || object instanceof ClearedVersion
                        || object instanceof KeySpacePlacement
                        || (object instanceof SchemaObject.Access(AccessControl access)
                            && access.isEmpty()))) {
      throw new MuroException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "a restore needs a cluster without tables, roles, grants and other objects");
    }
  }

  /**
   * An archive would not record the clearing after a failed restore, whose key spaces are used
   * again. A batch would work on the restored one of its name.
   */
  private void checkNoOtherJob(JobContext restore, KvTransaction transaction) {
    for (JobRecord job : node.jobs().listJobs(transaction)) {
      if (job.state().isFinished() || job.id() == restore.getJob().id()) {
        continue;
      }
      if (job.kind().equals(BackupService.ARCHIVE_KIND)) {
        throw new MuroException(
            SqlState.OBJECT_IN_USE,
            "a restore cannot start while the cluster archives its changes");
      }
      if (job.kind().equals(BATCH_KIND)) {
        throw new MuroException(
            SqlState.OBJECT_IN_USE,
            "a restore cannot start while batch job " + job.id() + " is unfinished");
      }
    }
  }

  /**
   * Fences all earlier stages, and returns the schema version of the next one. Fails with 40001
   * unless this node owns {@code job}.
   */
  private long beginStage(JobContext job) {
    long version =
        node.catalogs()
            .changeCatalogAndKeys(
                (stored, transaction) -> {
                  job.getJob().getFence().guardTransaction(transaction);
                  return stored.withCatalog(stored.catalog().incrementVersion());
                })
            .catalog()
            .version();
    List<Span> spans =
        new ArrayList<>(
            SpanSets.subtract(BackupContext.SPANS, List.of(Span.ofKey(SystemKeys.CATALOG))));
    spans.add(Span.ofKey(SystemKeys.RESTORED_CATALOG));
    Futures.await(node.getClient().fence(SpanSets.normalize(spans), version));
    return version;
  }

  private void clearAllRows(JobContext job) {
    long version = clearSpans(job, List.of(Span.USER));

    List<ClearedVersion> cleared = List.of(new ClearedVersion(version));
    node.catalogs()
        .changeCatalogAndKeys(
            (stored, transaction) -> {
              job.getJob().getFence().guardTransaction(transaction);
              return stored.withCatalog(
                  ClearedVersion.replaceIn(stored.catalog(), cleared).incrementVersion());
            });
  }

  /** Clears {@code spans} in a stage of their own, and returns the version of the next stage. */
  private long clearSpans(JobContext job, List<Span> spans) {
    Futures.await(node.getClient().clearSpans(spans, beginStage(job)));
    return beginStage(job);
  }

  /**
   * Sends each file to the leader of its keys. This node writes the files that overlap {@code
   * omittedSpans}, without those.
   */
  private void importFiles(
      JobContext job,
      BackupRepository repository,
      BackupLocation location,
      List<DataFile> files,
      List<Span> omittedSpans,
      Checkpoint start) {
    long version = beginStage(job);
    int batchSize = FILES_PER_NODE_AND_CHECKPOINT * node.catalogs().getNodeCount();
    for (int firstIndex = start.fileCount(); firstIndex < files.size(); firstIndex += batchSize) {
      int endIndex = Math.min(files.size(), firstIndex + batchSize);
      List<DataFile> wholeFiles = new ArrayList<>();
      for (DataFile file : files.subList(firstIndex, endIndex)) {
        List<Span> fileSpans = List.of(file.span());
        List<Span> writtenSpans = SpanSets.subtract(fileSpans, omittedSpans);
        if (writtenSpans.equals(fileSpans)) {
          wholeFiles.add(file);
        } else if (!writtenSpans.isEmpty()) {
          VersionWriter writer = new VersionWriter(node.getClient(), version);
          repository.readVersions(file, omitSpans(writer, omittedSpans));
          writer.awaitCommits();
        }
      }
      importBatch(location, wholeFiles, version);
      job.saveCheckpoint(
          Checkpoint.CODEC.encode(
              new Checkpoint(start.snapshot(), endIndex, start.timestamp(), start.clusterId())),
          endIndex / (files.size() + 1.0));
    }
  }

  private static Consumer<KeyVersion> omitSpans(VersionWriter writer, List<Span> omittedSpans) {
    return version -> {
      if (SpanSets.findContaining(omittedSpans, version.key()) == null) {
        writer.addVersion(version);
      }
    };
  }

  /** Overlaps the imports at each leader, so that it decodes one file while another commits. */
  private void importBatch(BackupLocation location, List<DataFile> files, long schemaVersion) {
    Layout layout = node.directory().getLayout();
    Map<NodeId, Queue<DataFile>> pendingFiles = new LinkedHashMap<>();
    for (DataFile file : files) {
      pendingFiles
          .computeIfAbsent(layout.locateKey(file.span().start()).leader(), _ -> new ArrayDeque<>())
          .add(file);
    }
    Map<NodeId, Queue<CompletableFuture<BackupTask.Result>>> calls = new LinkedHashMap<>();
    while (!pendingFiles.isEmpty()) {
      pendingFiles.forEach(
          (leader, leaderFiles) -> {
            var leaderCalls = calls.computeIfAbsent(leader, _ -> new ArrayDeque<>());
            if (leaderCalls.size() == TaskService.MAX_UNTRACKED_TASKS) {
              tasks.awaitResult(leader, leaderCalls.remove());
            }
            leaderCalls.add(
                tasks.sendTask(
                    leader, new BackupTask.Import(location, leaderFiles.remove(), schemaVersion)));
          });
      pendingFiles.values().removeIf(Queue::isEmpty);
    }
    calls.forEach(
        (leader, leaderCalls) -> leaderCalls.forEach(call -> tasks.awaitResult(leader, call)));
  }

  private void installCatalog(JobContext job, RestoredConstraints constraints) {
    StoredCatalog written =
        adaptCatalog(
            node.catalogs()
                .readFresh(SystemKeys.RESTORED_CATALOG)
                .value()
                .map(StoredCatalog::decode)
                .orElse(StoredCatalog.EMPTY));
    if (written.catalog().nextKeySpaceId() == Catalog.RESTORING_KEY_SPACE) {
      throw new MuroException(
          SqlState.DATA_CORRUPTED,
          "the snapshot was taken during a restore, and has no tables; name an earlier time");
    }
    // The archive has no record of the clearing of dropped key spaces.
    long stageVersion =
        clearSpans(
            job,
            SpanSets.subtract(
                List.of(new Span(Span.USER.start(), SequenceDescriptor.COUNTER_KEYS.start())),
                SpanSets.normalize(
                    written.catalog().tables().values().stream()
                        .flatMap(table -> table.listSpans().stream())
                        .toList())));
    StoredCatalog restored =
        written.withCatalog(
            constraints.translateCatalog(
                RestoredCounters.replaceCounters(
                    node.getClient(), written.catalog(), stageVersion)));
    var _ = beginStage(job);
    long timestamp = node.findFreshTimestamp();
    node.getClient().observeTimestamp(timestamp);
    node.catalogs()
        .changeCatalogAndKeys(
            (stored, transaction) -> {
              transaction.delete(SystemKeys.RESTORED_CATALOG);
              transaction.put(
                  SystemKeys.RESTORE_WARNINGS,
                  RestoredConstraints.Warnings.CODEC.encode(
                      constraints.describeChanges(written.catalog())));
              job.finishJob(transaction, null);
              long version = 1 + Math.max(stored.catalog().version(), restored.catalog().version());
              return new StoredCatalog(
                  replaceCatalog(
                          RowRewrite.recordForAll(restored.catalog(), timestamp), stored.catalog())
                      .withVersion(version),
                  timestamp,
                  restored.rewrites(),
                  restored.handledLosses());
            });
  }

  /**
   * Returns {@code replacement} with the clearing that {@code previous} records, and with new role
   * identifiers, since an open session of a dropped role must not become one of its roles.
   */
  private static Catalog replaceCatalog(Catalog replacement, Catalog previous) {
    return ClearedVersion.replaceIn(
        AccessControl.of(replacement)
            .renumberAbove(AccessControl.of(previous))
            .storeIn(replacement),
        previous.listObjects(ClearedVersion.class));
  }

  /** Undoes the rewrites that have not switched. */
  private static StoredCatalog adaptCatalog(StoredCatalog original) {
    StoredCatalog result = original;
    for (RewriteJob rewrite : original.rewrites()) {
      result = RewriteSteps.cancelJob(result, rewrite, RewriteJob.RESTORE);
    }
    return result;
  }

  /** Removes what was written, so that another restore can follow. */
  @Override
  public void revertJob(JobContext job) {
    // The mark without a checkpoint is that of a job which a recovery has lost.
    if (!isClusterClaimed()) {
      return;
    }
    clearAllRows(job);
    node.catalogs()
        .changeCatalogAndKeys(
            (stored, transaction) -> {
              deleteDatabaseKeys(transaction);
              job.finishJob(transaction, job.getJob().progress().error());
              return stored.withCatalog(
                  replaceCatalog(Catalog.EMPTY, stored.catalog())
                      .withVersion(stored.catalog().version() + 1));
            });
  }

  /** Deletes the system keys that a restore writes. */
  private static void deleteDatabaseKeys(KvTransaction transaction) {
    for (Span span :
        SpanSets.subtract(
            BackupContext.SPANS, List.of(Span.ofKey(SystemKeys.CATALOG), Span.USER))) {
      deleteKeys(transaction, span);
    }
    transaction.delete(SystemKeys.RESTORED_CATALOG);
  }

  private static void deleteKeys(KvTransaction transaction, Span span) {
    for (Span remainder = span; remainder != null; ) {
      ReadResult page =
          Futures.await(
                  transaction.readForUpdate(
                      List.of(new ReadRequest.Scan(remainder, false, 1024, 1 << 20))))
              .getFirst();
      page.rows().forEach(row -> transaction.delete(row.key()));
      remainder = page.resumeSpan();
    }
  }
}
