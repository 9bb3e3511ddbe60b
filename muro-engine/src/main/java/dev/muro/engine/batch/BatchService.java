package dev.muro.engine.batch;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.JobFailures;
import dev.muro.catalog.Schemas;
import dev.muro.catalog.TablePlacement;
import dev.muro.catalog.access.SecuredObject;
import dev.muro.common.Bytes;
import dev.muro.common.Codec;
import dev.muro.common.Environment;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.engine.EngineServices;
import dev.muro.engine.statement.CompiledStatement;
import dev.muro.jobs.JobContext;
import dev.muro.jobs.JobError;
import dev.muro.jobs.JobFence;
import dev.muro.jobs.JobService;
import dev.muro.jobs.JobType;
import dev.muro.jobs.SpanPass;
import dev.muro.pgwire.engine.Cancellation;
import dev.muro.pgwire.engine.StatementContext;
import dev.muro.pgwire.settings.Settings;
import dev.muro.sql.SqlErrors;
import dev.muro.types.SearchPath;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Runs the jobs of {@code muro.run_batch}; see docs/guide/batches.md. Thread-safe. */
public final class BatchService implements JobType {
  private static final String KIND = "batch";
  private static final int MAX_NAME_LENGTH = 256;
  private static final Codec<ChunkWorker.Result> CHECKPOINT_CODEC =
      Codec.ofStored(ChunkWorker.Result.class);

  private final EngineServices services;
  private final JobService jobs;
  private final ChunkStore store;
  private final SpanPass<ChunkWorker.Request, ChunkWorker.Result> pass;

  private BatchService(
      Environment environment, EngineServices services, JobService jobs, Executor executor) {
    this.services = services;
    this.jobs = jobs;
    store = new ChunkStore(services.client().withoutSampling());
    pass =
        jobs.registerPass(
            KIND,
            Codec.of(ChunkWorker.Request.class),
            Codec.of(ChunkWorker.Result.class),
            new ChunkWorker(environment, services, jobs, store, executor));
  }

  /** Lets this node own batches and apply their chunks, on threads of {@code executor}. */
  public static BatchService start(
      Environment environment, EngineServices services, JobService jobs, Executor executor) {
    BatchService service = new BatchService(environment, services, jobs, executor);
    jobs.registerType(KIND, service);
    return service;
  }

  /** Starts, joins or resumes the batch of {@code request}, and blocks until its job has ended. */
  public void runBatch(BatchRequest request, StatementContext context) {
    if (request.name().isEmpty() || request.name().length() > MAX_NAME_LENGTH) {
      throw new MuroException(
          SqlState.INVALID_PARAMETER_VALUE,
          "argument name must have 1 to " + MAX_NAME_LENGTH + " characters");
    }
    checkNotRestoring();
    if (findMatchingRecord(request).filter(BatchRecord::isComplete).isPresent()) {
      context.reportNotice(
          SqlState.DUPLICATE_OBJECT.getCode(),
          "batch \"%s\" is already complete, skipping".formatted(request.name()));
      return;
    }
    checkNoShadowedTable(SearchPath.of(context.getEvaluationContext()).temporarySchema());
    long jobId =
        jobs.startJob(
            KIND, request.name(), BatchRequest.CODEC.encode(request), context.listFenceKeys());
    boolean runsOtherSql =
        jobs.findJob(jobId)
            .filter(job -> !job.state().isFinished())
            .filter(
                job ->
                    !BatchRequest.CODEC
                        .decode(job.payload())
                        .hasSameSql(request.query(), request.statement()))
            .isPresent();
    if (runsOtherSql) {
      throw createNameConflict(request);
    }
    jobs.awaitJob(jobId);
    // The job may have ended before its payload was compared.
    var _ = findMatchingRecord(request);
  }

