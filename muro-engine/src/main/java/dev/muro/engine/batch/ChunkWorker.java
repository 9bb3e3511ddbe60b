package dev.muro.engine.batch;

import dev.muro.common.Bytes;
import dev.muro.common.CancellationScope;
import dev.muro.common.Environment;
import dev.muro.common.Futures;
import dev.muro.common.GroupId;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.engine.EngineServices;
import dev.muro.engine.statement.CompiledStatement;
import dev.muro.engine.transaction.ReadWriteTransaction;
import dev.muro.jobs.JobFence;
import dev.muro.jobs.JobService;
import dev.muro.jobs.SpanPass;
import dev.muro.jobs.Timers;
import dev.muro.pgwire.engine.Cancellation;
import dev.muro.pgwire.engine.RetryTransactionException;
import dev.muro.pgwire.engine.StatementResult;
import dev.muro.pgwire.engine.TransactionOptions;
import dev.muro.pgwire.session.FailureKind;
import dev.muro.pgwire.settings.Settings;
import dev.muro.txn.api.KeyValue;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import dev.muro.types.SqlType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Applies the chunks whose anchors this node leads. A chunk's transaction deletes the chunk, so no
 * repeated request, former leader or unknown commit can apply it twice. It also requires the job's
 * fence, so none commits after a pause or a cancellation. Thread-safe.
 */
final class ChunkWorker implements SpanPass.Worker<ChunkWorker.Request, ChunkWorker.Result> {
  private static final Duration STEP_DURATION = Duration.ofSeconds(2);
  private static final Duration FENCE_POLL_INTERVAL = Duration.ofMillis(500);
  private static final int MAX_STEP_CHUNKS = 128;
  private static final int MAX_PACER_COUNT = 64;

  /** One chunk executes while the others wait for their wide-area round trips. */
  private static final int MAX_CONCURRENT_CHUNKS = 16;

  /** Further attempts follow in a later step, and share nothing with these. */
  private static final int MAX_ATTEMPT_COUNT = 10;

  record Request(
      Bytes chunkPrefix,
      String statement,
      List<SqlType> parameterTypes,
      Map<String, String> settings) {}

  record Result(long chunkCount) {}

  private record PacerKey(Bytes chunkPrefix, GroupId group) {}

  /** The application of one chunk, which {@code cancellation} stops. */
  private record ChunkRun(CompletableFuture<Void> completion, Cancellation cancellation) {}

  /** What the chunks of one step share. */
  private record StepInput(
      JobFence fence,
      List<SqlType> storedTypes,
      List<SqlType> parameterTypes,
      CompiledStatement statement,
      Settings settings,
      ChunkPacer pacer) {}

  private final Environment environment;
  private final EngineServices services;
  private final JobService jobs;
  private final ChunkStore store;
  private final Executor executor;

  /** In the order of their last use. Guarded by this. */
  private final SequencedMap<PacerKey, ChunkPacer> pacers = new LinkedHashMap<>();

  ChunkWorker(
      Environment environment,
      EngineServices services,
      JobService jobs,
      ChunkStore store,
      Executor executor) {
    this.environment = environment;
    this.services = services;
    this.jobs = jobs;
    this.store = store;
    this.executor = executor;
  }

  private synchronized ChunkPacer getPacer(Bytes chunkPrefix, Bytes anchor) {
    PacerKey key =
        new PacerKey(chunkPrefix, services.directory().getLayout().locateKey(anchor).getGroupId());
    ChunkPacer pacer = pacers.getOrDefault(key, new ChunkPacer());
    pacers.putLast(key, pacer);
    if (pacers.size() > MAX_PACER_COUNT) {
      pacers.pollFirstEntry();
    }
    return pacer;
  }

  @Override
  public SpanPass.Step<Result> processPrefix(long jobId, Request request, Span anchors) {
    Bytes prefix = request.chunkPrefix();
    ChunkPacer pacer = getPacer(prefix, anchors.start());
    // Twice what the present rate needs, since it may rise.
    int maxChunkCount =
        Math.clamp(2 * STEP_DURATION.toNanos() / pacer.getIntervalNanos(), 1, MAX_STEP_CHUNKS);
    ReadResult page =
        store.scanChunks(
            new Span(prefix.concat(anchors.start()), prefix.concat(anchors.end())), maxChunkCount);
    Bytes nextKey = page.resumeSpan() == null ? null : page.resumeSpan().start();
    int appliedCount =
        page.rows().isEmpty() ? 0 : applyFirstChunks(jobId, request, page.rows(), pacer);
    if (appliedCount < page.rows().size()) {
      nextKey = page.rows().get(appliedCount).key();
    }
    return new SpanPass.Step<>(
        nextKey == null
            ? null
            : new Span(nextKey.slice(prefix.length(), nextKey.length()), anchors.end()),
        new Result(appliedCount));
  }

