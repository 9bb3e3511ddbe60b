package dev.muro.planner.shipping;

import dev.muro.catalog.Catalog;
import dev.muro.common.Bytes;
import dev.muro.common.BytesWriter;
import dev.muro.common.CancellationScope;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.exec.distributed.NodeServices;
import dev.muro.exec.operator.Operator;
import dev.muro.exec.operator.OperatorFactory;
import dev.muro.exec.operator.PlanCompiler;
import dev.muro.exec.operator.RowBatch;
import dev.muro.exec.operator.TaskContext;
import dev.muro.exec.operator.TaskHost;
import dev.muro.exec.operator.memory.MemoryAccount;
import dev.muro.exec.operator.memory.MemoryPool;
import dev.muro.exec.program.ReadProgram;
import dev.muro.table.hint.KeyHints;
import dev.muro.table.read.TableReader;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.RoundReader;
import dev.muro.txn.api.SnapshotRestartException;
import dev.muro.types.EvaluationContext;
import dev.muro.types.RowCodec;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the reads that other gateways ship to this node, at once or else each on a thread and an
 * adaptive snapshot of its own. The result is right on any node, so a stale route costs only time.
 * Thread-safe.
 */
public final class ShippedReadServer {
  private record CompiledPlan(
      OperatorFactory root, @Nullable ReadProgram program, Catalog catalog) {}

  private static final Logger LOG = LoggerFactory.getLogger(ShippedReadServer.class);
  private static final int MAX_CACHED_PLAN_COUNT = 256;
  private static final int MAX_RUNNING_COUNT = 1024;

  /** A larger response would delay other foreground messages. */
  private static final int MAX_RESULT_BYTES = 256 * 1024;

  private final NodeServices node;

  /** Does not sample, because the allocator must see these reads at the site of their gateway. */
  private final KvClient client;

  private final MemoryPool memoryPool;
  private final Executor executor;
  private final LongSupplier monotonicClock;
  private final Semaphore runningPermits = new Semaphore(MAX_RUNNING_COUNT);

  /** By digest, the least recently used first. Guarded by itself. */
  private final LinkedHashMap<Bytes, CompiledPlan> plans = new LinkedHashMap<>(16, 0.75f, true);

  /** Creates a server whose queries block threads of {@code executor}. */
  public ShippedReadServer(
      NodeServices node, MemoryPool memoryPool, Executor executor, LongSupplier monotonicClock) {
    this.executor = executor;
    this.monotonicClock = monotonicClock;
    this.node = node;
    this.client = node.kvClient().withoutSampling();
    this.memoryPool = memoryPool;
  }

  /** Starts {@code request} without blocking. */
  public CompletableFuture<ShippedReadResponse> handleRequest(ShippedRead request) {
    ShippedReadResponse direct = tryAnswerDirectly(request);
    if (direct != null) {
      return CompletableFuture.completedFuture(direct);
    }
    if (!runningPermits.tryAcquire()) {
      return CompletableFuture.completedFuture(new ShippedReadResponse.Declined());
    }
    long deadlineNanos = monotonicClock.getAsLong() + request.timeoutNanos();
    try {
      return CompletableFuture.supplyAsync(() -> serveRequest(request, deadlineNanos), executor);
    } catch (RejectedExecutionException _) {
      runningPermits.release();
      return CompletableFuture.completedFuture(new ShippedReadResponse.Declined());
    }
  }

  /** Runs the program of a cached plan on the calling thread, or returns null if it would wait. */
  private @Nullable ShippedReadResponse tryAnswerDirectly(ShippedRead request) {
    CompiledPlan plan = request.definition() == null ? findPlan(request) : null;
    if (plan == null || plan.program() == null) {
      return null;
    }
    try {
      return tryRunProgram(
          plan,
          client.beginDirectSnapshot(plan.catalog().version()),
          new StatementHints(node.hints(), request.hints()),
          EvaluationContext.decode(request.evaluationContext()));
    } catch (RuntimeException _) {
      // The thread of the second attempt reports it.
      return null;
    }
  }