  /**
   * Fails with 42710 if the name belongs to other SQL. An unfinished batch may get a corrected
   * statement.
   */
  private Optional<BatchRecord> findMatchingRecord(BatchRequest request) {
    Optional<BatchRecord> stored = BatchRecord.findRecord(store.client(), request.name());
    if (stored
        .filter(batch -> batch.chunks() != null)
        .filter(
            batch ->
                !request.hasSameSql(
                    batch.query(), batch.isComplete() ? batch.statement() : request.statement()))
        .isPresent()) {
      throw createNameConflict(request);
    }
    return stored;
  }

  /** A job has no temporary schema, so its statements and routines would take the other table. */
  private void checkNoShadowedTable(@Nullable String temporarySchema) {
    if (temporarySchema == null) {
      return;
    }
    Catalog catalog = services.catalogStore().getCache().getCatalog();
    for (SecuredObject member : Schemas.listMembers(catalog, temporarySchema)) {
      String name = Schemas.splitName(catalog, member.name()).name();
      if (Schemas.listNamesakes(catalog, name).stream().anyMatch(catalog::containsName)) {
        throw SqlErrors.createUnsupported(
            "a batch while the temporary relation " + name + " has the name of a permanent one");
      }
    }
  }

  /** A restore replaces the records and chunks of all batches. */
  private void checkNotRestoring() {
    if (isRestoring(fetchCatalog())) {
      throw new MuroException(SqlState.OBJECT_IN_USE, "a batch cannot run during a restore");
    }
  }

  private static boolean isRestoring(Catalog catalog) {
    return catalog.nextKeySpaceId() == Catalog.RESTORING_KEY_SPACE;
  }

  private Catalog fetchCatalog() {
    services.catalogStore().refreshCache();
    return services.catalogStore().getCache().getCatalog();
  }

  private static MuroException createNameConflict(BatchRequest request) {
    return new MuroException(
        SqlState.DUPLICATE_OBJECT,
        "batch \"%s\" already exists with another query or statement".formatted(request.name()));
  }

  @Override
  public void runJob(JobContext context) {
    BatchRequest request = BatchRequest.CODEC.decode(context.getJob().payload());
    checkNotRestoring();
    Optional<BatchRecord> stored = findMatchingRecord(request);
    BatchRecord batch =
        stored
            .filter(record -> record.chunks() != null)
            .orElseGet(() -> storeChunks(context, request, stored.orElse(null)));
    BatchRecord.Chunks chunks = requireNonNull(batch.chunks());
    Progress progress = new Progress(context, chunks.count());
    try {
      var _ =
          pass.processSpans(
              context,
              new ChunkWorker.Request(
                  batch.getChunkPrefix(),
                  request.statement(),
                  chunks.parameterTypes(),
                  request.settings()),
              List.of(chunks.anchors()),
              progress);
    } catch (MuroException e) {
      throw !JobError.isTransient(e) && usesConstrainedTable(request, batch)
          ? JobFailures.omitRowValues(e)
          : e;
    }
    // A former owner of an earlier release may have added to the abandoned generations.
    clearChunks(context, batch, batch.getChunkPrefix());
    new ChunkPlacer(services).dropAppliedChunks(context.getJob().getFence(), batch);
    saveRecord(context, batch.toComplete(request.statement()));
  }

  /** Throws the error of a statement that no longer binds, which quotes no row. */
  private boolean usesConstrainedTable(BatchRequest request, BatchRecord batch) {
    Settings settings = Settings.createDefaults(request.settings());
    CompiledStatement statement =
        BatchStatements.prepareStatement(
            services,
            request.statement(),
            ChunkTypes.resolveTypes(
                services, requireNonNull(batch.chunks()).parameterTypes(), settings),
            settings);
    return batch.hasOwnKeySpace() || ChunkPlacer.streamConstraints(statement).findAny().isPresent();
  }

