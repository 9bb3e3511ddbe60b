package dev.muro.schema.rewrite;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.LayoutChange;
import dev.muro.catalog.LayoutRewriter;
import dev.muro.catalog.RewriteInProgressException;
import dev.muro.catalog.RewriteJob;
import dev.muro.catalog.RewriteTarget;
import dev.muro.catalog.Rewrites;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.common.CancellationScope;
import dev.muro.common.Codec;
import dev.muro.common.Environment;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.common.SqlState;
import dev.muro.jobs.JobRecord;
import dev.muro.jobs.JobService;
import dev.muro.jobs.JobState;
import dev.muro.net.Rpc;
import dev.muro.net.Service;
import dev.muro.net.Transport;
import dev.muro.pgwire.engine.Cancellation;
import dev.muro.pgwire.engine.NodeShutdownException;
import dev.muro.replica.host.ReplicaManager;
import dev.muro.schema.RetiredRewrites;
import dev.muro.schema.lease.CatalogLease;
import dev.muro.schema.lease.OpenTransactions;
import dev.muro.schema.lease.RevocationLease;
import dev.muro.schema.rewrite.RewriteProtocol.CountTransactions;
import dev.muro.schema.store.CatalogStore;
import dev.muro.schema.store.DroppedSpanCollector;
import dev.muro.schema.store.DroppedSpanCollector.DroppedSpans;
import dev.muro.schema.store.StoredCatalog;
import dev.muro.schema.store.SystemKeys;
import dev.muro.schema.store.TemporaryObjects;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.sql.plan.BoundStatement.SchemaChange;
import dev.muro.txn.api.KvTransaction;
import dev.muro.types.EvaluationContext;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts, cancels and awaits the online rewrites, and serves those that other nodes drive.
 * Thread-safe.
 */
public final class RewriteService implements LayoutRewriter {
  /** The rows that a backfill transaction locks against writers, for about one commit. */
  public static final int DEFAULT_BATCH_ROWS = 4096;