  private ShippedReadResponse serveRequest(ShippedRead request, long deadlineNanos) {
    try {
      CompiledPlan plan = findPlan(request);
      TaskHost host = () -> checkDeadline(deadlineNanos);
      return plan == null
          ? new ShippedReadResponse.UnknownPlan()
          : new CancellationScope(host::checkCancellation)
              .callCancellable(() -> executePlan(plan, request, host));
    } catch (MuroException e) {
      LOG.debug("declined a shipped read: {}", e.getMessage());
      return new ShippedReadResponse.Declined();
    } catch (RuntimeException e) {
      LOG.error("a shipped read failed", e);
      return new ShippedReadResponse.Declined();
    } finally {
      runningPermits.release();
    }
  }

  private @Nullable CompiledPlan findPlan(ShippedRead request) {
    synchronized (plans) {
      CompiledPlan cached = plans.get(request.planDigest());
      if (cached != null) {
        return cached;
      }
    }
    if (request.definition() == null) {
      return null;
    }
    PlanDefinition definition = PlanDefinition.CODEC.decode(request.definition());
    CompiledPlan plan =
        new CompiledPlan(
            PlanCompiler.compile(definition.root(), 0),
            ReadProgram.compile(definition.root(), definition.catalog()),
            definition.catalog());
    synchronized (plans) {
      plans.put(request.planDigest(), plan);
      if (plans.size() > MAX_CACHED_PLAN_COUNT) {
        plans.pollFirstEntry();
      }
    }
    return plan;
  }

  private ShippedReadResponse executePlan(CompiledPlan plan, ShippedRead request, TaskHost host) {
    EvaluationContext evaluation = EvaluationContext.decode(request.evaluationContext());
    StatementHints hints = new StatementHints(node.hints(), request.hints());
    try (KvSnapshot snapshot = client.beginAdaptiveSnapshot(plan.catalog().version())) {
      ShippedReadResponse response =
          tryRunProgram(plan, RoundReader.of(snapshot), hints, evaluation);
      if (response != null) {
        return response;
      }
      while (true) {
        RecordingSnapshot recorder = new RecordingSnapshot(snapshot);
        try (MemoryAccount memory = new MemoryAccount(memoryPool)) {
          TableReader reader =
              new TableReader(plan.catalog(), recorder, hints)
                  .reportRoundsTo(memory::recordInputBatch);
          TaskContext context =
              new TaskContext(evaluation, reader, node.systemViews(), memory, host, null);
          Bytes rows = encodeRows(plan.root().createOperator(context));
          return new ShippedReadResponse.Rows(rows, recorder.getRounds(), hints.getLearnedHints());
        } catch (SnapshotRestartException _) {
          // The snapshot bounds the number of restarts.
          host.checkCancellation();
        }
      }
    }
  }

  private static @Nullable ShippedReadResponse tryRunProgram(
      CompiledPlan plan, RoundReader snapshot, KeyHints hints, EvaluationContext evaluation) {
    RoundRecorder recorder = new RoundRecorder();
    RoundReader recorded = recorder.observeReader(snapshot);

    try {
      List<@Nullable Object[]> rows =
          plan.program() == null ? null : plan.program().readRows(recorded, hints, evaluation);
      if (rows == null) {
        return null;
      }
      BytesWriter writer = new BytesWriter();
      rows.forEach(row -> RowCodec.writeRow(writer, row, row.length));
      return new ShippedReadResponse.Rows(writer.toBytes(), recorder.getRounds(), Map.of());
    } catch (SnapshotRestartException _) {
      return null;
    }
  }

  private static Bytes encodeRows(Operator source) {
    BytesWriter writer = new BytesWriter();
    for (RowBatch batch = source.nextBatch(); batch != null; batch = source.nextBatch()) {
      for (@Nullable Object[] row : batch) {
        RowCodec.writeRow(writer, row, row.length);
        if (writer.size() > MAX_RESULT_BYTES) {
          throw new MuroException(
              SqlState.PROGRAM_LIMIT_EXCEEDED, "the result exceeds " + MAX_RESULT_BYTES + " bytes");
        }
      }
    }
    return writer.toBytes();
  }

  private void checkDeadline(long deadlineNanos) {
    if (monotonicClock.getAsLong() - deadlineNanos > 0) {
      throw new MuroException(SqlState.QUERY_CANCELED, "the gateway's timeout has expired");
    }
  }
}
