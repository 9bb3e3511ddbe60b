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
import dev.muro.jobs.SpanPass;
import dev.muro.jobs.Timers;
import dev.muro.pgwire.engine.RetryTransactionException;
import dev.muro.pgwire.engine.StatementResult;
import dev.muro.pgwire.engine.TransactionOptions;
import dev.muro.pgwire.settings.Settings;
import dev.muro.txn.api.KeyValue;
import dev.muro.txn.api.ReadResult;
import dev.muro.types.RowCodec;
import dev.muro.types.SqlType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Applies the chunks whose anchors this node leads. A chunk's transaction deletes the chunk, so no
 * repeated request, former leader or unknown commit can apply it twice. Thread-safe.
 */
final class ChunkWorker implements SpanPass.Worker<ChunkWorker.Request, ChunkWorker.Result> {
  private static final Duration STEP_DURATION = Duration.ofSeconds(2);
  private static final int MAX_STEP_CHUNKS = 128;
  private static final int MAX_PACER_COUNT = 64;

  /** One chunk executes while the others wait for their wide-area round trips. */
  private static final int MAX_CONCURRENT_CHUNKS = 16;

  /** Further attempts follow in a later step. */
  private static final int MAX_ATTEMPT_COUNT = 10;

  record Request(
      Bytes chunkPrefix,
      String statement,
      List<SqlType> parameterTypes,
      Map<String, String> settings) {}

  record Result(long chunkCount) {}

  private record PacerKey(Bytes chunkPrefix, GroupId group) {}

  private final Environment environment;
  private final EngineServices services;
  private final ChunkStore store;
  private final Executor executor;

  /** In the order of their last use. Guarded by this. */
  private final SequencedMap<PacerKey, ChunkPacer> pacers = new LinkedHashMap<>();

  ChunkWorker(
      Environment environment, EngineServices services, ChunkStore store, Executor executor) {
    this.environment = environment;
    this.services = services;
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
  public SpanPass.Step<Result> processPrefix(Request request, Span anchors) {
    Bytes prefix = request.chunkPrefix();
    ChunkPacer pacer = getPacer(prefix, anchors.start());
    // Twice what the present rate needs, since it may rise.
    int maxChunkCount =
        Math.clamp(2 * STEP_DURATION.toNanos() / pacer.getIntervalNanos(), 1, MAX_STEP_CHUNKS);
    ReadResult page =
        store.scanChunks(
            new Span(prefix.concat(anchors.start()), prefix.concat(anchors.end())), maxChunkCount);
    Bytes nextKey = page.resumeSpan() == null ? null : page.resumeSpan().start();
    int appliedCount = page.rows().isEmpty() ? 0 : applyFirstChunks(request, page.rows(), pacer);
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
  private int applyFirstChunks(Request request, List<KeyValue> chunks, ChunkPacer pacer) {
    Settings settings = Settings.createDefaults(request.settings());
    CompiledStatement statement =
        BatchStatements.prepareStatement(
            services, request.statement(), request.parameterTypes(), settings);
    long endNanos = services.clock().getMonotonicNanos() + STEP_DURATION.toNanos();
    List<CompletableFuture<Void>> runs = new ArrayList<>();
    try {
      for (KeyValue chunk : chunks) {
        if (!runs.isEmpty()) {
          Timers.sleepFor(environment, Duration.ofNanos(pacer.getIntervalNanos()));
        }
        runs.add(
            CompletableFuture.runAsync(
                () -> applyChunk(statement, settings, chunk.key(), pacer), executor));
        if (runs.size() >= MAX_CONCURRENT_CHUNKS) {
          Futures.await(runs.get(runs.size() - MAX_CONCURRENT_CHUNKS));
        }
        if (services.clock().getMonotonicNanos() > endNanos) {
          break;
        }
      }
      runs.forEach(Futures::await);
    } finally {
      runs.forEach(run -> Futures.await(run.handle((_, _) -> true)));
    }
    return runs.size();
  }

  private void applyChunk(
      CompiledStatement statement, Settings settings, Bytes key, ChunkPacer pacer) {
    ReadWriteTransaction transaction = null;
    for (int attemptCount = 1; ; attemptCount++) {
      transaction =
          new ReadWriteTransaction(
              services,
              new TransactionOptions(
                  false, false, true, attemptCount == 1, Duration.ZERO, transaction));
      try {
        executeChunk(transaction, statement, settings, key);
        long startNanos = services.clock().getMonotonicNanos();
        transaction.commit();
        pacer.recordCommit(startNanos, services.clock().getMonotonicNanos());
        return;
      } catch (MuroException e) {
        if (e.getSqlState() == SqlState.LOCK_NOT_AVAILABLE) {
          throw new RetryTransactionException("a chunk waits for a lock");
        }
        // A deferred check may have failed before the statement did.
        boolean isRetryable =
            e.getSqlState().getCode().startsWith("40") || transaction.hasDeferredChecks();
        if (!isRetryable || attemptCount == MAX_ATTEMPT_COUNT) {
          throw e;
        }
      }
    }
  }

  private void executeChunk(
      ReadWriteTransaction transaction, CompiledStatement statement, Settings settings, Bytes key) {
    try {
      Bytes chunk =
          transaction.removeValue(
              statement, new BackgroundSession(settings, services.clock(), new Object[0]), key);
      if (chunk != null) {
        try (StatementResult result =
            transaction.execute(
                statement,
                new BackgroundSession(settings, services.clock(), RowCodec.decode(chunk)))) {
          // A query's functions write as its rows are fetched.
          for (var row = result.fetchRow(); row != null; row = result.fetchRow()) {
            CancellationScope.checkCancellation();
          }
        }
      }
    } catch (RuntimeException e) {
      transaction.rollback();
      throw e;
    }
  }
}