  private BatchRecord storeChunks(
      JobContext context, BatchRequest request, @Nullable BatchRecord abandoned) {
    Settings settings = Settings.createDefaults(request.settings());
    // The catalog that the query is bound to must have the newest constraints.
    services.catalogStore().refreshCache();
    CompiledStatement query = BatchStatements.prepareQuery(services, request.query(), settings);
    var _ =
        BatchStatements.prepareStatement(
            services, request.statement(), ChunkWriter.listParameterTypes(query), settings);
    Optional<TablePlacement> constraint = ChunkPlacer.findConstraint(query);
    if (abandoned != null && (abandoned.hasOwnKeySpace() || constraint.isPresent())) {
      discardChunks(context, abandoned);
    }
    BatchRecord batch =
        new BatchRecord(
            BatchRecord.computeBatchId(request.name()),
            abandoned == null ? 0 : abandoned.generation() + 1,
            request.query(),
            request.statement(),
            null,
            false,
            constraint.isPresent());
    saveRecord(context, batch);
    JobFence fence = context.getJob().getFence();
    clearChunks(context, batch, batch.getChunkPrefix());
    if (constraint.isPresent()) {
      new ChunkPlacer(services)
          .placeChunks(fence, batch, constraint.get(), query.getSchema().catalog());
    }
    Cancellation cancellation = BackgroundSession.createCancellation(services.clock());
    context.addStopListener(cancellation::cancelPermanently);
    try {
      batch =
          batch.withChunks(
              new ChunkWriter(services, store, fence, query, batch.getChunkPrefix())
                  .storeChunks(
                      new BackgroundSession(
                          settings, services.clock(), new Object[0], cancellation)));
    } catch (MuroException e) {
      throw !JobError.isTransient(e) && constraint.isPresent() ? JobFailures.omitRowValues(e) : e;
    }
    saveRecord(context, batch);
    return batch;
  }

  private static void saveRecord(JobContext context, BatchRecord batch) {
    context.saveCheckpoint(
        Bytes.EMPTY, 0, transaction -> batch.writeRecord(transaction, context.getJob().name()));
  }

  /**
   * Deletes the chunks of a query that has not finished. Those of a finished one stay for the next
   * call.
   */
  @Override
  public void revertJob(JobContext context) {
    BatchRecord batch =
        BatchRecord.findRecord(store.client(), context.getJob().name()).orElse(null);
    if (batch != null && batch.chunks() == null) {
      discardChunks(context, batch);
    }
  }

  /** Removes the chunks of {@code batch}, none of which was applied, and their constraint. */
  private void discardChunks(JobContext context, BatchRecord batch) {
    clearChunks(context, batch, batch.getChunkPrefix().prefixEnd());
    services
        .catalogStore()
        .removeConstraints(
            List.of(Span.ofPrefix(batch.getBatchPrefix())),
            context.getJob().getFence()::guardTransaction);
  }

  /** Chunks that the disks cannot hold would be stored again and again. */
  @Override
  public boolean isRetryable(MuroException error) {
    return JobError.isTransientCode(error.getCode()) && error.getSqlState() != SqlState.DISK_FULL;
  }

  /** Removes the chunks of {@code batch} below {@code endKey}, unless a restore owns them. */
  private void clearChunks(JobContext context, BatchRecord batch, Bytes endKey) {
    Catalog catalog = fetchCatalog();
    if (!isRestoring(catalog)) {
      store.clearChunks(context, catalog.version(), new Span(batch.getBatchPrefix(), endKey));
    }
  }

  /** Saves only a count: a restarted pass finds the remaining chunks in the store. */
  private static final class Progress implements SpanPass.Observer<ChunkWorker.Result> {
    private final JobContext context;
    private final long totalCount;
    private long appliedCount;

    Progress(JobContext context, long totalCount) {
      this.context = context;
      this.totalCount = totalCount;
      appliedCount =
          context.findCheckpoint(CHECKPOINT_CODEC).map(ChunkWorker.Result::chunkCount).orElse(0L);
    }

    @Override
    public void addResult(ChunkWorker.Result result) {
      appliedCount += result.chunkCount();
    }

    @Override
    public void saveProgress(List<Span> remainingSpans) {
      context.saveCheckpoint(
          CHECKPOINT_CODEC.encode(new ChunkWorker.Result(appliedCount)),
          (double) appliedCount / Math.max(1, totalCount));
    }
  }
}