  /**
   * Returns how many of {@code chunks} it has applied. No chunk is running when it returns or
   * throws.
   */
  private int applyFirstChunks(
      long jobId, Request request, List<KeyValue> chunks, ChunkPacer pacer) {
    JobFence fence = jobs.getRunningFence(jobId);
    Settings settings = Settings.createDefaults(request.settings());
    List<SqlType> types = ChunkTypes.resolveTypes(services, request.parameterTypes(), settings);
    CompiledStatement statement =
        BatchStatements.prepareStatement(services, request.statement(), types, settings);
    StepInput step =
        new StepInput(fence, request.parameterTypes(), types, statement, settings, pacer);
    long endNanos = services.clock().getMonotonicNanos() + STEP_DURATION.toNanos();
    List<ChunkRun> runs = new ArrayList<>();
    try {
      for (KeyValue chunk : chunks) {
        if (!runs.isEmpty()) {
          Timers.sleepFor(environment, Duration.ofNanos(pacer.getIntervalNanos()));
        }
        Cancellation cancellation = BackgroundSession.createCancellation(services.clock());
        runs.add(
            new ChunkRun(
                CompletableFuture.runAsync(
                    () -> applyChunk(step, chunk.key(), cancellation), executor),
                cancellation));
        if (runs.size() >= MAX_CONCURRENT_CHUNKS) {
          awaitRun(runs.get(runs.size() - MAX_CONCURRENT_CHUNKS), fence, runs);
        }
        if (services.clock().getMonotonicNanos() > endNanos) {
          break;
        }
      }
      runs.forEach(run -> awaitRun(run, fence, runs));
    } finally {
      runs.forEach(run -> awaitEnd(run, fence, runs));
    }
    return runs.size();
  }

  private void awaitRun(ChunkRun run, JobFence fence, List<ChunkRun> stepRuns) {
    awaitEnd(run, fence, stepRuns);
    Futures.await(run.completion());
  }

  /** Waits until {@code run} has ended. Cancels {@code stepRuns} if they can no longer commit. */
  private void awaitEnd(ChunkRun run, JobFence fence, List<ChunkRun> stepRuns) {
    CompletableFuture<Boolean> end = run.completion().handle((_, _) -> true);
    while (!end.isDone() && !Timers.awaitSuccess(environment, end, FENCE_POLL_INTERVAL)) {
      try {
        jobs.checkFence(fence);
      } catch (MuroException e) {
        stepRuns.forEach(other -> other.cancellation().cancelPermanently(e));
      }
    }
  }

  private void applyChunk(StepInput step, Bytes key, Cancellation cancellation) {
    ReadWriteTransaction transaction = null;
    for (int attemptCount = 1; ; attemptCount++) {
      transaction =
          new ReadWriteTransaction(
              services,
              new TransactionOptions(
                  false, false, true, attemptCount == 1, Duration.ZERO, transaction));
      try {
        executeChunk(transaction, step, key, cancellation);
        long startNanos = services.clock().getMonotonicNanos();
        transaction.commit();
        step.pacer().recordCommit(startNanos, services.clock().getMonotonicNanos());
        return;
      } catch (MuroException e) {
        if (e.getSqlState() == SqlState.LOCK_NOT_AVAILABLE) {
          throw new RetryTransactionException("a chunk waits for a lock");
        }
        if (attemptCount == MAX_ATTEMPT_COUNT
            || !FailureKind.of(e).permitsReplay(transaction.hasDeferredChecks())) {
          throw e;
        }
        if (e instanceof RetryTransactionException) {
          // The failed condition may be the fence.
          jobs.checkFence(step.fence());
        }
      }
    }
  }

  /** Does everything but the commit, which is not cancelled. */
  private void executeChunk(
      ReadWriteTransaction transaction, StepInput step, Bytes key, Cancellation cancellation) {
    Function<@Nullable Object[], BackgroundSession> sessions =
        parameters ->
            new BackgroundSession(step.settings(), services.clock(), parameters, cancellation);
    try {
      cancellation
          .getScope()
          .runCancellable(
              () -> {
                Bytes chunk =
                    transaction.accessKeys(
                        step.statement(),
                        sessions.apply(new Object[0]),
                        keys -> removeChunk(keys, key));
                checkTypesUnchanged(step);
                if (chunk != null) {
                  fetchAllRows(
                      transaction.execute(
                          step.statement(),
                          sessions.apply(ChunkTypes.decodeChunk(chunk, step.parameterTypes()))));
                }
                transaction.runDeferredTriggers();
                transaction.requireFenceKeys(Set.of(step.fence().createKey()));
              });
    } catch (RuntimeException e) {
      try {
        if (e instanceof MuroException error && FailureKind.of(error) == FailureKind.DATA) {
          // An error that results from inconsistent reads must not fail the job.
          cancellation.getScope().runCancellable(transaction::confirmReads);
        }
      } finally {
        transaction.rollback();
      }
      throw e;
    }
  }

  private static @Nullable Bytes removeChunk(KvTransaction transaction, Bytes key) {
    Bytes chunk =
        Futures.await(transaction.readForUpdate(List.of(new ReadRequest.Get(key))))
            .getFirst()
            .getValue();
    transaction.delete(key);
    return chunk;
  }

  /** The transaction may have bound the statement to a later catalog than the step has. */
  private void checkTypesUnchanged(StepInput step) {
    if (!ChunkTypes.resolveTypes(services, step.storedTypes(), step.settings())
        .equals(step.parameterTypes())) {
      throw new MuroException(SqlState.QUERY_CANCELED, "a type has changed during the step");
    }
  }

  /** A query's functions write as its rows are fetched. */
  private static void fetchAllRows(StatementResult result) {
    try (result) {
      while (result.fetchRow() != null) {
        CancellationScope.checkCancellation();
      }
    }
  }
}