  private static final Logger LOG = LoggerFactory.getLogger(RewriteService.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  private static final int POLLS_PER_REFRESH = 50;

  private final RewriteContext context;
  private final CatalogStore store;
  private final Executor executor;
  private final JobService jobs;
  private final RewriteJobType jobType;
  private final OpenTransactions openTransactions;

  /** The rewrite for which a session waits, by the session's signal. */
  private final Map<BooleanSupplier, Long> awaitedRewriteIds = new ConcurrentHashMap<>();

  /** The catalog version at the previous call of {@link #maintainRewrites}. */
  private volatile long previousMaintenanceVersion;

  /** Starts to answer other nodes. Drivers and batches block threads of {@code executor}. */
  public RewriteService(
      Environment environment,
      Transport transport,
      JobService jobs,
      CatalogStore store,
      OpenTransactions openTransactions,
      ReplicaManager replicas,
      Executor executor,
      int batchRows) {
    Rpc<RewriteProtocol.Request, RewriteProtocol.Response> rpc =
        new Rpc<>(
            environment,
            transport,
            Service.REWRITE,
            Codec.of(RewriteProtocol.Request.class),
            Codec.of(RewriteProtocol.Response.class));
    this.context =
        new RewriteContext(
            environment,
            transport,
            store.getClient(),
            store,
            replicas.getDirectory(),
            replicas.getAdmin(),
            rpc,
            new OutageRetention());
    this.store = store;
    this.executor = executor;
    this.jobs = jobs;
    jobType = new RewriteJobType(context, jobs, batchRows);
    jobs.registerType(RewriteJobType.KIND, jobType);
    this.openTransactions = openTransactions;
    rpc.serve((_, request) -> handleRequest(request));
  }

  @Override
  public CompletableFuture<Long> startRewrite(LayoutChange change, String reason) {
    return startRewrite(change, store.getCache().getCatalog(), reason);
  }

  /** As above, for a {@code change} that was chosen for the catalog {@code planned}. */
  public CompletableFuture<Long> startRewrite(LayoutChange change, Catalog planned, String reason) {
    PlannedChange plan = new PlannedChange(change, planned);
    return runBlocking(
        () ->
            startJob(
                    stored -> plan.applyTo(stored.catalog()),
                    () -> null,
                    EvaluationContext.EMPTY,
                    reason,
                    true,
                    Set.of())
                .orElseThrow(
                    () ->
                        new MuroException(
                            SqlState.INVALID_PARAMETER_VALUE,
                            "table \"" + change.tableName() + "\" already has this layout")));
  }

  @Override
  public List<RewriteJob> listRewrites() {
    return store.getCache().getCurrent().rewrites();
  }

  @Override
  public CompletableFuture<Boolean> cancelRewrite(long rewriteId) {
    return runBlocking(() -> cancelJob(rewriteId, "the rewrite was cancelled"));
  }

  /**
   * Releases the locks of fenced transactions. If this node leads the system group, also restarts
   * postponed rewrites, creates missing jobs and clears dropped data. Blocks.
   */
  public void maintainRewrites() {
    StoredCatalog cached = store.getCache().getCurrent();
    long previousVersion = previousMaintenanceVersion;
    previousMaintenanceVersion = cached.catalog().version();
    getOpenWriters().releaseOutdatedLocks(cached);
    if (!jobs.isScheduler()) {
      return;
    }
    for (RewriteJob job : cached.rewrites()) {
      if (job.isPostponed()) {
        // The statement that has postponed a job gets one interval to start its own.
        if (job.phaseVersion() <= previousVersion) {
          tryRestartJob(job);
        }
      } else if (!job.isFinished()) {
        jobType.createMissingJob(job);
        revertIfPaused(job.id());
      }
    }
    new DroppedSpanCollector(context).clearRecordedSpans();
  }

  /**
   * Commits {@code change}. If that begins a rewrite, starts its job and returns the identifier.
   */
  private Optional<Long> commitNewRewrite(
      UnaryOperator<StoredCatalog> change, EvaluationContext evaluation, Set<Bytes> fenceKeys) {
    AtomicReference<@Nullable JobRecord> inserted = new AtomicReference<>();
    store.changeCatalogAndKeys(
        (stored, transaction) -> {
          fenceKeys.forEach(transaction::requirePresent);
          StoredCatalog result = change.apply(stored);
          long version = result.catalog().version();
          RewriteJob begun =
              version > stored.catalog().version() ? result.findRewrite(version) : null;
          inserted.set(
              begun == null
                  ? null
                  : jobType.insertJob(transaction, begun, evaluation.encode(), Bytes.EMPTY));
          return result;
        });
    Optional<JobRecord> job = Optional.ofNullable(inserted.get());
    job.ifPresent(jobs::runInsertedJob);
    return job.map(JobRecord::id);
  }

  private void tryRestartJob(RewriteJob job) {
    try {
      var _ =
          commitNewRewrite(
              stored -> PostponedRewrites.restartJob(stored, job, context.environment().nodeId()),
              EvaluationContext.EMPTY,
              Set.of());
    } catch (RewriteInProgressException e) {
      LOG.debug("rewrite {} stays postponed: {}", job.id(), e.getMessage());
    }
  }

  public FencedVersions getFencedVersions() {
    return new FencedVersions(context);
  }

  /**
   * Fences {@code spans} with {@code version}, which {@code transaction} must commit at once. The
   * snapshots that are open at reachable nodes are spared. Blocks.
   */
  public void fenceBeforeCommit(List<Span> spans, long version, KvTransaction transaction) {
    // A fenced group serves no statement until the transaction ends, so none is fenced while
    // another would stall the change.
    Futures.await(context.client().checkWritable(spans, transaction));
    context.countTransactions(new RewriteProtocol.AnnounceFence(version, spans));
    Futures.await(context.client().fenceLaterTimestamps(spans, version));
  }

  /**
   * Leaves a fence of {@code version} in every group, for {@link RevocationLease}. It covers one
   * key of each, so it rejects hardly any request. Blocks. Fails with 57P03 unless every group can
   * commit.
   */
  public void fenceAllGroups(long version, KvTransaction transaction) {
    List<Span> fencedKeys = new ArrayList<>();
    while (true) {
      // This also brings the layout up to date.
      Futures.await(context.client().checkWritable(List.of(Span.USER), transaction));
      List<Span> missingKeys =
          context.directory().getLayout().getRoutes().stream()
              .map(route -> SpanSets.intersect(route.descriptor().spans(), List.of(Span.USER)))
              .filter(spans -> !spans.isEmpty() && SpanSets.intersect(spans, fencedKeys).isEmpty())
              .map(spans -> Span.ofKey(chooseFenceKey(spans)))
              .toList();
      if (missingKeys.isEmpty()) {
        return;
      }
      List<Span> keys = SpanSets.normalize(missingKeys);
      context.countTransactions(new RewriteProtocol.AnnounceFence(version, keys));
      Futures.await(context.client().fenceLaterTimestamps(keys, version));
      List<Span> allKeys = SpanSets.union(fencedKeys, keys);
      fencedKeys.clear();
      fencedKeys.addAll(allKeys);
    }
  }

  /** Returns a key of {@code spans}, if possible one after all rows of its key space. */
  private static Bytes chooseFenceKey(List<Span> spans) {
    for (Span span : spans) {
      Bytes key =
          StorageKeys.createKey(
              StorageKeys.getKeySpaceId(span.start()), StorageKeys.ALL_SUFFIXES.end());
      if (span.contains(key)) {
        return key;
      }
    }
    return spans.getFirst().start();
  }

  public OpenWriters getOpenWriters() {
    return new OpenWriters(context, openTransactions);
  }

  public DroppedColumnEraser createColumnEraser() {
    return new DroppedColumnEraser(context);
  }

  public long getMonotonicNanos() {
    return context.getNowNanos();
  }

  /** See {@link RewriteContext#haveDisksSpareSpace}. */
  public boolean haveDisksSpareSpace() {
    return context.haveDisksSpareSpace();
  }

  public AllowedSitePlacer createPlacer(Catalog catalog) {
    return new AllowedSitePlacer(context, catalog);
  }

  /**
   * Returns whether a reachable node has an open transaction that may use {@code spans}. Blocks.
   */
  public boolean hasOpenTransactions(List<Span> spans) {
    return context.countTransactions(new RewriteProtocol.CountUsers(spans)).stream()
        .anyMatch(counts -> counts.affectedCount() + counts.unrelatedCount() > 0);
  }

  /** Blocks until no node's {@link CatalogLease} covers an older catalog than this node's. */
  public void awaitPropagation() {
    CancellationScope.runUncancellable(
        () -> {
          long startNanos = context.getNowNanos();
          CountTransactions request =
              new CountTransactions(
                  0, store.getCache().getCatalog().version(), List.of(), List.of());
          if (context.countTransactions(request).size() < store.getNodeCount()) {
            context.sleepFor(
                Duration.ofNanos(
                    Math.max(
                        0,
                        startNanos + CatalogLease.EXPIRY_DELAY.toNanos() - context.getNowNanos())));
          }
        });
  }

  /** Starts to clear {@code dropped}, whose record is committed. */
  public void startClearing(DroppedSpans dropped) {
    executor.execute(
        () -> {
          try {
            new DroppedSpanCollector(context)
                .tryClearRecord(SystemKeys.createDroppedSpansKey(dropped.version()), dropped);
          } catch (MuroException e) {
            LOG.info(
                "the data dropped by version {} is cleared later: {}",
                dropped.version(),
                e.getMessage());
          }
        });
  }

  /**
   * Starts the job that leads to the catalog which {@code change} computes under the catalog's
   * lock. Blocks.
   *
   * @param statement gives the client's statement as the last call of {@code change} has bound it,
   *     or null
   * @param fenceKeys must exist when the job starts
   * @return its identifier, or empty if no table changes
   */
  public Optional<Long> startJob(
      Function<StoredCatalog, RewriteTarget> change,
      Supplier<@Nullable SchemaChange> statement,
      EvaluationContext evaluation,
      String reason,
      boolean isAutomatic,
      Set<Bytes> fenceKeys) {
    return commitNewRewrite(
        stored -> {
          RewriteTarget target = change.apply(stored);
          PostponedRewrites.checkNoConflict(stored, target.catalog(), statement.get());
          TemporaryObjects.checkSize(stored.catalog(), target.catalog());
          LayoutChange layoutChange =
              statement.get() instanceof BoundStatement.SetLayout set ? set.change() : null;
          List<TableDescriptor> changed =
              Rewrites.listChangedTables(stored.catalog(), target.catalog());
          if (changed.isEmpty()) {
            return PostponedRewrites.removeReplacedJob(stored, layoutChange);
          }
          RewriteRequest request =
              new RewriteRequest(
                  layoutChange == null ? changed.getFirst().name() : layoutChange.tableName(),
                  reason,
                  isAutomatic,
                  layoutChange);
          StoredCatalog result =
              RewriteSteps.beginJob(
                  stored, target, evaluation, request, context.environment().nodeId());
          long id = result.catalog().version();
          // A job that a lost majority would stall from its start is refused instead.
          store.checkWritable(Rewrites.listUsedSpans(result.catalog(), id));
          return result;
        },
        evaluation,
        fenceKeys);
  }

  /**
   * Blocks until the job, which this node has started, has finished, and throws its failure. If
   * {@code cancellation} is triggered, the job is undone unless that is too late.
   */
  public void awaitOwnJob(long rewriteId, Cancellation cancellation) {
    runAsWaiter(rewriteId, () -> pollOwnJob(rewriteId, cancellation));
  }

  /**
   * Passes the signal of each session that waits for a rewrite, with the catalog version of the
   * rewrite's phase.
   */
  public void visitWaiters(ObjLongConsumer<BooleanSupplier> visitor) {
    StoredCatalog stored = store.getCache().getCurrent();
    awaitedRewriteIds.forEach(
        (signal, rewriteId) -> {
          RewriteJob job = stored.findRewrite(rewriteId);
          if (job != null) {
            visitor.accept(signal, job.phaseVersion());
          }
        });
  }

  private void runAsWaiter(long rewriteId, Runnable wait) {
    Optional<BooleanSupplier> signal = Optional.ofNullable(context.client().findSessionSignal());
    signal.ifPresent(key -> awaitedRewriteIds.put(key, rewriteId));
    try {
      wait.run();
    } finally {
      signal.ifPresent(awaitedRewriteIds::remove);
    }
  }

  private void pollOwnJob(long rewriteId, Cancellation cancellation) {
    boolean isCancelled = false;
    try {
      for (int poll = 1; ; poll++) {
        StoredCatalog stored = store.getCache().getCurrent();
        RewriteJob running = stored.findRewrite(rewriteId);
        if (running == null || running.isFinished() || running.isPostponed()) {
          break;
        }
        if (!jobs.checkLocalExecution(rewriteId) && poll % POLLS_PER_REFRESH == 0) {
          // The job is paused or has another owner.
          store.refreshCache();
          store.checkWritable(Rewrites.listUsedSpans(stored.catalog(), rewriteId));
        }
        if (cancellation.getCause() instanceof NodeShutdownException shutdown) {
          throw shutdown;
        }
        if (cancellation.isCancelled() && !isCancelled) {
          isCancelled = true;
          if (cancelJob(rewriteId, "canceling statement due to user request")) {
            break;
          }
        }
        if (isCancelled && hasTakenEffect(rewriteId)) {
          return;
        }
        context.sleepFor(POLL_INTERVAL);
      }
    } catch (MuroException e) {
      throw new MuroException(
          SqlState.STATEMENT_COMPLETION_UNKNOWN,
          "rewrite %d continues in the background once it can: %s"
              .formatted(rewriteId, e.getMessage()),
          e);
    }
    RewriteJob job = store.getCache().getCurrent().findRewrite(rewriteId);
    if (job != null && job.failure() != null) {
      throw job.failure().toException();
    }
    if (job == null || !job.isFinished()) {
      throw new MuroException(
          SqlState.STATEMENT_COMPLETION_UNKNOWN,
          "the outcome of rewrite " + rewriteId + " is unknown; see muro.rewrites");
    }
  }

  /** Returns whether only the removal of the job's old form remains. */
  private boolean hasTakenEffect(long rewriteId) {
    RewriteJob job = store.getCache().getCurrent().findRewrite(rewriteId);
    return job != null
        && job.failure() == null
        && job.phase().compareTo(RewriteJob.Phase.RETIRED) >= 0;
  }

  /**
   * Blocks until a job that is in the way of a client's statement has ended. An automatic one is
   * cancelled. Fails with 57P03 if a lost majority stalls the job.
   *
   * @param statement the statement, if it is an online change, which may postpone the job
   */
  public void awaitConflictingJob(long rewriteId, @Nullable SchemaChange statement) {
    runAsWaiter(rewriteId, () -> pollConflictingJob(rewriteId, statement));
  }

  /** As above, for a statement that must follow the job. */
  public void awaitConflictingJob(long rewriteId) {
    awaitConflictingJob(rewriteId, null);
  }

  private void pollConflictingJob(long rewriteId, @Nullable SchemaChange statement) {
    for (int poll = 0; ; poll++) {
      if (poll % POLLS_PER_REFRESH == 0) {
        store.refreshCache();
      }
      StoredCatalog stored = store.getCache().getCurrent();
      RewriteJob job = stored.findRewrite(rewriteId);
      if (job == null
          || job.isFinished()
          || (job.isPostponed() && PostponedRewrites.canPrecede(statement, job))
          || (poll % POLLS_PER_REFRESH == 0
              && RetiredRewrites.canAbandon(stored.catalog(), job, statement))) {
        return;
      }
      if (poll % POLLS_PER_REFRESH == 0) {
        store.checkWritable(Rewrites.listUsedSpans(stored.catalog(), rewriteId));
      }
      if (poll == 0 && job.isAutomatic()) {
        cancelJob(rewriteId, "a schema change needed its table");
      } else if (PostponedRewrites.shouldPostpone(stored, rewriteId, statement)) {
        postponeJob(rewriteId, statement);
      }
      CancellationScope.checkCancellation();
      context.sleepFor(POLL_INTERVAL);
    }
  }

  private void postponeJob(long rewriteId, @Nullable SchemaChange statement) {
    try {
      store.changeCatalogAndKeys(
          (stored, transaction) ->
              PostponedRewrites.postponeJob(store, stored, transaction, rewriteId, statement));
    } catch (MuroException e) {
      throw CatalogStore.toNotApplied(e, "the catalog to postpone rewrite " + rewriteId);
    }
    revertIfPaused(rewriteId);
  }

  private boolean cancelJob(long rewriteId, String message) {
    boolean isUndone = jobType.recordCancellation(rewriteId, message);
    revertIfPaused(rewriteId);
    return isUndone;
  }

  /**
   * Cancels, in the background, the paused job of a rewrite that has a failure and so must be
   * undone.
   */
  private void revertIfPaused(long rewriteId) {
    RewriteJob rewrite = store.getCache().getCurrent().findRewrite(rewriteId);
    if (rewrite != null && rewrite.failure() != null) {
      Futures.logFailure(
          CompletableFuture.runAsync(
              () ->
                  jobs.findJob(rewriteId)
                      .filter(job -> job.state() == JobState.PAUSED)
                      .ifPresent(job -> jobs.cancelJob(job.id())),
              executor));
    }
  }

  private CompletableFuture<RewriteProtocol.Response> handleRequest(
      RewriteProtocol.Request request) {
    return switch (request) {
      case RewriteProtocol.AnnounceFence fence -> {
        store.recordFence(fence.version());
        yield context.includeBlocks(openTransactions.recordAnnouncement(fence), fence.spans());
      }
      case RewriteProtocol.CountUsers(List<Span> spans) ->
          runBlocking(
              () ->
                  openTransactions.countTransactions(
                      new CountTransactions(0, Long.MAX_VALUE, spans, List.of())));
      case RewriteProtocol.CountWriters count ->
          runBlocking(() -> openTransactions.countWriters(count));
      case RewriteProtocol.CountFullDisks _ ->
          runBlocking(
              () ->
                  new RewriteProtocol.TransactionCounts(
                      new OpenTransactions.Counts(hasSpareSpace() ? 0 : 1, 0), 0));
      case CountTransactions count ->
          runBlocking(
                  () -> {
                    store.awaitVersion(count.endVersion());
                    return openTransactions.countTransactions(count);
                  })
              .thenCompose(counts -> context.includeBlocks(counts, count.spans()));
    };
  }

  private boolean hasSpareSpace() {
    try {
      return context.environment().disk().hasSpareSpace();
    } catch (IOException _) {
      return false;
    }
  }

  private <T> CompletableFuture<T> runBlocking(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, executor);
  }
}
